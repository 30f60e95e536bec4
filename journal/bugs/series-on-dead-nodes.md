# A series stopped while its last plan was only on dead nodes

> K38, L2, VF3

**Found by.** `RepairIT`, which was then changed to ask for another series.

**How it showed.** A plan's two synced copies were on a dead disk and an emptied one. Every question of its series got 503, until the node was declared lost.

**Cause.** A plan takes its sites' ids from the last one, and waited for that unless it was certainly lost.

**Fix.** None. One was built and undone: if no holder that answered had the plan for 3 s, the question went on with new ids. An independent tester then paused three planners for 9 s, and the series was renumbered for good (VF3). A refusal that `--fresh` ends is less bad.
A longer wait would only make that rarer. What is left to try is to keep each series' last ids and places in the catalog.

**Cost.** None.

**Tests.** `PlanJobRunnerTest.aSeriesGoesOnThoughItsLastPlanIsOnlyOnADeadNode` is expected to fail.
