# One stale address lost acknowledged drops

> N3, TC1

**How it showed.** Three of four addresses in `--url` were right, and the fourth led to the old cluster. The first node paused three times for a second.
`depot generate` reported 8,000,000 drops saved and exited 0, and in three runs 0.5 to 1.7 million were only in the old cluster.

**Cause.** The user's URLs were trusted to lead to whatever cluster was meant, so hedges and retries went to any of them unchecked.

**Fix.** A connection has one identity for life, sends it with every request, and believes no reply without it. Nodes of 0.1.0 already refuse another cluster's requests and state their own identity,
so nothing depends on the format level. The question was where the identity comes from, when it is not given.

| Option | Why not, or why |
|---|---|
| The first answer | The stale address may be the quickest, or the only one up |
| Most of those that answer | While the right cluster restarts, the stale address alone answers |
| More than half of those given | Safe, but one dead node stops a client with two URLs, and two stop `depot status` with three |
| The same, counting silent addresses that the cluster lists as its nodes | Chosen. It costs one `/v1/status`, and only if the URLs have not decided in 300 ms |

Half is also enough if nothing listens at the others: an address of a removed node, or a proxy that is down, is in no list. So a list that works while everything is up
does not choose another cluster when something is down, since its stale addresses are fewer than half.

At first any listed address counted that had named no cluster. But a new cluster often takes over the old one's addresses. With two of three URLs taken over, and their nodes starting or 300 ms slow,
the old cluster won all three votes from the third. So an address where something answers now counts for none, and a silent one only after 3 s. Those still break a tie, since half is no minority.

**Removed.** The recheck of the user's URL once a second, the difference between given and learned addresses in requests, and following a URL into another cluster.
That last was a feature: a client outlived a restore. But it then compared the new cluster's plan ids and versions with the old one's.

**Kept.** The probe of a leader's address. The identity keeps another cluster from saving a batch, but a request carries the token and the drops to whatever listens there,
and behind a proxy it would wait for addresses that lead nowhere.

**Cost.** One request to each URL before a connection's first.

**What remains.** A single stale URL looks like a right one, and so does one beside a single dead address. So does an old cluster that still serves, and lists the addresses that the new one took over,
while all of those are down or silent. Only a given identity tells them apart. A client whose URL is pointed elsewhere goes on saving at the leaders that it knows, until a request needs that URL.

**Tests.** `ClusterIdentityTest`, Python's `test_identity.py`, and `DoubtfulBatchesIT.aCommandKeepsToTheClusterThatItIsGiven`.
