/// The life cycle of a node's replicas. [RatisReplication] assembles them, and routes peers' calls
/// to them. A [ReplicaLifecycle] repeats [ReplicaRecovery] and a run in Ratis, and its
/// [ReplicaHandle] is what other threads see. While it runs, [CheckpointPolicy], [PeerCheck] and
/// the [Scrubber] maintain it, and [ConfigurationChange] changes its members.
package depot.raft.replica;
