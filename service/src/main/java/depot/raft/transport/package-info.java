/// The gRPC calls between the replicas of different nodes. A [ReplicationClient] sends each
/// [ReplicationMethod] to a [ReplicationServer]. Every call is authenticated, and every message has
/// a checksum.
package depot.raft.transport;
