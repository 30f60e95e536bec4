# A repair went on though its node had returned

> KN1

Id: KN1, in seed 9306.

**How it showed.** A node was marked away just as it came back, and joined again 3 s later. Its three replicas still moved away, and three then moved back. On starved cores that took 50 s.

**Cause.** Only a move to a worse zone was called off when the node that it replaced was back.

**Fix.** `ReplicaMovePlanner` calls off any move of one replica whose node is usable, has room, and has a record newer than the move. A rebuild replaces two, and goes on.
A node that kept failing and returning would then never be replaced. So for ten times `--repair-after`, its next return calls off nothing (`FlappingNodes`). The catalog's leader keeps that in memory.

**Cost.** What the newcomer had copied is thrown away, even if the node has returned with an empty disk. A move that has ended in Raft but not in the map is undone by another.
A rebalancing move begins again if its node's record changes for another reason. No format changes.

**Tests.** `PlacementPolicyTest.aRepairIsCalledOffIfItsNodeReturnsFirst`, the two after it, and `FlappingNodesTest`.
