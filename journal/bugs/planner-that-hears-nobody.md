# A planner that heard nobody blamed only the partitions

> K21

**Found by.** The developer of [the check for a cut-off planner](cut-off-planner.md).

**How it showed.** A planner that could call no node, and whose replicas heard no peer, listed healthy partitions as `missing`, and advised starting their nodes.

**Cause.** It sees exactly what the survivor of two deaths among three nodes sees, and there the interface requires that list.

**Fix.** In part. A planner's replicas were the only sign that other nodes were up, so one without replicas had none. But every node is called every few seconds to exchange maps, which we had overlooked.
A planner that is still called while it can call nobody now names itself, and no partition. It waits a second for that, since a node that comes back may call before it answers a ping.
**That holds only in the unit test.** In one run on real processes it still listed the partitions, and the cause was not found.

**Still open,** if no packet passes either way. Such a planner gets the same messages, none, as the first machine to start after a power cut, where the partitions are unavailable and must be listed.
Both are in the fault model, and any rule gives both the same answer. We weighed listing none when over three machines are silent, and none refuses connections; that only moves the wrong answer to the power cut.
So the list stays, and the refusal says that the partitions may be healthy, and to ask another node.

**Cost.** None.

**Tests.** `CutOffPlannerTest.orIfOtherNodesStillCallIt`. `CutOffPlannerTest.oneThatCanCallNobodyNamesItselfIfItsReplicasHearTheirPeers` expects what is left.
