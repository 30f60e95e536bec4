package depot.store;

import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.spatial.Area;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/// Every [Removal] of one partition, for ever: a retraction must pass over the drops that any
/// erasure has taken since their batch was saved. Not thread-safe; [PartitionStore] guards it.
final class RemovalTable {
  private final NavigableMap<Long, Removal> byVersion = new TreeMap<>();

  RemovalTable(List<Removal> removals) {
    removals.forEach(this::add);
  }

  void add(Removal removal) {
    byVersion.put(removal.version(), removal);
  }

  List<Removal> all() {
    return List.copyOf(byVersion.values());
  }

  Optional<Removal> at(long version) {
    return Optional.ofNullable(byVersion.get(version));
  }

  /// The version of the latest removal up to this version; 0 if there is none.
  long latestUpTo(long version) {
    return Objects.requireNonNullElse(byVersion.floorKey(version), 0L);
  }

  List<Polygon> erasedAfter(long version) {
    return byVersion.tailMap(version, false).values().stream()
        .flatMap(removal -> removal.erased().stream())
        .toList();
  }

  /// The removal whose own run this is. A merged run has at least two versions.
  Optional<Removal> pendingIn(SortedRun run) {
    return run.range().batches() == 1 ? at(run.range().to()) : Optional.empty();
  }

  boolean anyPendingIn(List<SortedRun> runs) {
    return runs.stream().anyMatch(run -> pendingIn(run).isPresent());
  }

  /// The drops that some consecutive runs add, less those that they remove.
  long netDrops(List<SortedRun> runs) {
    return runs.stream()
        .mapToLong(run -> pendingIn(run).map(it -> -it.drops()).orElse(run.segment().drops()))
        .sum();
  }

  /// The merge that applies the newest pending removal among runs that lie end to end from version
  /// 0. It reaches back until it holds all that any of its removals takes from. So every run that
  /// covers that removal covers this merge too, and ranges stay nested.
  Optional<RunMerge> mergeToApply(List<SortedRun> runs) {
    int end = runs.size();
    while (end > 0 && pendingIn(runs.get(end - 1)).isEmpty()) {
      end--;
    }
    if (end == 0) {
      return Optional.empty();
    }
    int first = end;
    long since = Long.MAX_VALUE;
    do {
      since = Math.min(since, pendingIn(runs.get(--first)).map(Removal::since).orElse(since));
    } while (runs.get(first).range().from() > since);
    List<SortedRun> inputs = List.copyOf(runs.subList(first, end));
    return Optional.of(
        new RunMerge(inputs, inputs.stream().flatMap(run -> pendingIn(run).stream()).toList()));
  }

  /// What an erasure would take from the live runs, if anything. It reads only the leaves that an
  /// edge of a polygon passes through.
  Optional<Removal> erasureOf(List<Polygon> polygons, List<SortedRun> live, Space space) {
    var erasedLater = new ArrayList<Polygon>();
    var area = new Area(space, polygons, erasedLater);
    long drops = 0;
    long since = 0;
    for (SortedRun run : live.reversed()) {
      Optional<Removal> pending = pendingIn(run);
      long inArea = run.segment().clippedTo(area).drops();
      drops += pending.isPresent() ? -inArea : inArea;
      since = inArea > 0 ? run.range().from() : since;
      if (erasedLater.addAll(pending.map(Removal::erased).orElse(List.of()))) {
        area = new Area(space, polygons, erasedLater);
      }
    }
    return drops == 0
        ? Optional.empty()
        : Optional.of(new Removal(live.getLast().range().to() + 1, since, drops, polygons));
  }
}
