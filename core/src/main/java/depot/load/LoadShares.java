package depot.load;

import depot.plan.OpenLoad;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;

/// Finds the loads of which a cut holds only a part, in partitions that have split.
///
/// Each shard's pin lists its own [share][Load#asPinnedShare]. It goes on doing so after the load
/// has ended, for far longer than the pins of a plan may lie apart. So a cut lists every share of a
/// load, or else all its pins came after that load's last batch.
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

    /// An unfinished restore is listed with no saved row.
    boolean isWhole() {
      return saved > 0 && saved == rowsAtEnd;
    }
  }
}
