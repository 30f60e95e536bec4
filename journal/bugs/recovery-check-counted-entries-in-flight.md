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

**Still open.** With the new check, `FaultsIT` missed its 60 s in three runs of three, on eight cores that other clusters shared, beside a load average of 120 to 300 on 32.
The misses were real: plans refused for lack of processor, a replica still copying small files (before that fix), a partition with no leader, and an upgrade that was not healthy in time. The last two are not traced.

Three later runs had eight cores, beside a load average of 100 to 200. The last two had [the rarer polls](retry-storm.md).

| The cores were shared with | Worst recovery | |
|---|---|---|
| Builds | 8.7 s | Passed, so backing off does not itself slow a recovery much |
| Builds, and a whole run of CI | 43.0 s | Passed |
| Those, four loops of tests and another cluster | 61.1 s | **Failed** |

In that failure the last copy and move were logged 20 s after the faults, and in that minute the planners published 73 plans and refused 21. That was first taken for the cause.
But the check asked for its first plan only after 52 s, since no status before that was `healthy`, and so one refusal failed it. [Two causes of such a wait](late-copies-and-second-copies.md) are mended.

The catalog also refused 39 cuts as overtaken, since a question of no seconds does not reserve its first cut. We left that: a reservation is evicted after 0.6 s, and those drafts took 1 to 3 s, so it would mostly have been lost too, and have held up others.

A failed test now keeps the logs of its processes, and quotes their ends (`FailureLogs`).

**Tests.** `RecoveryCheckTest`, `PlanRepairTest.manyPlansAreMovedSideBySide`, `FailureLogsTest`.
