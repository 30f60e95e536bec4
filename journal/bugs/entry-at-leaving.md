# A node that had deleted its replica could still run with an older log (no id)

> no id

**How it showed.** A group moves from A, B and C to A, D and E while C is off. B's disk is too full for the map, so it deletes its replica first, and stops before it has saved the map.
A returns with an old disk, and D and E are silent. B asks only A and C, copies their log, and the three run as the group without the batches since.

**Cause.** It is that of [the](former-member.md) [earlier](forgetting-a-group.md) [cases](maps-of-former-members.md). The restart gate is safe because no sound disk ever goes back. A deletion takes one back, and each fix
made up for that with a longer list of nodes to ask. Every such list is a cache.

**Fix.** One rule, which needs no list:

> A node that has deleted its replica takes up no log that ends before the entry which the group had committed then.

That entry is the last that the releasing leader had applied, and the deleted log did not go beyond it. So the node demands at least what its own log would have. The rename that takes the replica away
puts the entry into the directory's name, `GROUP.UUID.TERM-INDEX.discarded`. That needs no space, and no crash can part it from the deletion. The empty directory stays until the node has a whole copy again.

| Way to a log | What keeps the rule |
|---|---|
| A copy, as a voter or on an invitation | `RestartGate.isOlderThan`, before the first change to the disk |
| A copy that was interrupted | It has a tombstone, so it is no answer, and the entry is read again |
| A founding, on a map from before the first | The node does not say that it is a member with nothing |
| A copy for a rebuild | Its inviter is a running holder of a fence, and has every committed entry |
| A second deletion | The later entry of the two is kept |

The rule is waived if a majority of the group runs, which within the fault model has that entry. Otherwise a group that had given it up could never move back to the node.
The lists stay. They still cover a node whose disk was replaced after it left, and one that an earlier release deleted from.

**Cost.** An empty directory for each group that a node has left. Earlier releases delete it. If every copy of the entry is gone, the node waits, and its status names the directory to delete.

**Tests.** `FormerMemberTest.oneThatCouldNotSaveTheMapDoesNotReviveTheOldList` and the two after it. Its other tests delete the directory, so that they still test the lists.
`RandomLossesTest` runs the gate in random histories with full disks, elections, uncommitted entries and declared losses, and finds this loss without the rule. `-Dlosses.histories` makes a long run.
