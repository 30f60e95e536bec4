# A node that was declared lost ran again and voted

> KL4

Ids: KL4.

**How it showed.** By reading: a lost node that was started without `activate` acknowledged entries, while any restart of its peers could still skip it. One
faulty disk then lost those entries.

**Cause.** A declaration only released starts. Nothing kept the node out.

**Fix.** While a node's map has a peer as lost, its replicas ignore that peer, by the filter that fences use. A node that is lost itself ignores everybody.
Either end suffices, and to ignore is always safe, so the cached map will do. The node still hosts its replicas and answers starts: what it holds is then not given up,
and old maps on every disk cannot keep the catalog from learning of an activation.

`activate` first tells the catalog's members and the node directly, so the catalog can use the node's vote to record the activation. That message names the
epoch of the lost record, so it cannot undo a later declaration. Partitions wait for the record. If the command times out, the node finishes it.

**Cost.** A group whose majority needs a lost node now waits for `activate`. There is one new call, `node.activated`; older nodes do not keep a lost one out.

**What remains.** A node and a peer that have both not heard of the declaration yet work together until gossip reaches either.

**Test.** `ReplicaCopiesIT.aLostNodeStaysOutUntilItIsActivatedThoughTheCatalogNeedsIt`.
