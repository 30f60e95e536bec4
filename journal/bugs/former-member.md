# A former member that revived an old list of members (no id)

> no id

**How it showed.** By reading, and then in a test. A group moves from A, B and C to A, D and E while C is off, and B deletes its replica. A returns with an old disk, C starts, and D and E are silent.
The former members then ran as the group, and acknowledged a write without the three before it. One disk is faulty. It also took one of these:

- The group was moving back to B, whose first copy had begun and not ended.
- B had no tombstone: it had crashed between deleting the replica and writing that, or had a new disk.

**Cause.** B was the only other member of the old list that knew of the move, and deleted that knowledge with its log. [Its tombstone](unhosted-member.md) stood in for it, but went at the first step of
a new copy. From then on B answered as a member with a damaged disk, which A and C need not wait for. With no tombstone it took itself for an emptied member, and copied their log.

**Fix.** The tombstone stays until the copy has reached its target, and every newcomer writes one before it begins. While it is there, peers are told "elsewhere", which is no answer.
A replica with no checkpoint that finds itself a voter also waits for the members on its map that the log does not list (`RestartGate.awaitedIfEmpty`). It need not if a majority of the voters runs.
Our first rule, that two members on the map suffice, was wrong: one may have the old disk, and the other have been off.

**Cost.** Two more syncs for a newcomer. An emptied member of a group that is not running also waits for a dead node that has left the group but is still on the map, until that is declared lost.
That is so for a moment at the end of a move. A catalog of five that has dropped one member does not wait for it.

**What remains.** If B has a new disk *and* has only an old map, it cannot be told from an emptied member beside an old disk: [two faulty disks](second-faulty-disk.md).

**Test.** `FormerMemberTest`. [Five more cases](forgetting-a-group.md) were found later.
