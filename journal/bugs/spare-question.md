# A large question was lost with its node and its planner (KL19)

> KL19

**How it showed.** An asynchronous question of over 8 KiB ended in a 503 if both died. One death was enough if the node that took it was its planner.

**Cause.** It is too large for the catalog's note, so the nodes that followed it had nothing to give to another planner.

**Fix.** Before the 202, the node leaves a copy on a planner that is neither itself nor the one at work. That planner starts from the copy when a follower asks it to, and drops it when the request ends or its time is up.

**Cost.** The question is sent twice, and the 202 waits for that. Copies share a planner's 128 MiB for large questions, and give way to those that it works on. There is no copy if the cluster has no such planner, or only
those of an earlier release.

**Tests.** `AsynchronousDeadlineTest.aLargeQuestionOutlivesBothItsNodeAndItsPlanner`, `AsynchronousDeadlineTest.spareQuestionsTakeNoRoomFromThoseThatAPlannerIsGiven`.
