/// A partition as a replicated state machine, and forwarding to its leader; start at
/// [PartitionHost] and [PartitionLeaders].
package depot.cluster.partition;
