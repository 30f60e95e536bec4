# Under TLS a paused node counted as dead

> TL1

**Found by** an independent tester of the clients.

**How it showed.** With one URL of a paused node and one of another cluster, `ingest` saved its drops in the other cluster, and exited with 0.

**Cause.** Half of the URLs win the vote if the others are dead. A paused node's kernel takes the connection, and both clients took the handshake's timeout for one of connecting.

**Fix.** A URL whose connection times out, or whose handshake fails, is dead only if a plain TCP connection to it fails too.

**Cost.** A machine that is off counts as dead up to 3 s later. A URL with a wrong certificate now blocks a vote that has only half; give `--identity`.

**Test.** `ClusterIdentityTest.aNodeWhoseTlsHandshakeTimesOutIsNotDead`, and its like in `test_identity.py`.
