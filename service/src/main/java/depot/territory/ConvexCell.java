package depot.territory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;

/// A convex polygon of a plane or of the sphere, which remembers what made each of its edges.
record ConvexCell(List<Corner> corners) {
  /// For an edge that no generator made.
  static final int NO_NEIGHBOUR = -1;

  /// @param neighbour beyond the edge from this corner to the next
  @SuppressWarnings("ArrayRecordComponent")
  record Corner(double[] at, int neighbour) {}

  static ConvexCell of(double[]... corners) {
    return new ConvexCell(Arrays.stream(corners).map(at -> new Corner(at, NO_NEIGHBOUR)).toList());
  }

  boolean isEmpty() {
    return corners.size() < 3;
  }

  double[] at(int corner) {
    return corners.get(corner % corners.size()).at();
  }

  /// The part where a linear function is at most 0, by the algorithm of Sutherland and Hodgman.
  ///
  /// @param onSurface takes a point of a chord to the surface
  ConvexCell clipped(
      ToDoubleFunction<double[]> excess, int neighbour, UnaryOperator<double[]> onSurface) {
    var kept = new ArrayList<Corner>(corners.size() + 1);
    for (int index = 0; index < corners.size(); index++) {
      Corner corner = corners.get(index);
      double here = excess.applyAsDouble(corner.at());
      double next = excess.applyAsDouble(at(index + 1));
      if (here <= 0) {
        kept.add(corner);
      }
      if ((here <= 0) != (next <= 0)) {
        double[] crossing = between(corner.at(), at(index + 1), here / (here - next));
        kept.add(new Corner(onSurface.apply(crossing), here <= 0 ? neighbour : corner.neighbour()));
      }
    }
    return new ConvexCell(kept);
  }

  /// Of a cell in a plane, the part to the left of a line.
  ConvexCell leftOf(double[] from, double[] to) {
    return clipped(point -> -turn(from, to, point), NO_NEIGHBOUR, UnaryOperator.identity());
  }

  /// Positive if a point is to the left of a line.
  static double turn(double[] from, double[] to, double[] point) {
    return (to[0] - from[0]) * (point[1] - from[1]) - (to[1] - from[1]) * (point[0] - from[0]);
  }

  static double[] between(double[] from, double[] to, double share) {
    var point = new double[from.length];
    for (int axis = 0; axis < point.length; axis++) {
      point[axis] = from[axis] + share * (to[axis] - from[axis]);
    }
    return point;
  }

  static double distance(double[] one, double[] other) {
    double sum = 0;
    for (int axis = 0; axis < one.length; axis++) {
      sum += (one[axis] - other[axis]) * (one[axis] - other[axis]);
    }
    return Math.sqrt(sum);
  }
}
