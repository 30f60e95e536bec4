# One token's replays shut an administrator out

> SE9

SE9.

**Seen.** While the plan token had 600 replays of 6 MB plans under way, an administrator's questions got 429 or 503. In one such run none of 2,216 replays got its plan either.

**Cause.** Each replay is looked up in the catalog. With hundreds at once the look-ups time out, so each goes on to a planner as a new question would. Those take all 256 of the node's places for waiting questions, which every token shares.
So do 256 honest clients that wait for one plan.

**Fix.** `PlanRequests` looks up 64 at a time for each kind of caller, and keeps 64 MiB, or 128 places, for administrators.

**Cost.** A question with a key or a name that waits 5 s for its look-up gets 429. A node may hold 64 MiB more of questions.

**At the planner.** The plan token could also take all of a planner's 32 places for what-ifs, for an hour at a time. An administrator's what-ifs now have 32 of their own, and get the next free slot; a poll has an optional field for that.
They pre-empt nobody, since that would throw a colleague's search away. To get a slot that a long what-if holds, an administrator cancels it, or asks under the schedule's name.

**Tests.** `PlanRequestsTest.usersWhoFillAPlannerLeaveAnAdministratorItsNextSlot`, `PlanRequestsTest.usersWhoFillANodeLeaveRoomForAnAdministrator`, `PlanRequestsTest.aFloodOfReplaysAsksTheCatalogAFewAtATimeAndTakesNoTurnOfAnAdministrator`.
