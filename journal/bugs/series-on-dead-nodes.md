# A series stopped while its last plan was only on dead nodes

> K38, L2

**Found by.** `RepairIT`, which was then changed to ask for another series.

**How it showed.** A plan's two synced copies were on a dead disk and an emptied one. Every question of its series got 503, until the node was declared lost.

**Cause.** A plan takes its sites' ids from the last one, and waited for that unless it was certainly lost.

**Fix.** The catalog counts site ids, so new ones repeat none. If the catalog answers, and no holder that answers has the plan, a question waits 3 s and then searches without it. It looks once more when its plan is ready, and otherwise publishes with new ids and no `movement`.
A silent catalog, a slow holder and one that is still reading its files are waited for as before. So is the plan of a question that limits moves.

**Cost.** If all copies are out of reach for the whole of a question, the series' sites get new ids for good, though a holder may return. Before, that question was refused.

**Tests.** `PlanJobRunnerTest.aSeriesGoesOnThoughItsLastPlanIsOnlyOnADeadNode`, `PlanJobRunnerTest.aLimitOnMovesStillNeedsThatPlan`. `RepairIT` asks for the same series again.
