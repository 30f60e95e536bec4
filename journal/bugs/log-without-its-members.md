# A log was reported without its latest members (no id)

> no id

**How it showed.** In a test of one follower. Entries that replace others go to Ratis twice, since it forgets their lists of members the first time. A [stalled election](stalled-election.md) raised the term in between,
so the second pass was refused. Until its disk had finished and its own thread had stopped it, the replica told starting peers of the new end of its log, with the old members.

**Why it matters.** A start takes the voters from the most advanced log. By reading, an emptied replica would not have waited for the newest member, which may be the leader that it had answered.

**Fix.** The list is compared with the log under the lock that covers both passes. If it lags, the replica answers no starting peer until it has read its disk again.

**Cost.** None.

**Test.** `AppendEntriesHandlerTest.aLogIsNeverReportedWithoutItsLatestMembers`.
