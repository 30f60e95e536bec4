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
    var middle = new double[space.axes()];
    double squares = 0;
    for (int axis = 0; axis < middle.length; axis++) {
      middle[axis] = (node.low(axis) + node.high(axis)) / 2;
      double half = Math.max(middle[axis] - node.low(axis), node.high(axis) - middle[axis]);
      double halfLength = half * maxLengthPerUnit(node, axis, space);
      squares += halfLength * halfLength;
    }
    var centre = new double[space.components()];
    space.embed(middle, 0, centre, 0);
    return new BoundingBall(
        middle, centre, Math.sqrt(squares) * (1 + 1e-12) + 4 * space.embeddingError());
  }

  /// The greatest length of one unit of an axis anywhere in the box.
  private static double maxLengthPerUnit(SegmentNode node, int axis, Space space) {
    if (space != Space.GEO) {
      return 1;
    }
    double nearestToEquator = Math.max(0, Math.max(node.low(0), -node.high(0)));
    return Sphere.METRES_PER_DEGREE * (axis == 0 ? 1 : Sphere.cos(nearestToEquator));
  }
}
