# A cancelled request ran on, and filled the disks (RQ3)

> RQ3

**How it showed.** A request that was cancelled while its planners were down ran for its whole hour, and stored a new body several times a second.

**Cause.** The publisher could not tell "closed" from "overtaken", so the planner tried again at once. Nobody read the catalog again.

**Fix.** The chain's replies say whether the request is closed, and that ends the job before a body is stored. So does a name that has been reserved meanwhile. A running job also
asks every two seconds. After four bodies that were not listed, whatever the cause, attempts pause for ever longer.

**Cost.** A commit every two seconds for each running plan, and an optional field in replies.

**A bug of this fix.** A planner that found its request closed passed on the refusal in its note. If the catalog had been too slow to reopen a key that was asked again, that was an old 422 or an old list of missing
partitions. Only a withdrawal is passed on now, and anything else is a 503.

**Tests.** `PlanJobRunnerTest.aRequestThatIsStillClosedIsNotGivenTheReasonOfAnEarlierRefusal`,
`PlanJobRunnerTest.aWithdrawnRequestEndsAtItsFirstReservationAndStoresNothing`, `PlanJobRunnerTest.aPlannerThatMissedAWithdrawalStopsThoughItIsFarFromPublishing`,
`PlanJobRunnerTest.aPlanUnderANameThatWasReservedMeanwhileIsTriedOnce`.
