# A stranger on a stopped node's port was sent the secret

> KL27

KL27.

**Seen.** Without TLS, every call between nodes carried the secret, or on the replication port a fixed hash of it. Whoever listened on a stopped node's port could then call any node.

**Fix.** A call carries a `SecretProof`: an HMAC of a challenge that the callee drew when it started, and of the callee's name. At the API's port it covers the method and the body too, since a seed is called under no name.
The reply carries a proof in return. Without that, a stranger could answer with a map of a lower format level, and so be sent the secret after all; or acknowledge entries that nobody had stored.
On the replication port a refusal carries one too. Otherwise a stranger could name a later start, and so end the caller, or say "not yet", which a leader takes for a sign of life.

Earlier versions know no proofs, so below format level 4 a node sends the secret as before. Only its map decides that, and no refusal does. A node with no map sends it only after another node has called it with the secret,
as happens to a member whose disk was emptied during an upgrade.

**Cost,** only with a secret and no TLS. One more round trip after each start of a peer, and a SHA-256 of each message at the API's port, at both ends. A new node cannot join through seeds of an earlier version: upgrade those first.

**What only TLS gives.** The stranger is still sent the calls, with their drops, and clients' tokens. It can try to guess a weak secret from a proof. Whoever can read the traffic between live nodes, or relay it to a node that has moved,
can use a proof again until that node restarts. A node that starts from a map below level 4 sends the secret until it hears of a newer one.

**Tests.** `PeerProofsTest`, `CallProofsTest`, `SecretsIT.withoutTlsNoNodeSendsTheSecretToAStrangerOnAStoppedNodesPort`.
