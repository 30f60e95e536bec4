package depot.solver.hull;

import org.jspecify.annotations.Nullable;

/// A site or a fixed depot, with what was last computed about its Voronoi cell.
final class Site {
  final boolean fixed;
  Frame frame;
  boolean present = true;

  /// The sites that may bound its cell, nearest first. The array is replaced, never changed.
  Site[] neighbours = {};

  @Nullable PackedRim nearby;

  /// The earlier site that [MovePrice#origin] last found for it.
  @Nullable Frame origin;

  /// Whether it paid the [MovePrice] when it was last evaluated.
  boolean moved;

  double energy;

  /// The distance of its farthest feature, or 0 if it has none.
  double farthest;

  /// Whether its cell is a nearly regular hexagon, on which nothing can improve.
  boolean regular;

  /// Its role in a [Patch]: whether it may move there, and whether the patch knows all of its cell.
  boolean movable;

  boolean evaluated;

  /// The numbers of the last trial that saved its state, and of the last sweep that queued it.
  int savedInTrial;

  int queuedInSweep;

  Site(Frame frame, boolean fixed) {
    this.frame = frame;
    this.fixed = fixed;
  }

  /// A copy with no role and no neighbours, for another patch.
  Site copy() {
    var copy = new Site(frame, fixed);
    copy.nearby = nearby;
    copy.origin = origin;
    return copy;
  }

  /// A list with all the rim points within `range` of the site.
  PackedRim nearby(RimPoints rim, double range) {
    if (nearby == null
        || nearby.list().source() != rim
        || Math.sqrt(frame.squaredChord(nearby.list().anchor())) + range > nearby.list().range()) {
      nearby = PackedRim.of(rim.near(frame, range));
    }
    return nearby;
  }
}
