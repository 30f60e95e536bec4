package depot.cluster.catalog;

import depot.geometry.Space;

/// What is fixed when a cluster is founded.
///
/// @param partitions without those of any [PartitionGrowth]
/// @param replicas of each partition: 3, or 1 where the operator gave up the two-machine promise
/// @param nodesToForm partitions are first placed once this many data nodes have joined
public record ClusterConfig(Space space, int partitions, int replicas, int nodesToForm) {
  public static final int MAX_PARTITIONS = 20_000;

  /// No shard splits if the cluster would then have more.
  public static final int MAX_GROUPS = MAX_PARTITIONS;

  public ClusterConfig {
    if (partitions < 1 || partitions > MAX_PARTITIONS) {
      throw new IllegalArgumentException(
          "a cluster has 1 to %s partitions, not %s".formatted(MAX_PARTITIONS, partitions));
    }
    if ((replicas != 1 && replicas != 3) || nodesToForm < replicas) {
      throw new IllegalArgumentException(
          "%s data nodes cannot hold %s replicas: use 3 replicas or 1, and at least as many nodes"
              .formatted(nodesToForm, replicas));
    }
  }

  /// Whether a node started with the other configuration may serve in this cluster. Its command
  /// need not change when partitions are added, and may.
  public boolean admits(ClusterConfig other, int plannedPartitions) {
    return space == other.space
        && partitions <= other.partitions
        && other.partitions <= plannedPartitions
        && replicas == other.replicas;
  }
}
