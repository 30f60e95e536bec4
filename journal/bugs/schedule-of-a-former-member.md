# A former member still ran its nightly schedule

> SU3

**Found** by an independent tester. A node was removed, the members got a new question, and the node was switched on again. Its old question took that date's only plan.

**Cause.** The schedule never asked whether its node was a member. The two retentions did, but only of the node's own map, which is as old as its disk. A former member's name stayed reserved for good.

**Fix.** All three confirm with the catalog that the node is a member before they act (`PlannerMembership`). The members free the names of the planners that have left, and a planner that is activated again reserves its own anew.

**Cost.** One commit of the catalog for each attempt or look, and three for each former planner when a planner starts.

**Test.** `PlannerMembershipTest`.
