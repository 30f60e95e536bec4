# Strangers' handshakes held up replication

> KL27, SE6

KL27, SE6.

**Seen.** A stranger opened 480 connections to each node's replication port, and then sent a recorded greeting on all of them. Batches took 3 s, and a plan was refused. Since the fix they took 0.2 s, and none was.

**Cause.** gRPC ran each TLS handshake of the replication port on the network's thread. A node has one or two of those, and they carry every group's heartbeats and entries.

**Fix.** `HandshakeQueue` runs them on a thread of their own, and the port accepts nothing while that is behind.

**Cost.** It uses a class of gRPC that is public but marked as internal. A flood still takes one core, and still delays a peer's new connection, for which [there is no cure but a firewall](handshakes-at-the-api.md).

**Test.** `HandshakesTest`.
