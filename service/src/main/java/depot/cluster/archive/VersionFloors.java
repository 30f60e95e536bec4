package depot.cluster.archive;

import depot.plan.Coverage;
import depot.plan.ShardId;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/// Each shard's greatest version in any plan so far, whether partial or expired.
final class VersionFloors {
  /// The same for shard 0, by partition.
  private long[] roots;

  private final NavigableMap<ShardId, Long> others;

  /// @param others as from [#packOthers]
  VersionFloors(long[] roots, long @Nullable [] others) {
    this.roots = roots;
    this.others = unpack(new long[0], others);
  }

  /// The versions that a plan covers.
  ///
  /// @param roots by partition, and -1 for one that is not covered
  static NavigableMap<ShardId, Long> unpack(long[] roots, long @Nullable [] others) {
    var versions = new TreeMap<ShardId, Long>();
    for (int partition = 0; partition < roots.length; partition++) {
      if (roots[partition] >= 0) {
        versions.put(ShardId.root(partition), roots[partition]);
      }
    }
    for (int at = 0; others != null && at < others.length; at += 2) {
      versions.put(ShardId.ofCode(Math.toIntExact(others[at])), others[at + 1]);
    }
    return versions;
  }

  /// The code and the version of each shard but the roots; null if there is none.
  static long @Nullable [] packOthers(SortedMap<ShardId, Long> versions) {
    long[] pairs =
        versions.entrySet().stream()
            .filter(it -> !it.getKey().isRoot())
            .flatMapToLong(it -> LongStream.of(it.getKey().code(), it.getValue()))
            .toArray();
    return pairs.length == 0 ? null : pairs;
  }

  static SortedMap<ShardId, Long> of(Coverage cut) {
    var versions = new TreeMap<ShardId, Long>();
    cut.entries().forEach(entry -> versions.put(entry.shard(), entry.version()));
    return versions;
  }

  /// Whether some versions are below a floor in a partition that they cover. A shard that they do
  /// not list is at version 0.
  static boolean isBelow(Map<ShardId, Long> versions, Map<ShardId, Long> floors) {
    return floors.entrySet().stream()
        .anyMatch(floor ->
            versions.getOrDefault(floor.getKey(), 0L) < floor.getValue()
                && versions.containsKey(ShardId.root(floor.getKey().partition())));
  }

  SortedMap<ShardId, Long> all() {
    NavigableMap<ShardId, Long> all = unpack(roots, null);
    all.putAll(others);
    return all;
  }

  long[] storedRoots() {
    return roots;
  }

  long @Nullable [] storedOthers() {
    return packOthers(others);
  }

  void raise(long[] rootVersions, long @Nullable [] otherVersions) {
    for (int partition = rootVersions.length - 1; partition >= 0; partition--) {
      raise(ShardId.root(partition), rootVersions[partition]);
    }
    unpack(new long[0], otherVersions).forEach(this::raise);
  }

  void raise(ShardId shard, long version) {
    if (!shard.isRoot()) {
      others.merge(shard, version, Math::max);
      return;
    }
    int partition = shard.partition();
    if (partition >= roots.length) {
      roots = Arrays.copyOf(roots, partition + 1);
    }
    roots[partition] = Math.max(roots[partition], version);
  }

  /// For a shard that its partition no longer has.
  void forget(ShardId shard) {
    others.remove(shard);
  }
}
