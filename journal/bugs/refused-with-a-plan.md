# A request was refused although it had a plan

On a starved cluster in three zones, a planner stalled for two seconds. The request moved to another, and the first then published its plan, in time. The successor could not reach the data,
ran out of time, and the client got 503.

A node that has given up a planner closes the request in the catalog before it reports a refusal, and so learns of such a plan. It skipped that once the refusal was due, because the catalog takes no plan after that moment.
That says nothing of a plan that it took before, and a successor that runs out of time always ends at that very moment.

| Option | |
|---|---|
| Close the request anyway | A commit may not fit into the last 0.2 s, and its failure would hide the planner's reason |
| The node reads the catalog in those 0.2 s | Chosen. It finds a plan of the last moment, but a starved machine may miss it |
| The successor looks for a plan whenever it looks for a withdrawal, every two seconds | Chosen too. It needs no further call, and the client gets the plan at once, while its cut is fresh |

Tests: `PlanRequestsTest.thePlanOfAPlannerThatWasGivenUpIsHandedOverThoughItsSuccessorRanOutOfTime` and `PlanJobRunnerTest.aSuccessorThatCannotPublishGivesThePlanOfTheFirstPlanner`.
