package depot.verify;

import depot.geometry.Points;
import depot.geometry.Polygon;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/// The verifier's own test for a point in some polygons, boundaries included: it counts the edges
/// of each polygon that pass above the point. Edges are indexed by the strips of x that they span.
final class ReferencePointInPolygon {
  private static final int MAX_STRIPS = 256;

  /// From left to right.
  private record Edge(int polygon, double leftX, double leftY, double rightX, double rightY) {
    /// Positive if the edge's line passes above the point, and zero if through it.
    int above(double x, double y) {
      double before = (leftY - y) * (rightX - x);
      double after = (rightY - y) * (x - leftX);
      if (Math.abs(before + after) > 1e-12 * (Math.abs(before) + Math.abs(after))) {
        return before + after > 0 ? 1 : -1;
      }
      return product(leftY, y, rightX, x).add(product(rightY, y, x, leftX)).signum();
    }

    boolean touches(double x, double y) {
      return y >= Math.min(leftY, rightY) && y <= Math.max(leftY, rightY) && above(x, y) == 0;
    }

    /// (a − b)(c − d), exactly.
    private static BigDecimal product(double a, double b, double c, double d) {
      return new BigDecimal(a)
          .add(new BigDecimal(-b))
          .multiply(new BigDecimal(c).add(new BigDecimal(-d)));
    }
  }

  /// Where each strip but the first begins.
  private final double[] borders;

  /// In order of polygon.
  private final List<List<Edge>> edgesByStrip;

  ReferencePointInPolygon(List<Polygon> polygons) {
    var edges = new ArrayList<Edge>();
    for (int polygon = 0; polygon < polygons.size(); polygon++) {
      for (Points ring : polygons.get(polygon).rings()) {
        for (int vertex = 1; vertex < ring.size(); vertex++) {
          boolean rightwards = ring.coordinate(vertex - 1, 0) <= ring.coordinate(vertex, 0);
          double[] left = ring.at(rightwards ? vertex - 1 : vertex);
          double[] right = ring.at(rightwards ? vertex : vertex - 1);
          edges.add(new Edge(polygon, left[0], left[1], right[0], right[1]));
        }
      }
    }
    double[] xs =
        edges.stream().mapToDouble(edge -> edge.leftX + 0.0).sorted().distinct().toArray();
    borders = new double[Math.min(MAX_STRIPS, xs.length)];
    Arrays.setAll(borders, border -> xs[border * xs.length / borders.length]);
    edgesByStrip = Stream.<List<Edge>>generate(ArrayList::new).limit(borders.length + 1L).toList();
    for (Edge edge : edges) {
      edgesByStrip.subList(strip(edge.leftX), strip(edge.rightX) + 1).forEach(one -> one.add(edge));
    }
  }

  boolean isEmpty() {
    return borders.length == 0;
  }

  boolean contains(double x, double y) {
    int enclosing = -1;
    for (Edge edge : edgesByStrip.get(strip(x))) {
      if (x < edge.leftX || x > edge.rightX) {
        continue;
      }
      if (edge.touches(x, y) || (enclosing >= 0 && enclosing != edge.polygon)) {
        return true;
      }
      if (x < edge.rightX && edge.above(x, y) > 0) {
        enclosing = enclosing < 0 ? edge.polygon : -1;
      }
    }
    return enclosing >= 0;
  }

  private int strip(double x) {
    int found = Arrays.binarySearch(borders, x + 0.0);
    return Math.abs(found + 1);
  }
}
