# Plans were complete over a loss while the backup store was away

> VB1

**Found by** an independent tester.

**How it showed.** All disks were put back, and the store was not mounted. A complete plan lacked the later batches. Once the store was back, plans were refused for the loss.

**Cause.** A node gave the store 4 s in all, and then never asked again. A node without a store took its peers' silence for "nothing to compare". And a planner that could not learn who led the catalog took it for the leader that it knew.

**Fix.** Plans wait, and their refusal names the store. A member of the catalog that has run ever since it read the store stands in for it, and hands that on to members that restart. Exports go on, marked as unchecked. Another cluster's store holds no evidence, and stops nothing.

**Cost.** After a power cut, plans need the store once. Each member of the catalog reads it once after its start.

**Tests.** `VersionsAtStartTest`, and the lab's `VB1b` and `VB1c`.
