# A purge did not end while plans and removals went on

> PC7

PC7.

**How it showed.** It withdrew 13 plans that were made after it began, and exited 1.

**Cause.** Each round examined every plan against a new cut, and so found later removals.

**Fix.** A plan is examined only if it covers some partition from before the removal that the purge began with.

**Cost.** None.

**Test.** `PlanPurgeTest.laterQuestionsDoNotKeepItGoingThoughEachShowsARemovedPlace`.

**A second cause,** which the independent check found after that fix. Beside one retraction a second, a purge still ended with "an earlier checkpoint" after 40 s. A replica counted as
not purged whenever it had two checkpoints, and a busy one nearly always has. It now notes the serial of its first purged checkpoint, and waits only for those before it
(`PartitionHostTest.aPurgeWaitsForTheCheckpointsBeforeItsOwnAndForNoLaterOne`).
