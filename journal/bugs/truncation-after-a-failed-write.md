# An entry that was in no file was acknowledged after a failed write (no id)

> no id

**How it showed.** In a test of one follower. A sync of its log failed, as on a full disk. Before the replica's own thread had stopped it, a new leader replaced the end of that log, and the follower acknowledged the new entry,
which it never wrote. That thread may be busy with a checkpoint for a long time. A batch was then on one disk, and lost if that disk was.

**Cause.** After one failure Ratis's writer carries out no task. But it reports a task as done if it lies below the old end of the log, and it goes on reporting that end as synced.
So the truncation seemed to have ended well. [The earlier fix](failed-truncation.md) covered only a truncation that fails by itself.

**Fix.** No truncation counts as having ended well once the log has failed. The replica then acknowledges nothing and asks for no vote.

**Cost.** None.

**Test.** `AppendEntriesHandlerTest.entriesThatReplaceOthersAreNotAcknowledgedAfterAFailedWrite`.
