package depot.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/// Every run of a partition: the *live* ones, which lie end to end from version 0, and those that
/// have since been merged but that a pinned version still needs.
///
/// Merges join whole neighbours, so any two runs' ranges are nested or disjoint. Taking the longest
/// run that fits, again and again, therefore reaches every version that any choice of runs could.
final class RunSet {
  /// The runs that hold exactly the batches up to `reach`, and the run, if any, whose arrivals go
  /// on from there to the version that was asked for.
  record Cover(List<SortedRun> whole, long reach, Optional<SortedRun> partly) {
    List<SortedRun> runs() {
      var runs = new ArrayList<>(whole);
      partly.ifPresent(runs::add);
      return runs;
    }
  }

  private final NavigableMap<VersionRange, SortedRun> byRange = new TreeMap<>();
  private volatile List<SortedRun> live = List.of();

  /// The size of all the runs that have been deleted.
  private long deletedBytes;

  void add(SortedRun run) {
    if (run.range().batches() == 0 || byRange.putIfAbsent(run.range(), run) != null) {
      throw new IllegalArgumentException("an empty or second run of versions " + run.range());
    }
    live = List.copyOf(cover(Long.MAX_VALUE).whole());
  }

  /// Puts a run in the place of the one with the same versions, which is deleted.
  void replace(SortedRun run) throws IOException {
    swap(run).delete();
  }

  /// The same, but it returns the old one, for the caller to delete.
  SortedRun swap(SortedRun run) {
    SortedRun old = Objects.requireNonNull(byRange.remove(run.range()));
    add(run);
    deletedBytes += old.sizeBytes();
    return old;
  }

  List<SortedRun> all() {
    return List.copyOf(byRange.values());
  }

  /// Oldest first.
  List<SortedRun> live() {
    return live;
  }

  long lastVersion() {
    return live.isEmpty() ? 0 : live.getLast().range().to();
  }

  long liveBytes() {
    return sizeBytes(live);
  }

  /// The disk that is spent on old versions alone.
  long retainedBytes() {
    return sizeBytes(byRange.values()) - liveBytes();
  }

  long deletedBytes() {
    return deletedBytes;
  }

  Optional<BatchReceipt> find(Digest id) {
    for (SortedRun run : live.reversed()) {
      Optional<BatchReceipt> receipt = run.find(id);
      if (receipt.isPresent()) {
        return receipt;
      }
    }
    return Optional.empty();
  }

  Cover cover(long version) {
    var whole = new ArrayList<SortedRun>();
    long reach = 0;
    while (reach < version) {
      var rest = new VersionRange(reach, version);
      Map.Entry<VersionRange, SortedRun> longest = byRange.floorEntry(rest);
      if (longest == null || longest.getKey().from() != reach) {
        Optional<SortedRun> partly =
            Optional.ofNullable(byRange.higherEntry(rest))
                .map(Map.Entry::getValue)
                .filter(run -> run.range().from() == rest.from() && run.hasArrivals());
        return new Cover(whole, reach, partly);
      }
      whole.add(longest.getValue());
      reach = longest.getKey().to();
    }
    return new Cover(whole, reach, Optional.empty());
  }

  /// Deletes the runs that are neither live nor needed for one of these versions.
  void keepOnly(Collection<Long> versions) throws IOException {
    var needed = new HashSet<>(live);
    versions.forEach(version -> needed.addAll(cover(version).runs()));
    for (SortedRun run : all()) {
      if (!needed.contains(run)) {
        byRange.remove(run.range());
        deletedBytes += run.sizeBytes();
        run.delete();
      }
    }
  }

  static long sizeBytes(Collection<SortedRun> runs) {
    return runs.stream().mapToLong(SortedRun::sizeBytes).sum();
  }
}
