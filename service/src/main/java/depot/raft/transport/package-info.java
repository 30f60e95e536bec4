/// The gRPC calls between the replicas of different nodes. A [PeerClient] sends each [PeerMethod]
/// to a [PeerServer]. Every call is authenticated, and every message has a checksum.
package depot.raft.transport;
