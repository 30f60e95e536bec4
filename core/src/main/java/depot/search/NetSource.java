package depot.search;

import depot.geometry.Points;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/// Nets of the drops, fetched on demand and cached. Safe to call from several threads. A net that
/// is not cached needs a query of the whole cluster.
public interface NetSource {
  /// The coarsest net with at most this error; or, if that has more than `budget` points, the
  /// finest that is expected to have no more. It never has more than `budget`.
  Coreset fetch(double error, int budget);

  /// A net that is too large to be cached, and may exceed the limit on other nets. It is empty if
  /// it was abandoned, or if a partition does not answer.
  default Optional<Points> fetchOnce(int budget, BooleanSupplier abandoned) {
    return Optional.empty();
  }

  /// A budget up to which a net is cached.
  default int cachedCells() {
    return 0;
  }

  /// The hulls of the same drops.
  default HullSource hulls() {
    return HullSource.NONE;
  }

  /// More drops for a net: the outermost ones of the cells at its border. They are only a hint, and
  /// cost about as much as an audit.
  default Points outermost(Coreset net) {
    return Points.of(net.points().space());
  }

  /// Real drops, in Z-order, one from each occupied cell of a grid.
  ///
  /// @param error every drop is within this distance of one of the points: a cell's diagonal, or
  ///   zero if the points are all the distinct drops there are
  record Coreset(Points points, double error) {}
}
