# A follower committed what only a newcomer shared

> A pin could cover a batch that two old disks in turn then lost. A follower now marks its tail only under a leader that is in every list

**Problem.** [One survivor](../../design/recovery.md#the-witness) commits its last entries by a mark, if their leader has synced them. That is two replicas, whatever the size of the group.
A start that hears every member of its list does not compare its log with the mark, since one of them must have each committed entry. Both hold only if that leader is on the list.

1. The leader a adds d. The entry and one batch reach b and d, and d is elected.
2. b restarts on an old disk, and hears only c. Nothing of this is committed, so it runs, and counts as repaired.
3. a marks its tail for a pin. The batch now rests on a and d.
4. a restarts on an old disk, and hears b and c. All three agree, and go on without the batch.

The batch was never acknowledged, but a plan could have covered it. This was found by reading, and was not released.

**Repair.** The follower's leader must be neither joining nor leaving. `NewcomersTailTest` has the schedule, and so has the model, as `FOLLOWER_TRUSTS_A_NEWCOMER`.
A leader's own mark needs a majority of four, which includes two of the old list.

Every start could instead have waited for a log that reaches the mark. But a group whose disks were all put back would then wait for ever, where today it runs and [reports the loss](../../docs/operate/failures.md#lost-changes).

**A wrong guess** was that one old disk would do. Ratis gives no vote to a candidate that the voter does not list, so a second old member has the entry, and must forget it first.

**Neither random search found it:** not the model's, in which it takes 27 steps, nor the storms on real replicas.

## A list of two

Reading that fix showed another gap. Two members that are the whole list commit with no mark. One of them, on an old disk that still reached the mark, could miss the other and so start with no answer at all.
A start that misses a member now needs some other to vouch (`RestartGateTest.oneOfTwoMembersWaitsForTheOtherThoughItReachesTheMark`). No run has had such a list.
