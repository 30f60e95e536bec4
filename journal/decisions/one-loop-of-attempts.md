# One loop tries a question again

> A planner's `AttemptLoop` makes every attempt; the asker only chooses the planner.

**Problem.** Four nested loops could restart a question: `PlanJobClient` on another planner, `PlanJobServer` after pre-emption, `PlanJobRunner` for an earlier plan that was found late, and `PlanExecution` on a new cut.
Each had its own way to stop those inside it. [A planner that is cut off](../bugs/cut-off-planner.md) would have needed a fifth.

**Options.**

- *The asker's loop restarts everything.* A pre-empted asynchronous request would then wait until somebody polls it, though its node may be dead. Pinning again would cost a round trip to the asker, on the critical path. Askers of 0.1.0 would count each restart as a lost planner.
- *The planner's loop restarts everything.* A dead planner cannot hand its question on.
- *One loop on the planner, and only the choice of planner on the asker.* Chosen.

**The choice.** `PlanExecution` makes one attempt for each call of `PlanAttempts.next`, and keeps its search, its draft and its last audit between them. So pinning again costs what it did.
`PlanJobRunner` has no loop either. `AttemptLoop` calls them until there is a final state, and queues the job again when its slot is pre-empted or the planner is cut off.
Over files there is no slot and no other planner, and `Planner.answer` takes the first outcome of the same attempts.

`PlanJobClient` still polls in a loop, and moves the request when its planner is silent or impaired. It keeps no state of the search.
The only change on the wire is one optional field of a poll's reply. In a cluster that was half upgraded from 0.1.0, an old planner finished a new one's draft, a new one an old one's, and askers of both kinds followed.

`PlanRequests` was split at the same time, by moving code: `RequestAdmission`, `RequestNotes` and `RequestFollower`.
