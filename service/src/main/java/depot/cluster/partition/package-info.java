/// A partition as a replicated state machine, and forwarding to its leader; start at
/// [PartitionHost].
package depot.cluster.partition;
