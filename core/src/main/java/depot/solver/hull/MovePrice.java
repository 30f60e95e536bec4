package depot.solver.hull;

import depot.spatial.KdTree;
import depot.spatial.Vec;
import java.util.List;

/// The energy that a site costs if it has *moved*: if no site of an earlier plan is near it. Any
/// shift within that range is free, so that a change can spread over many sites. Immutable.
///
/// @param earlier none for a fresh plan, in which no site counts as moved
/// @param radius the target, of which the range is a share
record MovePrice(List<Frame> earlier, KdTree tree, double radius, double price) {
  /// A plan reports moves beyond a tenth of its radius, which may end a little below the target.
  private static final double RANGE_RADII = 0.099;

  /// Sites are held somewhat nearer, because the target changes from round to round.
  private static final double HOLD_RADII = 0.097;

  static MovePrice from(List<Frame> earlier) {
    return new MovePrice(earlier, new KdTree(Surface.vectorsOf(earlier)), 0, 0);
  }

  MovePrice at(double newRadius, double newPrice) {
    return new MovePrice(earlier, tree, newRadius, newPrice);
  }

  boolean applies() {
    return !earlier.isEmpty();
  }

  boolean hasMoved(Site site) {
    return applies()
        && !site.fixed
        && site.frame.squaredChord(origin(site)) > Vec.square(RANGE_RADII * radius);
  }

  /// How far from its origin a site is held.
  double holdDistance() {
    return HOLD_RADII * radius;
  }

  /// The earlier site that is nearest to this one. There must be one.
  Frame origin(Site site) {
    Frame origin = site.origin;
    if (origin == null || site.frame.squaredChord(origin) > Vec.square(RANGE_RADII * radius)) {
      origin = earlier.get(tree.nearest(site.frame.vector(), 0));
      site.origin = origin;
    }
    return origin;
  }

  /// The nearest position at which a site that has moved would not count as moved.
  Frame returned(Site site) {
    Frame origin = origin(site);
    double east = origin.east(site.frame.x, site.frame.y);
    double north = origin.north(site.frame.x, site.frame.y, site.frame.z);
    double share =
        holdDistance() / Math.max(holdDistance(), Math.sqrt(east * east + north * north));
    return origin.moved(share * east, share * north);
  }
}
