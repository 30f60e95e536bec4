# A former list of members ran again

> K1, K2, K2b, TF4

**Who found it.** An independent tester, on real processes, from suspicions that a reading had raised.

**How it showed.** 21 of 26 acknowledged drops were left, a version was given twice, the status was `healthy`, and a plan was `complete`.

| Id | Schedule |
|---|---|
| K2 | N replaces R while T is paused. M and R start on disks from before that, and run with T |
| K2b | The same while T is omitted, and stays down. The move needed no mark, so the old logs reach it, and vouch for each other |
| K1 | A [list of two](list-of-two.md), L and F, adds C. F votes for L without having seen that, and L commits with C. L starts on an old disk, and runs with F |

**Cause.** A start trusted the list in the most advanced log that it found, and passed once all of that list had answered.

**Fix.** Every start is held against something outside the group's own disks.

| The group | Is held against |
|---|---|
| Has a witness | The mark. If no log reaches it, each node that the catalog confirms for the group must answer or be declared lost. No change of members begins until the present list is marked, so a log that reaches the mark is at most one change behind |
| Has none: on four machines or fewer, and the catalog itself | The members on the map, unless a majority runs. If the list differs from those, they must answer. A group of three first has the catalog confirm the map, or exchanges maps with the other nodes (`MapSurvey`) |

Release 0.2.0 may have left a list of two. While one gains a third, a quorum includes both old members, and a start misses nobody if one of its lists has two.

| Option | Why not |
|---|---|
| Compare with the mark alone | It leaves K2b |
| Have the catalog confirm the hosts at every witnessed start | One more commit for each replica after a power cut. A list can also differ from the map for good reasons, as after a move that was called off too late, and the start would then wait for a dead former member |
| With no witness, ask only the nodes that answer | With N down, the other three disks are the same as after a plain power cut. So the batches would still be lost |

**Cost.**

- A move takes two more commands to the catalog.
- On fewer than five machines, a group with no running majority waits for a silent node outside it, unless the catalog runs, or that node was drained or away. The first version waited for a drained one too, as a tester of this fix found (TF4). An active node that holds no replica is never marked away, and is awaited. After a power cut from which one of four machines does not return, *every* partition now waits for that node or for `depot admin lost`. Before, only those with a replica on it did.
- Such a start also takes one more round of calls, and waits out one call to a frozen node.

**What remains.** With no witness, the two old disks still revive their list if N is down and no running node's map has N as a node that could be given replicas: it joined the cluster after those disks were copied, was away or drained then, or only plans. So they do in a catalog of three on five machines or more, which waits for no node outside it.
Where N joined later, nothing that runs can know that it exists. `TwoFaultyDisksTest.aReplacedMemberAndAnOldDiskLoseNothingSilently` is expected to fail.

**Tests.** `WitnessTest.aReplacedMemberAndAnOldDiskDoNotReviveTheirList`, `FormerListTest`, `ListOfTwoTest`, `MapSurveyTest` and `RestartGateTest.aLeaverDoesNotVouchForAListOfTwo`.
