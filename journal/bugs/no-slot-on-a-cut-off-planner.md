# A 429 from a planner that had just been cut off

> A request that found no slot ended there, though other planners were idle

**Problem.** In one run of the independent check (`guards` 4803) a question got 429, "node-04 was busy", from a planner whose calls had just been blocked. The run's logs were not kept, so the cause is read from the code and was not reproduced on a cluster.

**Cause.** Only `AttemptLoop` writes that text, when a request has queued for its seconds and five more. A planner that is cut off, and does not know it yet, has its slots held by plans that wait for partitions.
`PlanJobClient` moved a request from a silent planner, or while it was still open on an impaired one. The end of the wait was final, whatever the other planners were doing, and even if the same reply said that the planner was impaired.

**Fix.** `PlanJobClient.nextState` is now the one place that moves a request, for all three reasons. A request that found no slot moves once, to a sound planner that has one. If none takes it and its planner is impaired, the refusal is a 503 that names the planner.

**Not done.** The client's loop cannot become part of `AttemptLoop`: it runs on the node that took the question, and must outlive the planner on which that loop runs. It only chooses the planner. Every attempt is still made by `AttemptLoop`.
