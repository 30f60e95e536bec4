# A refused request got a plan (RQ5, KL15)

> RQ5, KL15

**How it showed.** Paused planners read an old call after their asynchronous request had been refused, and published. A plain request's first planner could publish after its second
had refused.

**Cause.** Only the jobs of waiting clients had to be confirmed by a second call, and a plain request was never closed in the catalog.

**Fix.** Every job waits for that second call, which an asynchronous request sends only once its note is stored. Until then the job has a lease like any other. A refusal is
recorded in the catalog first whenever another planner or follower may still have the request. [What remains of KL15](late-commit.md).

**Cost.** An asynchronous question's search begins one commit of the catalog later.

**A bug of this fix.** That second call was sent beside the 202, so a node that died at once took the request with it. It now comes before the 202, and the planner answers it without delay.

**Tests.** `AsynchronousDeadlineTest.aRequestIsPlannedThoughItsNodeDiesAsSoonAsItHasAcceptedIt`,
`AsynchronousDeadlineTest.aRequestThatIsRefusedBecauseNoPlannerAnswersGetsNoPlan`,
`AsynchronousDeadlineTest.aPlainRequestGetsNoPlanFromItsFirstPlannerOnceItsSecondHasRefused`.
