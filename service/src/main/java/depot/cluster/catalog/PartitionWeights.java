package depot.cluster.catalog;

import depot.cluster.rpc.GroupId;
import java.util.HashMap;
import java.util.Map;

/// What each shard counts for in placement: one for being a replica, and one more for each
/// [#BYTES_PER_UNIT]. So small partitions are spread by number, and large ones by bytes.
///
/// @param measured by group. Any other counts for one
/// @param complete whether every partition that could move has been measured. Until then, a
///   placement that is even by bytes would look uneven
public record PartitionWeights(Map<GroupId, Integer> measured, boolean complete) {
  public static final PartitionWeights UNKNOWN = new PartitionWeights(Map.of(), false);

  public static final PartitionWeights EQUAL = new PartitionWeights(Map.of(), true);
  static final long BYTES_PER_UNIT = 128L << 20;

  /// Sizes change with every merge, so a difference of under 1/N is no reason to copy anything.
  private static final int TOLERANCE_DIVISOR = 4;

  public PartitionWeights {
    measured = Map.copyOf(measured);
  }

  /// These weights after a survey, which may have missed some partitions.
  public PartitionWeights updatedBy(Map<GroupId, Long> bytes, CatalogMap map) {
    var next = new HashMap<>(measured);
    bytes.forEach((group, size) ->
        next.merge(
            group,
            weightOf(size),
            (old, now) -> Math.abs(now - old) * TOLERANCE_DIVISOR < old ? old : now));
    return new PartitionWeights(
        next,
        map.assignments().stream()
            .filter(it -> !it.group().isCatalog() && map.isOpen(it.group()))
            .allMatch(
                it -> next.containsKey(it.group()) || !ReplicaMovePlanner.hasMajority(map, it)));
  }

  /// These weights with what the splits foretell: a leaf will grow, and a shard that has split
  /// since the last survey has. Such a split also means that other sizes have changed, so until the
  /// next survey they are not complete, and nothing is copied to even them out.
  ///
  /// @param surveyedEpoch of the map at that survey
  public PartitionWeights withGrowth(CatalogMap map, long surveyedEpoch) {
    var expected = new HashMap<>(measured);
    for (SplitRecord split : map.splits()) {
      GroupId parent = map.groupOf(split.parent());
      if (split.epoch() > surveyedEpoch || !measured.containsKey(parent)) {
        expected.merge(parent, weightOf(split.bytes()), Math::max);
      }
      split.parent().children().stream()
          .filter(child -> map.splitOf(child).isEmpty())
          .forEach(
              leaf -> expected.merge(map.groupOf(leaf), weightOf(split.childBytes()), Math::max));
    }
    return new PartitionWeights(
        expected,
        complete && map.splits().stream().allMatch(split -> split.epoch() <= surveyedEpoch));
  }

  private static int weightOf(long bytes) {
    return 1 + (int) (bytes / BYTES_PER_UNIT);
  }

  /// About the most that a replica takes; 0 for one so small that any disk that is not
  /// [full][DiskLevel#FULL] has room.
  public long bytesOf(GroupId group) {
    return of(group) == 1 ? 0 : of(group) * BYTES_PER_UNIT;
  }

  int of(GroupId group) {
    return measured.getOrDefault(group, 1);
  }

  /// By how much two nodes must differ for the partition to move between them. It is more than its
  /// weight, so the sum of the nodes' squared weights falls, and rebalancing ends.
  int differenceToMove(GroupId group) {
    return of(group) + 1 + of(group) / TOLERANCE_DIVISOR;
  }
}
