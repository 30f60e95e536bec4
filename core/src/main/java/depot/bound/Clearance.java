package depot.bound;

import depot.geometry.KdTree;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Vectors;

/// Tells the drops that no fixed depot serves, which alone may be rows of a certificate.
final class Clearance {
  private final Space space;
  private final Vectors depots;
  private final KdTree tree;

  Clearance(Points fixed) {
    this.space = fixed.space();
    this.depots = fixed.embed();
    this.tree = new KdTree(depots);
  }

  /// Whether there are no fixed depots.
  boolean isTotal() {
    return depots.size() == 0;
  }

  /// Whether every fixed depot is farther than the radius from a tiled vector, by a safe margin.
  boolean clears(Tiling tiling, int slot, double radius) {
    if (isTotal()) {
      return true;
    }
    double[] values = tiling.vectors().values();
    int offset = tiling.vectors().offset(slot);
    double chord = space.toChord(radius * (1 + 1e-6)) + 4 * space.embeddingError();
    return depots.squaredChord(tree.nearest(values, offset), values, offset) > chord * chord;
  }
}
