# A deleted plan was made again (KL15)

> KL15

**How it showed.** A plan was deleted, by a user or a purge, before its planner had heard that it was listed. That planner, or a second one, published another under a new id.

**Cause.** A request was forgotten with its plan, so the chain took the next plan for it as its first.

**Fix.** Every deletion first withdraws the plan's request, as that of a scheduled plan did already. This needs no new format.

A plan that expires under the archive's size limit is still forgotten with its request. Nobody asked for it to go, a key holds only while its plan is in the archive, and a client that still waits is best served by a new plan.

**Cost.** One more commit for each deletion, and about 150 bytes among the catalog's 16 MiB of final notes. The request of a deleted plan now answers 410 where it answered 404, and its key always gets a 410;
before, it did only while the planner remembered it. A node of an earlier release deletes as before.

**Tests.** `PlanJobRunnerTest.aPlanThatIsDeletedBeforeItsPlannerHearsOfItIsNotMadeAgain`, `PlanArchiveTest.aSecondPlannerDoesNotReplaceAPlanThatWasDeleted`.
