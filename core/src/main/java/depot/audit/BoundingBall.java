package depot.audit;

import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.index.SegmentNode;

/// A ball that holds the vector of every place under a node, however they were rounded.
///
/// @param middle the coordinates of the centre
/// @param centre its vector
record BoundingBall(double[] middle, double[] centre, double chord) {
  static BoundingBall around(SegmentNode node, Space space) {
    return around(node.box(), space);
  }

  /// @param box the least coordinate on each axis, then the greatest
  static BoundingBall around(double[] box, Space space) {
    var middle = new double[space.axes()];
    double squares = 0;
    for (int axis = 0; axis < middle.length; axis++) {
      double high = box[middle.length + axis];
      middle[axis] = (box[axis] + high) / 2;
      double half = Math.max(middle[axis] - box[axis], high - middle[axis]);
      double halfLength = half * maxLengthPerUnit(box, axis, space);
      squares += halfLength * halfLength;
    }
    var centre = new double[space.components()];
    space.embed(middle, 0, centre, 0);
    return new BoundingBall(
        middle, centre, Math.sqrt(squares) * (1 + 1e-12) + 4 * space.embeddingError());
  }

  /// The greatest length of one unit of an axis anywhere in the box.
  private static double maxLengthPerUnit(double[] box, int axis, Space space) {
    if (space != Space.GEO) {
      return 1;
    }
    double nearestToEquator = Math.max(0, Math.max(box[0], -box[space.axes()]));
    return Sphere.METRES_PER_DEGREE * (axis == 0 ? 1 : Sphere.cos(nearestToEquator));
  }
}
