package depot.solver.hull;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.List;
import java.util.stream.IntStream;

/// The sphere or the plane in three dimensions, scaled so that a row of the grid is 1 high.
///
/// @param side of a cell, in the units of the coordinates
/// @param curvature one over the sphere's radius, or 0 for the plane
record Surface(Space space, double side, double curvature) {
  static Surface of(Space space, int exponent) {
    double side = Math.scalb(1.0, exponent);
    return new Surface(space, side, space == Space.GEO ? Math.toRadians(side) : 0);
  }

  /// The columns round the sphere; infinite in the plane.
  double columns() {
    return curvature > 0 ? 360 / side : Double.POSITIVE_INFINITY;
  }

  /// The vector of the point with these grid coordinates.
  double[] vectorAt(double column, double row) {
    if (curvature == 0) {
      return new double[] {column, row, 0};
    }
    double latitude = row * side;
    double longitude = column * side - 360 * Math.rint(column * side / 360);
    double fromAxis = Sphere.cos(latitude) / curvature;
    return new double[] {
      fromAxis * Sphere.cos(longitude),
      fromAxis * Sphere.sin(longitude),
      Sphere.sin(latitude) / curvature
    };
  }

  /// The frame at the point of the surface that is nearest to a vector.
  Frame frameAt(double[] vector) {
    if (curvature == 0) {
      return new Frame(this, vector[0], vector[1], 0, vector[0], vector[1]);
    }
    double[] on = Vec.scaled(Vec.unit(vector), 1 / curvature);
    double column = StrictMath.atan2(on[1], on[0]) / curvature;
    double row = StrictMath.atan2(on[2], Math.sqrt(on[0] * on[0] + on[1] * on[1])) / curvature;
    return new Frame(this, on[0], on[1], on[2], column, row);
  }

  List<Frame> framesOf(Points points) {
    return IntStream.range(0, points.size())
        .mapToObj(i -> vectorAt(points.coordinate(i, 1) / side, points.coordinate(i, 0) / side))
        .map(this::frameAt)
        .toList();
  }

  Points pointsOf(List<Frame> frames) {
    var vectors = new double[frames.size() * space.components()];
    int at = 0;
    for (Frame frame : frames) {
      if (curvature > 0) {
        Frame exact = frameAt(frame.vector());
        space.embed(new double[] {exact.row * side, exact.column * side}, 0, vectors, at);
      } else {
        vectors[at] = frame.y * side;
        vectors[at + 1] = frame.x * side;
      }
      at += space.components();
    }
    return new Vectors(space.components(), vectors).locate(space);
  }

  /// The length in a tangent plane of a true distance.
  double toLength(double distance) {
    return curvature > 0
        ? StrictMath.sin(distance / Sphere.RADIUS_METRES) / curvature
        : distance / side;
  }

  double toDistance(double length) {
    return curvature > 0
        ? StrictMath.asin(Math.min(1, length * curvature)) * Sphere.RADIUS_METRES
        : length * side;
  }

  static Vectors vectorsOf(List<Frame> frames) {
    var values = new double[3 * frames.size()];
    for (int i = 0; i < frames.size(); i++) {
      System.arraycopy(frames.get(i).vector(), 0, values, 3 * i, 3);
    }
    return new Vectors(3, values);
  }
}
