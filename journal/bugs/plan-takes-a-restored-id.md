# A new plan took the id of one that a restore had yet to bring back

> VO3, VF2

**Found by.** An independent tester of the operator's tools.

**How it showed.** A restore stopped at plan 2 of 3. A partition was added, and a partial plan on it got id 2. The resumed restore left the backup's plan 2 out in silence, and its name led to the partial plan.

**Cause.** The restore relied on every partition being missing, which one that opens later is not.

**Fix.** No plan is published while the catalog lists an unfinished restore that has not skipped the ids yet. A planner reads that with its final cut, so one that was publishing as the restore began can still pass.
The restore therefore also compares the listed plans with the backup's, and fails if another has one of its ids.

**Cost.** A partial plan gets 503 until a store's restore has brought its plans back.

**Tests.** `PlanJobRunnerTest.noPlanTakesAnIdThatARestoreHasYetToBringBack`, `PlanJobRunnerTest.aRestoreFindsAPlanThatTookOneOfItsIdsAsItBegan`.

## The backup of a cluster that was itself restored (VF2)

**Found by.** An independent tester of that fix.

**Cause.** The planner took any large id for a sign that the ids had been skipped, and such a backup's plans have large ids.

**Fix.** The catalog does not record the skip, but shows it. A restored plan is listed with no beginning of its cut, and becomes the latest only after the skip. So no plan is published while the newest one is such a plan and none is the latest.

**Cost.** One or two more commits for a plan during a restore. If the backup never had a complete plan of all the drops, partial plans wait for the end of the restore.

**It stayed open,** until the skip was [recorded](../decisions/ids-after-a-restore.md), if somebody also deletes every plan that the unfinished restore has brought back. The chain then has a large id and no plan, just as when a restore from files has skipped the ids, and there partial plans must go on.
The counter of site ids does not tell the two apart, since a refused question that starts from a restored plan moves it as far. That needs a record of the skip, which is a new format. The restore then fails, and says why.

**Tests.** In `PlanJobRunnerTest`: `norOnceItHasBroughtBackALargeOne` and `plansGoOnBesideARestoreFromFiles`. Later, `norOnceAllThatItHasBroughtBackAreDeleted`.
