package depot.cluster.purge;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.store.PlaceFilter;
import depot.store.RemovedPlaces;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/// The [RemovedPlaces] of all shards together. Not thread-safe.
final class ClusterRemovals {
  /// Filters are kept apart, since a fuller one errs more. Each may take a mebibyte.
  private static final int MAX_FILTERS = 64;

  /// An erasure reaches every partition within seconds, so a few of them date it.
  private static final int MAX_VERSIONS_PER_POLYGON = 64;

  private final Map<Integer, PlaceFilter> filters = new HashMap<>();
  private final Map<Polygon, Map<ShardId, Long>> erasedAt = new LinkedHashMap<>();
  private final Map<ShardId, Long> unrecordedExpiries = new HashMap<>();

  /// @param version of the partition's latest expiry whose places are not known, or 0
  void addUnrecordedExpiry(ShardId shard, long version) {
    unrecordedExpiries.put(shard, version);
  }

  /// Whether a cut has drops that have since expired from places that are not known.
  boolean precedesUnrecordedExpiry(Coverage cut) {
    return cut.entries().stream()
        .anyMatch(it -> it.version() < unrecordedExpiries.getOrDefault(it.shard(), 0L));
  }

  void add(ShardId shard, RemovedPlaces places) {
    if (!places.retracted().isEmpty()) {
      filters.merge(
          (shard.partition() + shard.number()) % MAX_FILTERS,
          places.retracted(),
          PlaceFilter::union);
    }
    places
        .erased()
        .forEach((polygon, version) -> {
          Map<ShardId, Long> versions = erasedAt.computeIfAbsent(polygon, _ -> new HashMap<>());
          if (versions.size() < MAX_VERSIONS_PER_POLYGON) {
            versions.put(shard, version);
          }
        });
  }

  Collection<PlaceFilter> retracted() {
    return filters.values();
  }

  Set<Polygon> polygons() {
    return erasedAt.keySet();
  }

  /// Whether a cut has the latest erasure of a polygon, in the partitions that it covers. A cut
  /// that covers none of those which date the erasure may be older.
  boolean isErasedIn(Coverage cut, Polygon polygon) {
    List<Map.Entry<ShardId, Long>> dating =
        erasedAt.getOrDefault(polygon, Map.of()).entrySet().stream()
            .filter(erased -> cut.entryOf(ShardId.root(erased.getKey().partition())).isPresent())
            .toList();
    return !dating.isEmpty()
        && dating.stream()
            .allMatch(erased ->
                cut.entryOf(erased.getKey()).map(Coverage.Entry::version).orElse(0L)
                    >= erased.getValue());
  }

  static boolean anyMayContain(Collection<PlaceFilter> filters, Points places, int place) {
    return filters.stream().anyMatch(filter -> filter.mayContain(places, place));
  }
}
