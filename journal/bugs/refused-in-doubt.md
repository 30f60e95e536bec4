# A question was answered `refused`, and had a plan

> RE3, KL15

**Found by.** An independent tester who checked a record of requests against the promises.

**How it showed.** The catalog stalled as it took a plan. At its deadline the plain `POST` got 503 with `"state": "refused"`, and the plan was listed all the same.

**Cause.** Every 503 of a plain `POST` was marked as final: that of the node's own timer, that of a planner whose entry went unanswered, and that of a successor whose predecessor may have published.

**Fix.** [No protocol can decide that case by the deadline](late-commit.md), but it can be told from the others. Each of the three now marks its state as in doubt, and only the catalog's closing of the request clears that.
Such a 503 has no `state`, and says that a plan may still appear, and that the same key gets it. The node first looks for the plan once more.

**Cost.** One more read of the catalog before such a 503, and an optional field in a planner's reply. A planner of 0.2.0 does not send it, so the old answer can occur during an upgrade.

**Tests.** `PlanJobRunnerTest.aRequestWhoseEntryIsUncommittedIsNotCalledRefused`, `PlanJobRunnerTest.a503ThatAPlanMayFollowHasNoStateAndItsKeyGetsThatPlan` over HTTP, and `PlanRequestsTest.theNodeThatIsAskedRefusesOnItsOwnTimerWhateverHangs`.
