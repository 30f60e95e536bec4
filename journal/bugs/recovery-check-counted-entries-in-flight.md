# The fault suite failed clusters that had recovered

> K65, K66

**Found** by the fault suite, whose 60 s rule failed with every group `healthy`, and explained by an independent tester of busy machines.

**Cause.** `RecoveryCheck` wanted the lags of the catalog's followers within four entries of each other. A lag counts the entries in flight, so it grows with traffic.
With one follower's syncs at 0.25 s, every read succeeded for 60 s and all 27 statuses were `healthy`, but none met that rule.

**Fix.** The rule is deleted. The check also required `caughtUp` of each replica, and still does: the status notes the greatest index that any replica has applied, and each must reach it within about two seconds.
The limit, the workload and the seeds are unchanged.

**Cost.** None.

**What this does not explain.** The logs of the failed runs of `FaultsIT` are gone, so we cannot prove that this was their cause. In one run of K66 a partition was really still moving after 65 s,
and an independent checker has seen a recovery take 63.8 s. Two real causes are mended. [Small files were copied one at a time](small-files-one-at-a-time.md). And a node restored the copies of its plans one at a time, each with two commits, and now does so in up to four lanes (`PlanRepair`). That gain was not measured by itself.

A failed test now keeps the logs of its processes, and quotes their ends (`FailureLogs`).

**Tests.** `RecoveryCheckTest`, `PlanRepairTest.manyPlansAreMovedSideBySide`, `FailureLogsTest`.
