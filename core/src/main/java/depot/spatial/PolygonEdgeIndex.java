package depot.spatial;

import depot.geometry.Points;
import depot.geometry.Polygon;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;

/// The edges of some polygons, which may overlap, under a tree of boxes. Every test is exact.
///
/// Edges that follow each other in a ring lie near each other, so the tree needs no sorting, and a
/// node can afford to build it for every query.
final class PolygonEdgeIndex {
  /// How many tests in doubles take as long as one in exact arithmetic.
  private static final int EXACT_TEST_COST = 100;

  /// For each edge, x and y of one end and then of the other.
  private final double[] ends;

  private final int[] polygonOfEdge;

  /// A binary heap's layout, with edge e at node `leaves + e`: least x and y, then greatest.
  private final double[] boxes;

  private final int leaves;
  private final IntConsumer onEdgeTests;

  PolygonEdgeIndex(List<Polygon> polygons) {
    this(polygons, _ -> {});
  }

  PolygonEdgeIndex(List<Polygon> polygons, IntConsumer onEdgeTests) {
    this.onEdgeTests = onEdgeTests;
    int edges = polygons.stream().mapToInt(one -> one.vertices() - one.rings().size()).sum();
    ends = new double[4 * edges];
    polygonOfEdge = new int[edges];
    int edge = 0;
    for (int polygon = 0; polygon < polygons.size(); polygon++) {
      for (Points ring : polygons.get(polygon).rings()) {
        for (int vertex = 0; vertex + 1 < ring.size(); vertex++) {
          System.arraycopy(ring.coordinates(), ring.offset(vertex), ends, 4 * edge, 4);
          polygonOfEdge[edge++] = polygon;
        }
      }
    }
    leaves = Integer.highestOneBit(Math.max(1, 2 * edges - 1));
    boxes = new double[8 * leaves];
    buildBoxes();
  }

  /// Whether any polygon holds the point: a ray from it crosses that one's edges an odd number of
  /// times, or it is on an edge.
  boolean contains(double x, double y) {
    var ray = new Ray(x, y);
    return ray.findsInside(1) || ray.odd;
  }

  /// Whether any edge meets a closed box. If none does, all of the box is inside or all outside.
  boolean meets(double left, double bottom, double right, double top) {
    return meets(1, left, bottom, right, top);
  }

  private boolean meets(int node, double left, double bottom, double right, double top) {
    int at = 4 * node;
    if (boxes[at] > right
        || boxes[at + 1] > top
        || boxes[at + 2] < left
        || boxes[at + 3] < bottom) {
      return false;
    }
    if (node < leaves) {
      return meets(2 * node, left, bottom, right, top)
          || meets(2 * node + 1, left, bottom, right, top);
    }
    int edge = node - leaves;
    int lower = side(edge, left, bottom) + side(edge, right, bottom);
    return Math.abs(lower + side(edge, left, top) + side(edge, right, top)) < 4;
  }

  /// Gives the edges after this one whose boxes meet its box. Edges are numbered ring by ring.
  void forLaterEdgesNear(int edge, IntConsumer action) {
    forLaterEdgesNear(1, edge, action);
  }

  private void forLaterEdgesNear(int node, int edge, IntConsumer action) {
    int at = 4 * node;
    int own = 4 * (leaves + edge);
    if (boxes[at] > boxes[own + 2]
        || boxes[at + 1] > boxes[own + 3]
        || boxes[at + 2] < boxes[own]
        || boxes[at + 3] < boxes[own + 1]) {
      return;
    }
    if (node < leaves) {
      forLaterEdgesNear(2 * node, edge, action);
      forLaterEdgesNear(2 * node + 1, edge, action);
    } else if (node - leaves > edge) {
      action.accept(node - leaves);
    }
  }

  /// The x and y at which an edge begins, for `end` 0, or ends, for 1.
  List<Double> end(int edge, int end) {
    return List.of(ends[4 * edge + 2 * end] + 0.0, ends[4 * edge + 2 * end + 1] + 0.0);
  }

  /// Whether a point is in an edge's box.
  boolean isInBox(int edge, double x, double y) {
    int at = 4 * (leaves + edge);
    return boxes[at] <= x && x <= boxes[at + 2] && boxes[at + 1] <= y && y <= boxes[at + 3];
  }

  /// 1 if the point is left of the edge, -1 if right, 0 if in line. Doubles decide unless the
  /// determinant is within Shewchuk's bound on its error, 3.4e-16 of its terms.
  int side(int edge, double x, double y) {
    int at = 4 * edge;
    double first = (ends[at + 2] - ends[at]) * (y - ends[at + 1]);
    double second = (ends[at + 3] - ends[at + 1]) * (x - ends[at]);
    if (Math.abs(first - second) > 1e-15 * (Math.abs(first) + Math.abs(second))) {
      onEdgeTests.accept(1);
      return first > second ? 1 : -1;
    }
    onEdgeTests.accept(EXACT_TEST_COST);
    BigInteger[] exact = inCommonUnit(ends[at], ends[at + 1], ends[at + 2], ends[at + 3], x, y);
    return exact[2]
        .subtract(exact[0])
        .multiply(exact[5].subtract(exact[1]))
        .compareTo(exact[3].subtract(exact[1]).multiply(exact[4].subtract(exact[0])));
  }

  /// Numbers as whole multiples of one power of two. In decimal, small ones have hundreds of
  /// digits.
  private static BigInteger[] inCommonUnit(double... values) {
    int least = Double.MAX_EXPONENT;
    for (double value : values) {
      least = value == 0 ? least : Math.min(least, Math.getExponent(value));
    }
    var multiples = new BigInteger[values.length];
    for (int i = 0; i < values.length; i++) {
      int exponent = Math.getExponent(values[i]);
      long significand = (long) Math.scalb(values[i], Double.PRECISION - 1 - exponent);
      multiples[i] = BigInteger.valueOf(significand).shiftLeft(exponent - least);
    }
    return multiples;
  }

  private void buildBoxes() {
    Arrays.setAll(boxes, i -> i % 4 < 2 ? Double.POSITIVE_INFINITY : Double.NEGATIVE_INFINITY);
    for (int edge = 0; edge < polygonOfEdge.length; edge++) {
      widen(leaves + edge, ends, 4 * edge, 4 * edge);
      widen(leaves + edge, ends, 4 * edge + 2, 4 * edge + 2);
    }
    for (int node = 2 * leaves - 1; node > 1; node--) {
      widen(node / 2, boxes, 4 * node, 4 * node + 2);
    }
  }

  private void widen(int node, double[] corners, int low, int high) {
    for (int axis = 0; axis < 2; axis++) {
      int at = 4 * node + axis;
      boxes[at] = Math.min(boxes[at], corners[low + axis]);
      boxes[at + 2] = Math.max(boxes[at + 2], corners[high + axis]);
    }
  }

  /// Runs towards greater x, and is shown the edges in order, so one polygon after another.
  private final class Ray {
    private final double x;
    private final double y;
    private int polygon;
    private boolean odd;

    Ray(double x, double y) {
      this.x = x;
      this.y = y;
    }

    /// Whether the point is now known to be inside.
    boolean findsInside(int node) {
      int at = 4 * node;
      if (boxes[at + 1] > y || boxes[at + 2] < x || boxes[at + 3] < y) {
        return false;
      }
      if (node < leaves) {
        return findsInside(2 * node) || findsInside(2 * node + 1);
      }
      int edge = node - leaves;
      int side = side(edge, x, y);
      if ((side == 0 && boxes[at] <= x) || (odd && polygonOfEdge[edge] != polygon)) {
        return true;
      }
      polygon = polygonOfEdge[edge];
      boolean rises = ends[4 * edge + 3] > y;
      odd ^= rises != ends[4 * edge + 1] > y && rises == side > 0;
      return false;
    }
  }
}
