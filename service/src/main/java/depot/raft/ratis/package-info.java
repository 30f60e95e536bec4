/// A replica while Ratis runs it: a [RunningReplica] in the node's [SharedRatisServer].
///
/// A command enters through [RatisRequests], goes from a [LogSender] to each follower's
/// [AppendEntriesHandler], and is applied by the [RatisStateMachineAdapter]. The [HeartbeatBatcher]
/// sends the heartbeats of all groups together. [RatisWatchdog] and [DiskCheck] find the faults
/// that Ratis does not.
package depot.raft.ratis;
