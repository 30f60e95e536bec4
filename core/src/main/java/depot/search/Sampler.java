package depot.search;

import depot.geometry.Points;

/// Nets of the drops, fetched on demand and remembered. Safe to call from several threads. A finer
/// net may take a trip through the cluster, so a search asks for it while it works on a coarse one.
public interface Sampler {
  /// The coarsest net with at most this error; or, if that has more than `budget` points, the
  /// finest that is expected to have no more. It never has more than `budget`.
  Sample sample(double error, int budget);

  /// A budget up to which a sample needs no long trip through the cluster.
  default int cellsAtHand() {
    return 0;
  }

  /// The budget of the net on which work for this many depots starts. With 64 cells for each, one
  /// audit is enough to confirm 2+ε on a map, at the usual ε.
  static int coarseBudget(int depots) {
    return Math.clamp(64L * depots, 1 << 14, 1 << 20);
  }

  /// Real drops, in Z-order, one from each occupied cell of a grid.
  ///
  /// @param error every drop is within this distance of one of the points: a cell's diagonal, or
  ///   zero if the points are all the distinct drops there are
  record Sample(Points points, double error) {}
}
