# Strangers' handshakes took the threads of the API

> KL27

KL27.

**Seen.** Anybody could have a node shake hands without end, on the threads that also read requests, and in order of arrival.

**Fix.** `FairHandshakes` runs the handshakes of the API's port on one thread for each core, and addresses take turns. The replication port's one thread was a virtual one, which never gave its carrier up in a flood; it is now a platform thread.

**Why none is refused.** The earlier test asked that most of 200 handshakes in a row be refused. Before its handshake a stranger differs from a client or a peer only by its address, and behind a proxy or on loopback not even by that.
With an allowance, a few dozen connections a second would shut them all out, where today a flood only slows them. Half as many threads was tried too: 2,100 honest connections at once then timed out on three busy cores.

**Cost.** A flood still takes up to one thread's share of each core, and delays new connections from its own address.

**A stolen certificate.** The way in docs/operate/tls.md works, but it left out that the tokens must change too, and that a new secret takes a stop of every node.

**Tests.** `FairHandshakesTest`, `HandshakesTest`, `SecretsIT.aNewAuthorityAndANewSecretShutOutWhoeverStoleANodesFiles`.
