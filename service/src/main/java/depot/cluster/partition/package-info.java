/// A partition as a replicated state, and the way to its leader; start at [PartitionHost].
package depot.cluster.partition;
