package depot.search;

import depot.geometry.Points;

/// Holds sites against every drop. Safe to call from several threads. A call takes milliseconds
/// over files and may take a second on a large cluster; the higher `beyond`, the cheaper it is.
public interface Auditor {
  /// @param beyond drops no farther than this from their nearest site are of no interest
  Findings audit(Points sites, double beyond);

  /// Drops that could stand in for some points: around each, the nearest in several directions, as
  /// far as they are within a distance. It costs about as much as an audit, and is only a hint.
  default Points nearest(Points points, double within) {
    return Points.of(points.space());
  }

  /// What an audit found.
  ///
  /// @param radius the exact radius over all drops, or `beyond` if that is greater
  /// @param worst for each site, its farthest drop and far ones in other directions, as far as they
  ///   lie past `beyond`
  record Findings(double radius, Points worst) {}
}
