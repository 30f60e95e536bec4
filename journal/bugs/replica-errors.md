# An error ended a replica for good

> OP16

Ids: OP16.

**How it showed.** After a stack overflow, or a class that could not be loaded, a replica's thread ended. Its node lived on, and the replica stayed `waiting` until that was restarted.

**Cause.** `ReplicaLifecycle` caught only exceptions, and the error of a mapped file that cannot be read.

**Fix.** Every error takes the path of a failed disk: the replica shows as `failed` and starts again, and its node asks to be replaced if that goes on. The same gap is closed, with no test,
wherever else replication would have lost a thread or a timer for good: `LogSender`, `TakeoverTimer`, `HeartbeatBatcher.send`, `PeerStateCollector`, `Scrubber` and a truncation.

**Cost.** None. A full heap still ends the process.

**Test.** `ReplicaErrorTest.aReplicaStartsAgainAfterAnError`.
