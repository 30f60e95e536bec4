# Idle connections took a node's file descriptors

> SE6, KL27

SE6, KL27.

**Seen.** With no secret, as many idle connections to the replication port as the process may have files made its replicas fail, and the node ask to be replaced.

**Cause.** The port accepted without limit.

**Fix.** `UnprovenConnections` keeps at most 512 on which no call has been authenticated, and closes the oldest of the address that has the most. A peer's connection is exempt from its first call.

**Cost.** A peer that connects from the same address as a flood may have to connect again.

**Test.** `IdleConnectionsTest`.
