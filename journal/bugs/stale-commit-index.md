# A former leader announced commits that were not its own (no id)

> no id

A reading of the code had [noted both cases](suspicions-replication.md) and let them pass. Tests on real Ratis then showed each. No client was told of the entry in either, but a follower applied it, and so came to [differ](differing-replicas.md).

**A sender that stalls.** Ratis reads a leader's term, and then its commit index. In a group of five, a sender stalled between the two while the other three went on, and its own replica followed them.
It then sent their commit index to a follower of the old term, which applied an entry that they had replaced. Only an interrupt had stood in the way: a leader that steps down interrupts its senders, and gRPC then sends nothing.
Nothing promises that no code in between clears it, so the test does.

**A run that Ratis has not closed.** A replica waits a minute for Ratis, and then starts again. The earlier run still led. Its stalled sync ended, and it committed an entry that the next run did not have.
That run and the third member could have elected a leader without it.

**Fix.** Once a request is complete, its sender checks that the term is still the same, and that the run has not ended. Terms never fall, and a run ends before its last synced index is read for the next one.

**What an unclosed run can still do.** Write to the log file that it has open, which no longer has a name: a start writes those entries to a new file. If Ratis has not even taken it from its table of groups, the next start fails and is repeated.

**Cost.** None.

**Tests.** `StaleCommitIndexTest`. The second leaves the run unclosed without waiting for the minute.
