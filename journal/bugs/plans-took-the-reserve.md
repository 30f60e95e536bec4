# Plans could fill a disk to its last byte

> JB2, WG1

**Found by.** A developer's reading, and then on real processes with small disks.

**How it showed.** Named plans never expire. On disks that refused batches already, a few large ones took the reserve that is kept for the logs.

**Cause.** `PlanBodyStore` never looked at the free space.

**Fix.** A node refuses a body that would leave less than half of its reserve, and the planner turns to another node. The first half is for plans, so they still go on once batches are refused.
Bodies that arrive together are each checked alone.

An independent tester of that fix found that such a node then failed `/readyz`, since it expected the body as after a failed write. It no longer does: a planner lists only nodes that have saved it.

**Cost.** If too few nodes have that room, questions get 503, where they were answered until the disks were full. On three machines, one such node leaves new plans with two copies, so the cluster is not `safeToRestart` until it has room.

**Tests.** `PlanBodyClientTest.aNodeWhoseDiskLacksRoomIsPassedOver` and `PlanBodyClientTest.andStaysReady`, and the lab's case `JB2`.
