# A new plan took the id of one that a restore had yet to bring back

> VO3, VF2

**Found by.** An independent tester of the operator's tools.

**How it showed.** A restore stopped at plan 2 of 3. A partition was added, and a partial plan on it got id 2. The resumed restore left the backup's plan 2 out in silence, and its name led to the partial plan.

**Cause.** The restore relied on every partition being missing, which one that opens later is not.

**Fix.** No plan is published while the catalog lists an unfinished restore that has not skipped the ids yet. A planner reads that with its final cut, so one that was publishing as the restore began can still pass.
The restore therefore also compares the listed plans with the backup's, and fails if another has one of its ids.

**Cost.** A partial plan gets 503 until a store's restore has brought its plans back.

**Tests.** `PlanJobRunnerTest.noPlanTakesAnIdThatARestoreHasYetToBringBack`, `PlanJobRunnerTest.aRestoreFindsAPlanThatTookOneOfItsIdsAsItBegan`.

**Still open (VF2).** An independent tester of the fix found that it misses the backup of a cluster that was itself restored: its first large id passes for the skipped ids. The catalog would have to record that skip. `PlanJobRunnerTest.norOnceItHasBroughtBackALargeOne` is expected to fail.
