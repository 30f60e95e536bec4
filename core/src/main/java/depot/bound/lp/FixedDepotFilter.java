package depot.bound.lp;

import depot.bound.tiling.Tiling;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.KdTree;
import depot.spatial.Slack;
import depot.spatial.Vectors;

/// Selects the drops that no fixed depot serves, which alone may be rows of a certificate.
public final class FixedDepotFilter {
  private final Space space;
  private final Vectors depots;
  private final KdTree tree;

  public FixedDepotFilter(Points fixed) {
    this.space = fixed.space();
    this.depots = Vectors.of(fixed);
    this.tree = new KdTree(depots);
  }

  /// Whether there are no fixed depots.
  public boolean isEmpty() {
    return depots.size() == 0;
  }

  /// Whether every fixed depot is farther than the radius from a tiled vector, by a safe margin.
  public boolean admits(Tiling tiling, int slot, double radius) {
    if (isEmpty()) {
      return true;
    }
    double[] values = tiling.vectors().values();
    int offset = tiling.vectors().offset(slot);
    double chord = Slack.widen(space, space.toChord(radius * (1 + Slack.CHECKABLE)), 1);
    return depots.squaredChord(tree.nearest(values, offset), values, offset) > chord * chord;
  }
}
