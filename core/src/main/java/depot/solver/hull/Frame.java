package depot.solver.hull;

import depot.spatial.Vec;

/// A point of a [Surface] with its tangent plane, whose axes point east and north. Immutable.
///
/// Other points are projected straight on to that plane. On the sphere their distance from the
/// origin is then the sine of the true one, which orders distances in the same way.
final class Frame {
  /// Within this share of the distance to the Earth's axis, the series for grid coordinates is good
  /// to about a thousandth of the distance.
  private static final double SERIES_RANGE = 0.04;

  final double x;
  final double y;
  final double z;

  /// Grid coordinates. On the sphere, the column may be a little beyond the date line.
  final double column;

  final double row;

  /// The width of a cell here: the cosine of the latitude, or 1 in the plane.
  final double cellWidth;

  private final Surface surface;
  private final double eastX;
  private final double eastY;
  private final double northX;
  private final double northY;
  private final double northZ;

  /// How fast cells narrow towards the north.
  private final double narrowing;

  Frame(Surface surface, double x, double y, double z, double column, double row) {
    this.surface = surface;
    this.x = x;
    this.y = y;
    this.z = z;
    this.column = column;
    this.row = row;
    double curvature = surface.curvature();
    double fromAxis = Math.sqrt(x * x + y * y);
    boolean turned = curvature > 0 && fromAxis > 0;
    double sine = curvature > 0 ? z * curvature : 1;
    eastX = turned ? -y / fromAxis : 1;
    eastY = turned ? x / fromAxis : 0;
    northX = -sine * eastY;
    northY = sine * eastX;
    northZ = fromAxis * curvature;
    cellWidth = curvature > 0 ? northZ : 1;
    narrowing = sine * curvature;
  }

  /// The first coordinate in the tangent plane of a point with these first two components.
  double east(double otherX, double otherY) {
    return (otherX - x) * eastX + (otherY - y) * eastY;
  }

  double north(double otherX, double otherY, double otherZ) {
    return (otherX - x) * northX + (otherY - y) * northY + (otherZ - z) * northZ;
  }

  /// Makes a view do the same as [#east] and [#north], for vectors from an anchor.
  void aim(PackedRim.View view, Frame anchor) {
    view.eastX = (float) eastX;
    view.eastY = (float) eastY;
    view.northX = (float) northX;
    view.northY = (float) northY;
    view.northZ = (float) northZ;
    view.anchorEast = (float) east(anchor.x, anchor.y);
    view.anchorNorth = (float) north(anchor.x, anchor.y, anchor.z);
  }

  double squaredChord(double otherX, double otherY, double otherZ) {
    return (otherX - x) * (otherX - x) + (otherY - y) * (otherY - y) + (otherZ - z) * (otherZ - z);
  }

  double squaredChord(Frame other) {
    return squaredChord(other.x, other.y, other.z);
  }

  double component(int axis) {
    return axis == 0 ? x : axis == 1 ? y : z;
  }

  double[] vector() {
    return new double[] {x, y, z};
  }

  /// The unit vector along a direction of the tangent plane.
  double[] direction(double east, double north) {
    return Vec.unit(
        new double[] {
          east * eastX + north * northX, east * eastY + north * northY, north * northZ
        });
  }

  /// Writes the vector of the surface's point that projects to a point of the tangent plane.
  void lift(double east, double north, double[] vector) {
    double curvature = surface.curvature();
    double height =
        Math.sqrt(Math.max(0, 1 - (east * east + north * north) * curvature * curvature));
    vector[0] = height * x + east * eastX + north * northX;
    vector[1] = height * y + east * eastY + north * northY;
    vector[2] = height * z + north * northZ;
  }

  /// Writes the column and the row of the same point. `grid` needs room for a vector.
  void toGrid(double east, double north, double[] grid) {
    if ((Math.abs(east) + Math.abs(north)) * surface.curvature() < SERIES_RANGE * cellWidth) {
      double columns = east / (cellWidth - narrowing * north);
      grid[0] = column + columns;
      grid[1] = row + north - 0.5 * narrowing * cellWidth * columns * columns;
    } else {
      lift(east, north, grid);
      Frame exact = surface.frameAt(grid);
      grid[0] = column + Math.IEEEremainder(exact.column - column, surface.columns());
      grid[1] = exact.row;
    }
  }

  /// The frame at a point of the tangent plane.
  Frame moved(double east, double north) {
    var values = new double[3];
    toGrid(east, north, values);
    double newColumn = values[0];
    double newRow = values[1];
    lift(east, north, values);
    return new Frame(surface, values[0], values[1], values[2], newColumn, newRow);
  }
}
