package depot.audit;

import depot.geometry.Sphere;
import depot.index.SegmentNode;

/// The sphere's embedding to first order, about the middle of a node. It costs five products for a
/// place, and no sine.
final class TangentPlane {
  /// Outweighs all rounding, here and in the exact embedding.
  private static final double ROUNDING_METRES = 1e-3;

  private static final double RADIANS_PER_DEGREE = Math.toRadians(1);

  private final double[] middle;
  private final double[] centre;
  private final double[] north;
  private final double[] east;
  private final double error;

  TangentPlane(SegmentNode node, BoundingBall ball) {
    middle = ball.middle();
    centre = ball.centre();
    double height = RADIANS_PER_DEGREE * centre[2];
    north =
        new double[] {
          -height * Sphere.cos(middle[1]),
          -height * Sphere.sin(middle[1]),
          Sphere.METRES_PER_DEGREE * Sphere.cos(middle[0])
        };
    east = new double[] {-RADIANS_PER_DEGREE * centre[1], RADIANS_PER_DEGREE * centre[0]};
    // No second derivative of the embedding is longer than the radius, which bounds Taylor's
    // remainder.
    double reach =
        RADIANS_PER_DEGREE * (node.high(0) - node.low(0) + node.high(1) - node.low(1)) / 2;
    error = Sphere.RADIUS_METRES * reach * reach / 2 + ROUNDING_METRES;
  }

  /// For a place under the node, the result of [#embed] is within this length of its true vector.
  double error() {
    return error;
  }

  void embed(double[] places, int offset, double[] vector) {
    double latitude = places[offset] - middle[0];
    double longitude = places[offset + 1] - middle[1];
    vector[0] = centre[0] + latitude * north[0] + longitude * east[0];
    vector[1] = centre[1] + latitude * north[1] + longitude * east[1];
    vector[2] = centre[2] + latitude * north[2];
  }
}
