# Strangers' handshakes held up replication

KL27, SE6.

**Seen.** SEEN

**Cause.** gRPC ran each TLS handshake of the replication port on the network's thread. A node has one or two of those, and they carry every group's heartbeats and entries.

**Fix.** `HandshakeQueue` runs them on a thread of their own, and the port accepts nothing while that is behind.

**Cost.** It uses a class of gRPC that is public but marked as internal. A flood still takes one core, and still delays a peer's new connection: that part of KL27 is open.

**Test.** `HandshakesTest`.
