# Plans were complete though the backup store showed a loss

> VB1, VB2, VO5, VO6, WO1, WO6, WF4

**Found by.** A reviewer, by reading, and an independent tester of the operator's tools.

**How it showed.** After all disks were put back, a complete plan had 10 of 30 drops: in the first ten seconds, and for good if the newest backup was damaged. So it was between a take-over and the next backup, and while a lost partition could not be added again.

**Cause.** Only the schedule compared. It took an unreadable backup for an empty one, and passed over what another cluster had written. Plans, the status and `depot backup` looked only at open partitions.

**Fix.** A node holds its plans and exports to the stored versions until it has seen them compared. The comparison uses the newest backup that can be read, and the mark stays before a damaged one. The backup of a take-over counts as the cluster's own, also if 0.2.0 made it: that release too made the restored backup the newest, which the first fix had overlooked. A partition that has a mark and is not open is missing.

**Cost.** A node's first plan reads the store. If that fails, the next plan asks again, until 4 s have been spent so.

**A plan can still miss the loss while the store does not answer.** Take two clusters that start from the same disks, one after a power cut, and one after the disks were put back. Only the store tells them apart. The first is within the fault model, and must plan though its store is down, so the second does too.

**Tests.** `lab/tests/known_issues/run VB1 VB2 VO5 VO6 VO6b WO1`; `VersionsAtStartTest`. Its second test and the case `VB1b` are expected to fail.

**A planner that kept its disk hid the loss** (WO1). The mark of what has been compared is in the map, and that planner spread its later map to all. Each process now also compares the versions that the mark covers, unless the catalog's own records allow that their loss was accepted.
A running planner asks the store again once another process leads the catalog. That costs each plan of a cluster with a store one small call.
**If that map has a partition which the catalog has lost, the cluster stalls** (WF4): the nodes wait for it, and it is not added again. [That is mended](forgotten-map.md).

**A race in the fix.** `ClusterBackupsIT` failed once on crowded cores: a lost partition opened while the status was made, and so was in neither list. `accept-loss` then passed it over. The status now asks partitions that open meanwhile, and `accept-loss` gets a 503, not a 400, for one that is still being added.
