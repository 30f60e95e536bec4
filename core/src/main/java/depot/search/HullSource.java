package depot.search;

import depot.geometry.Points;
import depot.spatial.CellHulls;
import java.util.Optional;

/// The convex hulls of the drops in the cells of a grid, fetched on demand and cached. Safe to call
/// from several threads.
public interface HullSource {
  /// For a search that must not use hulls.
  HullSource NONE = (_, _, _, _) -> Optional.empty();

  /// Hulls whose cells suit a radius. Empty if there are no such hulls, or if a sample of the cells
  /// shows that too few are full.
  ///
  /// @param depots how many balls of that radius will cover the drops
  /// @param minFullShare see [CellHulls#fullShare]
  /// @param coarse whether larger cells will do, which are quicker to fetch and to use
  Optional<HullSummary> fetch(double radius, int depots, double minFullShare, boolean coarse);

  /// The cached hulls that suit a radius best, if any would do. They come with no query, and so may
  /// lack the newest drops.
  default Optional<HullSummary> remembered(double radius, double minFullShare) {
    return Optional.empty();
  }

  /// Drops of the places that are newer than some [#remembered] hulls, if there may be any. It
  /// takes a query of the whole cluster.
  default Optional<Points> lacking(HullSummary summary) {
    return Optional.empty();
  }

  /// Whether an earlier plan found the drops dense enough for hulls, and those are cached.
  default boolean isCached(double minFullShare) {
    return false;
  }

  /// The hulls of all drops, in cells of side `2^exponent`.
  record HullSummary(int exponent, CellHulls hulls) {}
}
