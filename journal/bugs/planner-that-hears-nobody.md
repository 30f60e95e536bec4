# A planner that heard nobody blamed only the partitions

> K21

**Found by.** The developer of [the check for a cut-off planner](cut-off-planner.md).

**How it showed.** A planner that could call no node, and whose replicas heard no peer, listed healthy partitions as `missing`, and advised starting their nodes.

**Cause.** It sees exactly what the survivor of two deaths among three nodes sees, and there the interface requires that list.

**Fix.** In part. A planner's replicas were the only sign that other nodes were up, so one without replicas had none. But every node is called every few seconds to exchange maps, which we had overlooked.
A planner that is still called while it can call nobody now names itself, and no partition. It waits a second for that, since a node that comes back may call before it answers a ping.

**It needs up to about 20 s to find out,** and so a first question of no seconds, which is refused after 10 s, can still get the list. On real processes it took 13.6 s, and the three questions after that first one named the planner.
The call has to come after all the others are suspected, and a node calls each of its three partners only every 12 s. The check then needs two rounds, which are 2 s apart while no leader answers.
An earlier call proves nothing, since its caller may have died since. To count every call, and not only exchanges of maps, would often be quicker. But a starved planner, whose pings are all slow while it is being polled, would then give up its questions.

**Also still open,** if no packet passes either way. Such a planner gets the same messages, none, as the first machine to start after a power cut, where the partitions are unavailable and must be listed.
Both are in the fault model, and any rule gives both the same answer. We weighed listing none when over three machines are silent, and none refuses connections; that only moves the wrong answer to the power cut.
So the list stays, and the refusal says that the partitions may be healthy, and to ask another node.

**Cost.** None.

**Tests.** `CutOffPlannerTest.orIfOtherNodesStillCallIt`. `CutOffPlannerTest.oneThatCanCallNobodyNamesItselfIfItsReplicasHearTheirPeers` expects what is left. On processes, the lab's case `K21a` holds, and `K21` is expected to fail.
