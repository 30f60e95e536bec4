# A question with several values of k had no standby

> KL18

KL18.

**How it showed.** If its planner died, the next one started afresh, with only the time that was left.

**Cause.** A standby held one draft for a question, and a draft holds for one k.

**Fix.** Each k has its own draft, under its own key. The successor keeps the finished ones, gives each k that was not begun its usual share, and goes on with the one that was under way.

**Cost.** Up to eight drafts on the standby, within its 48 MiB. No message has changed. A standby of an earlier release ignores these drafts, and starts afresh.

**Tests.** `CurveTakeoverTest`, `PlanRequestsTest.theStandbyIsSentADraftForEachValueOfK`, `PlanRequestsTest.aSuccessorGetsEachDraftForItsOwnValueOfKAndTheLeastTimeLeft`.
