/// A replica's files, read and written without Ratis. [ReplicaDirectory] gives the layout, and
/// [StoredReplica] the contents: a [Checkpoint] and a [StoredLog] of [LogFile]s. [PeerState] sums
/// them up for a peer. [RepairMarkers] and [ReplacedFiles] keep a repair safe across a restart.
package depot.raft.storage;
