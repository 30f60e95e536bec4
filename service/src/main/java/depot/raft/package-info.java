/// Raft groups, on Apache Ratis. This package is the whole contract: start at [Replication].
///
/// A node starts it with `RatisReplication`, and `ReplicasOnDisk` lists its files. Nothing else
/// outside uses the sub-packages. Each of them depends only on the contract and on those below it:
///
/// - `replica` starts, recovers, runs and stops each replica.
/// - `ratis` runs a replica inside Ratis, and replaces or guards the parts of Ratis that need it.
/// - `recovery` decides what a starting replica must hold, and copies that from a peer.
/// - `transport` makes the gRPC calls between nodes.
/// - `storage` reads and writes a replica's log and checkpoints.
package depot.raft;
