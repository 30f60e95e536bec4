# A former list of members ran again

> Old disks could revive a list that the group had left. Every start now compares with the mark, each list is marked, and what is given up is recorded

**Problem.** A start trusts the list of members in the most advanced log that it finds. In four ways that list could agree, and yet lack acknowledged batches.
Each was found by reading, and then failed in a test: the last in the start's decision alone, the others on real replicas. Only the third needs no witness, so only that one was released.

| Fault | Repair | Test |
|---|---|---|
| d replaces c while b is away. c and a return on old disks, and the whole old list answers | Every start compares with the mark. If no log reaches it, each node that the catalog has for the group must answer or be declared lost | `WitnessTest.aReplacedMemberAndAnOldDiskDoNotReviveTheirList` |
| The same while b is omitted. The move needed no mark, so the old disks reach it, and vouch for each other | No change begins until the present list is marked. That is two more commands to the catalog for a move | The same |
| Two members add a third, and one elects the other without having seen that. Ratis drops the old list, so the leader commits with the newcomer. Its disk is then put back | A quorum includes two of the old list | `ListOfTwoTest` |
| Three members shrink to two. One returns on a disk from that moment, and the leaver vouches for it | A start misses nobody if one of its lists has two members. That replaces [the first repair](mark-under-a-newcomer.md#a-list-of-two) | `RestartGateTest.aLeaverDoesNotVouchForAListOfTwo` |

**A wrong guess** was that comparing with the mark would be enough: hence the second row.

The model had missed the first two, since it counted a former member's old disk as the group's one fault. It no longer does, and has both as weakenings. It has no lists of two.
Three earlier weakenings now end in a group that waits for ever, where they ended in one that ran without its entries.

## What is given up is recorded

A group that went on short of the mark did so silently, unless [the catalog's record](../decisions/partition-records.md) of its versions was new enough.

| Option | |
|---|---|
| Wait until a node is declared lost | After two faulty disks every node is up, so the operator would have to stop a sound one |
| A flag in the witness's record | A new format, and a second thing for plans, the status and `accept-loss` to read |
| **Record version 0 with a digest that it cannot have** | Built. Nothing descends from it, so the partition is missing until `accept-loss` replaces it |

A start does that before it runs short of the mark, and a survivor before it lowers the mark. The entries may have held no batch, so the alarm can be needless.
Sending the batches again does not end it, since nobody knows which they were.

## What remains

- **With no witness,** as on four machines and in the catalog itself, the first schedule still loses the batches (`TwoFaultyDisksTest.aReplacedMemberAndAnOldDiskLoseNothingSilently`).
  It takes two old disks. Those and b's are the same as in a run with no move in which d is merely down, and there the group must go on. On four machines the catalog may be on the same three disks.
- **While a member is omitted** commits leave no mark, so two faulty disks can still lose up to a minute's batches unnoticed.

## A stall that the tests showed

A leader that is elected during a removal keeps the leaver's sender for a moment. If that node was added again just then, Ratis failed half way, and took no more changes in that term. The leader now waits for that sender to end.
The steps of `ConfigurationChangeTest.aMemberWhoseRemovalWasCutShortMayJoinAgain` stalled in 3 of 120 runs before the repairs above, in 3 of 120 after them, and in none of 300 with that wait.
