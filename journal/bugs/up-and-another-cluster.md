# `depot up` printed another cluster's URL

> Found while hunting a stall in founding, which is still untraced

**How it showed.** With 16 `depot up` at once on four cores, all preferring port 7400, 6 of the first 31 exited with 0 and printed that port, though their own node was dead. Drops sent there would have gone to another cluster.

**Cause.** Two commands found the port free, and one node got it. The other command then asked that port to found a cluster, was told that there was one, and found it healthy. It looked at its own processes only while something was amiss.
It could also have ordered another cluster's empty seeds to found one.

**Fix.** A new cluster gets no order until each of its nodes has made its directory, which a node does once it has its port. An identity counts only if one of those directories has it. Until then `up` waits, sees its node exit, and moves to other ports as before.
`UpAndDownIT` puts a relay to a healthy cluster on the port, at a founding and at a later start.

## The stall

When 26 scripts ran side by side on a loaded machine, `depot up` of one node twice printed "the seeds are founding the cluster" for 300 s. The logs were lost, and 88 parallel starts did not repeat it. Nor did these:

| Guess | Trial | Result |
|---|---|---|
| Another program takes the replication port, which is bound late | Bound it after the launch | The node exits, and `up` moves |
| Nodes of another cluster greet this seed | Killed the first of three nodes, and founded on its ports | Founded in 17 s; the clusters' names differ |
| Load, or ports that cross | 37 starts, 16 at once on four cores | 22 to 85 s each, and the bug above |
| A sole member leads before we have replaced Ratis's signal for commits | A patched build that sleeps up to 2.5 s there, 15 starts | All founded |
| A race between a sole member's election and its start | 1,495 groups of one in one process, while single threads were stopped for up to 2 s | All committed within 8 s |
| The same with cold classes | 51 nodes, nine at once on three cores, with such stops | All founded within 50 s |

The bug above can explain the third symptom of that day, five nodes that were never healthy, but not a wait of 300 s: a node that loses its port exits.

That message stood for both 202 and 412, and said nothing. Now the 202 has the first seed's own reason: that it has yet to act, is opening its directory, or why the catalog's replica does not run, has no leader, or has not committed.
A repeated 412 says that the order was dropped. `depot up` and `depot init` print those, so the next stall will name its stage.

A reading of the founding and of Ratis 3.3.0 found no such state on a sound machine: a dropped order is sent again, the first map is submitted in every round, and a candidate that stands still is restarted. Two need a machine that has run out of something, and neither was shown:

- With under two commands' room on the disk, the catalog's replica retries until there is more. The 202 now says so.
- The watchdog looks only at a leader that is ready. One whose thread for commits could not be started would wait for ever, with "has elected no leader yet".

Nothing is stored before a founding, so neither loses anything.
