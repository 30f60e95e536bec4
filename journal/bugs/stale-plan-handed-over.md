# A waiting client got a plan whose cut was half a minute old (RQ12)

> RQ12

The follow-up request that is described here [has since given way to a 503](one-plan-for-a-key.md).

**How it showed.** Three of the catalog's five members were frozen as a plan was appended. A batch was acknowledged, the members woke 25 s later, and the waiting client got the plan without that batch.

**Cause.** The five seconds are checked against the entry's stamp, and [nothing can bound its commit](late-commit.md). Whatever plan the request then had was handed over.

**Fix.** A listing says when its cut began, on the monotonic clock of the catalog's leader. The node on which the client waits checks that age last. If it has passed 10 s during the wait, the node asks
again under the id `ID-after-PLAN`, with the same deadline, and the client gets that plan or a refusal. Only this node can decide: a planner that wakes from a pause cannot know whether the client is still there.

Ten seconds are the five for publishing and as many for the commit. A tighter limit would give second plans on clusters that are only slow. A question that searches for all its seconds is refused at about that age anyway.

**Cost.** Format level 3; below it nothing changes. Such a question leaves two plans in the archive, against the promise of one plan for a key, and its clients may get different ones. If the second is refused, the first stays.
Readers of `latest` see the first until then, with its true `issuedAt`.
An asynchronous request, the schedule's, and a key that is sent again once the plan is already old still get the first: nobody was waiting, or the reply is marked as a replay.
Replaying a superseded plan takes one more commit.

**A bug of this fix.** A key that was sent again just as its plan turned 10 s old got a second plan, with no fault at all: the look-up in the catalog counted as a wait. A client that finds its plan listed
now always gets a replay.

**Tests.** `PlanJobRunnerTest.aKeyThatIsSentAgainJustAsItsPlanGrowsOldGetsNoSecondPlan`, `PlanJobRunnerTest.aWaitingClientIsNotHandedAPlanWhoseEntryCommittedLate`, `PlanJobRunnerTest.aDateWhoseEntryCommittedLateGetsNoSecondPlan`.
