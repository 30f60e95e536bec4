package depot.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/// The partitions that were added to a cluster. They are first *planned*, and placed and founded
/// while no client sees them. Then they are *opened* together. See
/// journal/decisions/adding-partitions.md.
///
/// @param planned the number of partitions once all are open
/// @param open the number that take batches, and that plans cover
/// @param earlier the numbers that were open before, oldest first
/// @param erasures the latest, oldest first. From format level 6
public record PartitionGrowth(
    int planned,
    int open,
    List<EarlierCount> earlier,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<List<ErasureCount>> erasures) {
  /// Every update of the map carries them.
  private static final int MAX_ERASURES = 128;

  /// The erasure with this hash was first asked for while the cluster had this many partitions.
  public record ErasureCount(long erasure, int partitions) {}

  public PartitionGrowth(int planned, int open, List<EarlierCount> earlier) {
    this(planned, open, earlier, Optional.empty());
  }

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

  public Optional<Integer> partitionsAt(long erasure) {
    return erasures.stream()
        .flatMap(List::stream)
        .filter(it -> it.erasure() == erasure)
        .map(ErasureCount::partitions)
        .findFirst();
  }

  PartitionGrowth withErasure(long erasure) {
    var latest = new ArrayList<>(erasures.orElse(List.of()));
    latest.add(new ErasureCount(erasure, open));
    latest.subList(0, Math.max(0, latest.size() - MAX_ERASURES)).clear();
    return new PartitionGrowth(planned, open, earlier, Optional.of(List.copyOf(latest)));
  }

  /// The numbers at which the plans up to an id were published, the last being the present one.
  public List<EarlierCount> countsUpTo(long lastPlan) {
    return Stream.concat(earlier.stream(), Stream.of(new EarlierCount(open, lastPlan)))
        .map(it -> new EarlierCount(it.partitions(), Math.min(it.lastPlan(), lastPlan)))
        .toList();
  }

  /// A backup's counts come first, since its plans are older than this cluster.
  PartitionGrowth after(List<EarlierCount> restored) {
    return new PartitionGrowth(
        planned,
        open,
        Stream.concat(restored.stream(), earlier.stream()).distinct().toList(),
        erasures);
  }

  PartitionGrowth openedAfter(long lastPlan) {
    return new PartitionGrowth(
        planned,
        planned,
        Stream.concat(earlier.stream(), Stream.of(new EarlierCount(open, lastPlan))).toList(),
        erasures);
  }
}
