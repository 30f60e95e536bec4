/// Raft groups, on Apache Ratis. The public types are the whole contract: start at [Replication].
/// The rest stays in this one package so that nothing else can reach it:
///
/// - **A replica's life**: `HostedReplica` recovers, runs and stops it; `Facade` is what others
///   see.
/// - **On disk**: `Home`, `StoredReplica`, `Checkpoint` and its `Manifest`, `StoredLog`, `LogFile`.
/// - **Coming back**: `Recovery` passes the `RestartGate`, and `CatchUp` copies from a `Donor`.
///   What it replaces goes to `SetAside`, and `RepairMarkers` outlive a restart in between.
/// - **Finding damage**: the `Scrubber` runs each replica's `DiskCheck`.
/// - **Running**: `Requests` in, `Feeder` to each follower's `Intake`, `Applier` out; `Trimmer`,
///   `Watchdog`, `PeerCheck` and `MemberChange` tend it.
/// - **Between nodes**: a `Dialer` makes each `Call` to a `Listener`; `RatisTransport` plugs them
///   into Ratis, and the `Pulse` carries the heartbeats of all groups together.
package depot.cluster.replication;
