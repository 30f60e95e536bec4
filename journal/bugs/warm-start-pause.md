# A short pause of the catalog renumbered every site (RQ10)

> RQ10

**How it showed.** With the catalog paused for a second, a plan started cold and gave its sites new ids, which later plans inherited. With `maxMoved` the answer was a false 422.

**Cause.** `PlanArchive.earlier` turned every failure into "there is none".

**Fix.** `WarmStart` tries again for half the question's seconds, or to the end with `maxMoved`. A search then begins without it, so that a refusal still names missing partitions.
But a complete plan is published only once the earlier one is known, and the planner starts again from it.

**Cost.** An earlier plan that is known to be lost for good is not waited for. But while none of its holders answers, a question gets no complete plan unless it is `fresh`, or that plan is deleted. A partial plan may still have new ids then;
no later plan inherits them.

**Bugs of this fix.** The check for a lost plan also asked holders that had been removed or declared lost. One that was switched off outlasted the check, so the question was refused for ever. Only members are asked now.
And a catalog that took over 3 s for each commit gave no complete plan at all, though publishing waits longer. The try just before publishing now has the timeout of any commit.

**Tests.** `PlanJobRunnerTest.norIsAHolderThatWasRemovedAndIsSilent`, `PlanJobRunnerTest.aCatalogThatTakesFiveSecondsForTheLookUpRefusesNoPlan`,
`PlanJobRunnerTest.aPauseOfTheCatalogDoesNotLoseTheEarlierPlan`, `PlanJobRunnerTest.norDoesItRefuseALimitOnMoves`.
