# A repair that was called off late could leave two copies for good (no id)

> KL20, in part

**How it showed.** By reading, and then in tests. D has replaced C in Raft, and C returns before the map records that. The repair is [called off](repair-of-returned-node.md), so the map has A, B and C, and Raft has A, B and D. Then C dies again.

| What followed | Cause | Test, in `LeaderReconcilerTest` |
|---|---|---|
| If A died too, B and D ran on with two copies, even after `admin lost` | The map saw no majority, and replaced nobody | `aCalledOffRepairIsTakenUpAgainIfTheMapSeesNoMajority` |
| If another move had begun, it never ended, and no repair could follow | It waited for C, and only a move whose *newcomer* dies was called off | `aCalledOffRepairIsTakenUpAgainInPlaceOfALaterMove` |
| If C was in no other group, it was never marked away | A leader reported only followers and newcomers | `aNodeThatDiesAgainAfterItsRepairWasCalledOffIsReported` |

**Fix.** A leader treats a recorded replica that must join again as a newcomer, and reports it if it is silent. Once it is away, in the first two cases, the leader makes its present members the map's target. Ordinary repair follows.

**Three gaps in the first version,** in which a group still stayed at two copies. Review found them, and 6,000 random states of one group and its nodes showed no step that the catalog and the leader undo in turn.

| Gap | Fix | Test |
|---|---|---|
| D had been declared lost, so the catalog skipped the step | `PlacementPolicy.aroundMembers` puts another node in its place | `aCalledOffRepairIsTakenUpAgainThoughItsNewcomerIsLost` |
| The newcomers of two moves shared a machine, so the catalog refused it | It keeps one of them | `aCalledOffRepairIsNotTakenUpWithTwoReplicasOnOneMachine` |
| The map saw no majority, and the node that was awaited was a dead newcomer | The leader acts then too | `aCalledOffRepairIsTakenUpAgainIfTheNextNewcomerDiesToo` |

**Cost.** None. No format changes.

## A group of five (KL20, in part)

**How it showed.** By reading; it was on the list of known bugs. Two moves that are called off late leave both newcomers in the group. If two of the three recorded members died then, three of five were alive.
The leader still removed a newcomer, and the group waited until one of the two returned.

**Fix.** A leader with two members too many removes none unless a majority of its target answers. Once that majority is marked away, it makes its live members the target, as above.
If the two die between that question and the removal, the group waits, as any group of three would.

**Cost.** One call to each member of the target before such a group shrinks.

**Tests.** `LeaderReconcilerTest.aGroupOfFiveKeepsTheNewcomersThatItsMajorityNeeds`, `LeaderReconcilerTest.itKeepsThemBeforeTheDeadAreMarkedAway`.
