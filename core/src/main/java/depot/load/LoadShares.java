package depot.load;

import depot.plan.OpenLoad;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/// Finds the loads of which a cut may hold only a part, in partitions that have split.
///
/// Each shard's pin lists its own [share][Load#asPinnedShare]. It goes on doing so after the load
/// has ended, for far longer than the pins of a plan may lie apart. So if a cut holds a part of a
/// load, some pin lists it. Not all need do, so a sum is only a lower bound.
public final class LoadShares {
  private LoadShares() {}

  /// Adds up the shares of each load, and leaves out the loads that are whole. One that was closed
  /// as it stood is whole at the lower number of rows that shard 0 states.
  public static List<OpenLoad> sum(List<OpenLoad> shares) {
    var sums =
        new TreeMap<OpenLoad, Sum>(
            Comparator.comparingInt(OpenLoad::partition).thenComparing(OpenLoad::id));
    shares.forEach(it -> sums.merge(it, new Sum(it.rows(), it.rows(), it.savedRows()), Sum::plus));
    return sums.entrySet().stream()
        .filter(it -> !it.getValue().isWhole())
        .map(it ->
            new OpenLoad(
                it.getKey().partition(), it.getKey().id(), it.getValue().rows, it.getValue().saved))
        .toList();
  }

  private record Sum(long rows, long rowsAtEnd, long saved) {
    Sum plus(Sum other) {
      return new Sum(
          Math.max(rows, other.rows), Math.min(rowsAtEnd, other.rowsAtEnd), saved + other.saved);
    }

    boolean isWhole() {
      return saved > 0 && saved == rowsAtEnd;
    }
  }
}
