package depot.cluster.catalog;

import java.util.List;
import java.util.stream.Stream;

/// The partitions that were added to a cluster. They are first *planned*, and placed and founded
/// while no client sees them. Then they are *opened* together. See
/// journal/decisions/adding-partitions.md.
///
/// @param planned the number of partitions once all are open
/// @param open the number that take batches, and that plans cover
/// @param earlier the numbers that were open before, oldest first
public record PartitionGrowth(int planned, int open, List<EarlierCount> earlier) {
  /// The plans up to this id were published while the cluster had this many partitions.
  public record EarlierCount(int partitions, long lastPlan) {}

  public PartitionGrowth {
    earlier = List.copyOf(earlier);
    if (open < 1 || planned < open || planned > ClusterConfig.MAX_PARTITIONS) {
      throw new IllegalArgumentException(
          "a cluster has 1 to %s partitions, so it cannot go from %s to %s"
              .formatted(ClusterConfig.MAX_PARTITIONS, open, planned));
    }
  }

  PartitionGrowth openedAfter(long lastPlan) {
    return new PartitionGrowth(
        planned,
        planned,
        Stream.concat(earlier.stream(), Stream.of(new EarlierCount(open, lastPlan))).toList());
  }
}
