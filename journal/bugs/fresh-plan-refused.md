# A fresh plan was refused as stale after a change of the catalog's leader (RQ12)

> RQ12

**How it showed.** By reading, and then in two tests. A client that had waited over 10 s, as with the default seconds, got a 503 which said that its plan was [stale](one-plan-for-a-key.md). It was not.

**Causes.** A cut's age is told by the clock of the leader under which it began, as the node that was asked knows it.

- If that node never heard from that leader, because it was cut off or the leader was soon replaced, the whole wait counted as the age.
- If its only reply from that leader had waited for the election, every age was too high by that wait, until the next reading.

**Fix.** Before an age counts as too high, the node reads the leader's clock again. If it does not know the leader, it asks the planners: the one that published the plan does. `Depot-Cut-Age` is found in the same way.

**Cost.** A new call, which an earlier release does not answer; and one reading of the clock when an old request is followed. If no planner that knew the leader answers, the client still gets the 503, which names the plan.

**Tests.** `PlanJobRunnerTest.aFreshPlanIsHandedOverByANodeThatNeverHeardFromTheLeaderThatListedIt` and `andByOneWhoseFirstReplyFromThatLeaderWaitedForItsElection`.
