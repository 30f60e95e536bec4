package depot.bound.raster;

import depot.geometry.Space;
import depot.geometry.Sphere;

/// Coordinates around one tile, in units of its side, with the tile's middle at the origin.
///
/// On the sphere this is the stereographic projection. It maps circles to circles and shortens no
/// distance, and the chord between a and b is |a − b| / √(stretch(a) · stretch(b)). On the plane it
/// is a translation. Positions are *vectors* of three components, of which the plane uses two.
final class Chart {
  final double[] origin = new double[3];

  /// 1/4E² in the chart's units, where E is the Earth's radius. It is 0 on the plane.
  final double curvature;

  private final double side;
  private final double[] east = {1, 0, 0};
  private final double[] north = {0, 1, 0};
  private final double[] up = {0, 0, 0};

  Chart(Space space, double[] middle, double side) {
    this.side = side;
    space.embed(middle, 0, origin, 0);
    boolean geo = space == Space.GEO;
    curvature = geo ? side * side / (4 * Sphere.RADIUS_METRES * Sphere.RADIUS_METRES) : 0;
    if (geo) {
      east[0] = -Sphere.sin(middle[1]);
      east[1] = Sphere.cos(middle[1]);
      north[0] = -Sphere.sin(middle[0]) * east[1];
      north[1] = Sphere.sin(middle[0]) * east[0];
      north[2] = Sphere.cos(middle[0]);
      for (int axis = 0; axis < up.length; axis++) {
        up[axis] = origin[axis] / Sphere.RADIUS_METRES;
      }
    }
  }

  double stretch(double x, double y) {
    return 1 + curvature * (x * x + y * y);
  }

  /// Writes the two coordinates of a vector.
  void project(double x, double y, double z, double[] into) {
    double dx = x - origin[0];
    double dy = y - origin[1];
    double dz = z - origin[2];
    double height = dx * up[0] + dy * up[1] + dz * up[2];
    double scale = 1 / (side * (1 + height * (0.5 / Sphere.RADIUS_METRES)));
    into[0] = scale * (dx * east[0] + dy * east[1]);
    into[1] = scale * (dx * north[0] + dy * north[1] + dz * north[2]);
  }

  /// Writes the vector of a point of the chart.
  void locate(double x, double y, double[] into) {
    double shrink = 1 / stretch(x, y);
    double height = 2 * Sphere.RADIUS_METRES * (shrink - 1);
    for (int axis = 0; axis < into.length; axis++) {
      into[axis] =
          origin[axis] + side * shrink * (x * east[axis] + y * north[axis]) + height * up[axis];
    }
  }
}
