# A question could end all three planners (SE3)

> SE3

**How it showed.** By reading: [a small question was given up](plan-too-large.md) only once three of its planners were down, and most clusters have three. No such question is known.

**Cause.** Every lost planner counted alike, so a lower limit would have cost a plan whenever two machines were paused or cut off in turn.

**Fix.** A process that has ended refuses connections, while a machine that is paused, cut off or without power is silent. A question is not given to the last planner if two that had it refuse connections.

**Two planners.** [Without a warning](#a-question-that-fills-the-heap), the first end that a question causes looks exactly like a `kill -9`, after which [the standby must take over](../decisions/standby-planner.md). With two planners, that is the last.

**Cost.** With three planners, a request gets a 503 if its first two are stopped or killed in turn and neither is back. Before, the third answered it.

**Tests.** `AsynchronousDeadlineTest.aSmallQuestionThatHasLostTwoPlannersIsNotGivenToTheLast`; `PlanRequestsTest.aPlannerThatPausesOrDiesIsReplacedAndTheClockRunsOn` for a pause.

## Other followers, and the schedule's next attempt

**How it showed.** The count belonged to one follower and one attempt. A node that began to follow later started from none, as did the schedule, and gave the question to the last planner.

**Fix.** A node that moves a request tells every planner which of them have had it (`Takeovers`). The last one applies the same rule before it begins, whoever brings the request. So the catalog needs no new record.

**Cost.** One call to each planner for a takeover, which nobody waits for; an earlier release ignores it. If two planners are killed in turn during the nightly plan, it waits until one is back or removed, or for an hour.
After that hour the last planner takes it: those two look the same as two that the question ended, and a night's plan is worth more than a guard against a question that nobody knows. A planner that restarts forgets what it was told.

**Tests.** In `AsynchronousDeadlineTest`: `aNewFollowerDoesNotGiveTheLastPlannerAQuestionThatHasEndedTwo`, `norDoesTheSchedulesNextAttempt`, `theScheduleGoesOnOnceOneOfThemIsRemoved` and `twoPlannersThatStayDownDoNotCostANightItsPlan`.

**A bug of this fix.** A planner that had had the request never counted as left, even when it was back. With four planners, two down and one restarted, both that ran could refuse the request for an hour.
Only those whose processes have ended are now taken off the count (`PlannerClientTest`).

## A question that fills the heap

**Fix.** The only known way for a question to end a planner is to fill its heap, and the watchdog mostly sees that first. It now tells the other planners at once. If that process then ends, the last planner refuses the question, even as one of two.
A kill comes with no such warning, and is taken over as before.

**Still open.** A process that ends with no warning, as on one very large array, looks like a kill. The expected failure, `aQuestionThatHasEndedOneOfTwoPlannersIsNotGivenToTheOther`, is step for step a kill whose takeover is promised.

**Cost.** One call to each planner when a heap runs out, from format level 6. A planner that is killed just after that is not taken over by the last.

**Tests.** `AsynchronousDeadlineTest.aQuestionThatHasFilledTheHeapOfOneOfTwoPlannersAndEndedItIsNotGivenToTheOther`.
