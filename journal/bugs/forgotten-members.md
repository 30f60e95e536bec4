# A forgotten change of members (RB1)

> RB1

**How it showed.** A replica had a move in its log, and went by the former members. One of those elected it, and two leaders acknowledged batches.

**Cause.** Ratis forgets the changes of members in an append that replaces entries. We passed such an append twice, with a sync in between. If the term rose during that
sync, Ratis refused the second pass, and later appends skipped the entries.

**Fix.** `AppendEntriesHandler.replace` makes both passes under one hold of the group's lock. A [stalled election](stalled-election.md) can raise the term without that lock, so
the replica restarts if the two passes end differently. Reports to pins and to starting peers wait for the second pass; that window was found by reading, and has no test.

**Cost.** None.

**Test.** `ForgottenMembersTest`.
