# A cluster with no planner was healthy (TL4)

> TL4

Suspected by a tester of the operator's tools, and then shown on four processes.

**How it showed.** `depot admin remove` took the only planner out. The status was `healthy`, and every question was refused.

**Cause.** The status looked at members and copies, and not at roles.

**Fix.** It is `degraded`, and says why, while no member is a planner. The removal is still allowed, since a planner holds nothing that is not copied first.

**Cost.** A new cluster is `healthy` only once its first planner has joined.

**Test.** `NoPlannerTest.theStatusSaysThatNoMemberCanPlan`.
