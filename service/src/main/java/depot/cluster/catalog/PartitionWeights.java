package depot.cluster.catalog;

import java.util.HashMap;
import java.util.Map;

/// What each partition counts for in placement: one for being a replica, and one more for each
/// [#BYTES_PER_UNIT]. So small partitions are spread by number, and large ones by bytes.
///
/// @param measured by partition. Any other counts for one
/// @param complete whether every partition that could move has been measured. Until then, a
///   placement that is even by bytes would look uneven
public record PartitionWeights(Map<Integer, Integer> measured, boolean complete) {
  public static final PartitionWeights UNKNOWN = new PartitionWeights(Map.of(), false);

  public static final PartitionWeights EQUAL = new PartitionWeights(Map.of(), true);
  static final long BYTES_PER_UNIT = 128L << 20;

  /// Sizes change with every merge, so a difference of under 1/N is no reason to copy anything.
  private static final int TOLERANCE_DIVISOR = 4;

  public PartitionWeights {
    measured = Map.copyOf(measured);
  }

  /// These weights after a survey, which may have missed some partitions.
  public PartitionWeights updatedBy(Map<Integer, Long> bytes, CatalogMap map) {
    var next = new HashMap<>(measured);
    bytes.forEach((partition, size) ->
        next.merge(
            partition,
            1 + (int) (size / BYTES_PER_UNIT),
            (old, now) -> Math.abs(now - old) * TOLERANCE_DIVISOR < old ? old : now));
    return new PartitionWeights(
        next,
        map.assignments().stream()
            .filter(it -> it.group() != GroupAssignment.CATALOG && it.group() < map.partitions())
            .allMatch(
                it -> next.containsKey(it.group()) || !ReplicaMovePlanner.hasMajority(map, it)));
  }

  int of(int partition) {
    return measured.getOrDefault(partition, 1);
  }

  /// By how much two nodes must differ for the partition to move between them. It is more than its
  /// weight, so the sum of the nodes' squared weights falls, and rebalancing ends.
  int differenceToMove(int partition) {
    return of(partition) + 1 + of(partition) / TOLERANCE_DIVISOR;
  }
}
