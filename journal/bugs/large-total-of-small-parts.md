# An erasure with no count emptied twelve small partitions, and both backups

> LD8, RM7, N6, N7

**Found by** an independent tester.

**How it showed.** A mistaken polygon took 12,000 of 12,000 drops, 1,000 from each partition, with exit 0. And the `expire` of 0.3.0 emptied three partitions of 800 drops, and then printed the fourth's "nothing was changed".

**Cause.** The guard judged each partition alone, in the route and in both clients.

**Fix.** The same rule, over 1,000 drops and over 1%, also holds for [the total](../decisions/conditions-in-the-entry.md#the-total). The clients judge it, and a node does for a request that does not say so.

**Cost.** A request over HTTP with neither `expect` nor `atMost` may count every partition, and then needs all to be available. One that is meant for a single partition needs its count if the area's total is large.

**Tests.** `GuardedRemovalsIT.theTotalOfAllPartitionsIsJudgedToo`, `test_removal_limits.py`.
