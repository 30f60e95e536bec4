/// Raft groups, on Apache Ratis. The public types are the whole contract: start at [Replication].
/// The rest stays in this one package so that nothing else can reach it:
///
/// - **A replica's life**: `ReplicaLifecycle` recovers, runs and stops it; `ReplicaHandle` is what
///   others see.
/// - **On disk**: `ReplicaDirectory`, `StoredReplica`, `Checkpoint` and its `CheckpointManifest`,
///   `StoredLog`, `LogFile`.
/// - **Coming back**: `ReplicaRecovery` passes the `RestartGate`, and `CatchUp` copies from a
///   `CatchUpSource`. What it replaces goes to `SetAside`, and `RepairMarkers` outlive a restart in
///   between.
/// - **Finding damage**: the `Scrubber` runs each replica's `DiskCheck`.
/// - **Running**: `RatisRequests` in, `LogSender` to each follower's `AppendHandler`,
///   `RatisStateMachineAdapter` out; `CheckpointPolicy`, `RatisWatchdog`, `PeerCheck` and
///   `ConfigurationChange` tend it.
/// - **Between nodes**: a `PeerClient` makes each `PeerMethod` to a `PeerServer`; `RatisTransport`
///   plugs them into Ratis, and the `HeartbeatBatcher` carries the heartbeats of all groups
///   together.
package depot.cluster.replication;
