# Three nodes on one machine, to try depot: 'docker load <"$(tools/image)"', then
#   openssl rand -hex 32 >deploy/secret && docker compose -f deploy/compose.yml up -d
#   depot init --url http://127.0.0.1:7400 --token-file deploy/secret     (the first time only)
# The API is at http://127.0.0.1:7400, with the secret as its token. They share one disk, so this is no safe home for drops.
x-node: &node
  image: depot:0.5.0
  restart: unless-stopped
  mem_limit: 3g
  secrets: [secret]

services:
  a:
    <<: *node
    command: node --advertise a --dir /var/lib/depot --bind 0.0.0.0 --seeds a,b,c --space geo --partitions 12 --nodes 3 --secret-file /run/secrets/secret --no-tls
    volumes: ["a:/var/lib/depot"]
    ports: ["127.0.0.1:7400:7400"]
  b:
    <<: *node
    command: node --advertise b --dir /var/lib/depot --bind 0.0.0.0 --seeds a,b,c --space geo --partitions 12 --nodes 3 --secret-file /run/secrets/secret --no-tls
    volumes: ["b:/var/lib/depot"]
  c:
    <<: *node
    command: node --advertise c --dir /var/lib/depot --bind 0.0.0.0 --seeds a,b,c --space geo --partitions 12 --nodes 3 --secret-file /run/secrets/secret --no-tls
    volumes: ["c:/var/lib/depot"]

volumes: {a: {}, b: {}, c: {}}
secrets:
  secret: {file: secret}
