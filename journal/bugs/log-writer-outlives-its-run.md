# A log's writer that outlived its run (no id)

> no id

**How it showed.** By reading Ratis beside our life cycle. The thread that writes a replica's log stalled in a truncation, and the replica restarted. The next run found the entries,
and may commit them. The old thread then woke and deleted their file. A sound disk thus became a faulty one, and one real fault elsewhere could have lost an acknowledged batch.

**Cause.** As it closes a log, Ratis waits three seconds for that thread, and then goes on without it. The thread cuts, renames and deletes files by their names. A slow disk
causes both the stall and the restart.

**Fix.** The thread gets each name through `GuardedStorage`, which refuses once the run has ended. `RunningReplica.stop` ends it even if Ratis has not managed to close,
which also holds for `raft-meta`. Before the next run changes a file, `ReplicaLifecycle` waits for a write that had already begun. It first tells its peers what it holds.

**Cost.** A replica does not start again while a call of its last run hangs on the disk. We use one more private field of Ratis.

**Test.** `AppendEntriesHandlerTest.aTruncationThatOutlivesItsRunDeletesNothing`. The wait for a call that has begun has no test, since no test can hold a thread inside one.
