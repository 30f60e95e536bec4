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
/// node can afford to build it for every query. A point that is outside a node's bounds needs none
/// of its edges, since they cross a ray as often, but for an even number, as a straight line
/// between their ends does.
final class PolygonEdgeIndex {
  /// How many tests in doubles take as long as one in exact arithmetic.
  private static final int EXACT_TEST_COST = 100;

  /// Fewer edges are as quick to test one by one.
  private static final int MIN_EDGES_IN_STRIP = 16;

  /// For each edge, x and y of one end and then of the other.
  private final double[] ends;

  private final int[] polygonOfEdge;

  /// For each edge, the first edge of its ring.
  private final int[] ringOfEdge;

  /// A binary heap's layout, with edge e at node `leaves + e`: least x and y, then greatest.
  private final double[] boxes;

  /// For each node of many edges, a strip that holds its edges and runs along the longest: the x
  /// and y of its direction, and the least and the greatest [#across]. Slanting edges have large
  /// boxes.
  private final double[] strips;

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
    ringOfEdge = new int[edges];
    int edge = 0;
    for (int polygon = 0; polygon < polygons.size(); polygon++) {
      for (Points ring : polygons.get(polygon).rings()) {
        Arrays.fill(ringOfEdge, edge, edge + ring.size() - 1, edge);
        for (int vertex = 0; vertex + 1 < ring.size(); vertex++) {
          System.arraycopy(ring.coordinates(), ring.offset(vertex), ends, 4 * edge, 4);
          polygonOfEdge[edge++] = polygon;
        }
      }
    }
    leaves = Integer.highestOneBit(Math.max(1, 2 * edges - 1));
    boxes = new double[8 * leaves];
    buildBoxes();
    strips = new double[8 * leaves / MIN_EDGES_IN_STRIP];
    for (int node = 1; hasStrip(node); node++) {
      buildStrip(node);
    }
  }

  /// Whether any polygon holds the point: a ray from it crosses that one's edges an odd number of
  /// times, or it is on an edge.
  boolean contains(double x, double y) {
    var ray = new Ray(x, y);
    return ray.findsInside(1) || ray.odd;
  }

  /// How many boxes [#contains] looks at for a point.
  int stepsAt(double x, double y) {
    var ray = new Ray(x, y);
    var _ = ray.findsInside(1);
    return ray.steps;
  }

  int edges() {
    return polygonOfEdge.length;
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
      int corners =
          sideOfStrip(node, left, bottom)
              + sideOfStrip(node, right, bottom)
              + sideOfStrip(node, left, top)
              + sideOfStrip(node, right, top);
      return Math.abs(corners) < 4
          && (meets(2 * node, left, bottom, right, top)
              || meets(2 * node + 1, left, bottom, right, top));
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
    return side(4 * edge, 4 * edge + 2, x, y);
  }

  /// The same for the line between two offsets in [#ends].
  private int side(int from, int to, double x, double y) {
    double first = (ends[to] - ends[from]) * (y - ends[from + 1]);
    double second = (ends[to + 1] - ends[from + 1]) * (x - ends[from]);
    if (Math.abs(first - second) > 1e-15 * (Math.abs(first) + Math.abs(second))) {
      onEdgeTests.accept(1);
      return first > second ? 1 : -1;
    }
    onEdgeTests.accept(EXACT_TEST_COST);
    BigInteger[] exact = inCommonUnit(ends[from], ends[from + 1], ends[to], ends[to + 1], x, y);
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

  private boolean hasStrip(int node) {
    return node < 2 * leaves / MIN_EDGES_IN_STRIP;
  }

  private void buildStrip(int node) {
    int from = 4 * firstEdge(node);
    int to = 4 * (lastEdge(node) + 1);
    int strip = 4 * node;
    for (int at = from; at < to; at += 4) {
      double x = ends[at + 2] - ends[at];
      double y = ends[at + 3] - ends[at + 1];
      if (Math.abs(x) + Math.abs(y) > Math.abs(strips[strip]) + Math.abs(strips[strip + 1])) {
        strips[strip] = x;
        strips[strip + 1] = y;
      }
    }
    double least = Double.POSITIVE_INFINITY;
    double greatest = Double.NEGATIVE_INFINITY;
    for (int at = from; at < to; at += 2) {
      least = Math.min(least, across(node, ends[at], ends[at + 1], -1));
      greatest = Math.max(greatest, across(node, ends[at], ends[at + 1], 1));
    }
    strips[strip + 2] = least;
    strips[strip + 3] = greatest;
  }

  /// 1 or -1 if a point is surely on that side of a node's strip, and otherwise 0.
  private int sideOfStrip(int node, double x, double y) {
    if (!hasStrip(node)) {
      return 0;
    }
    if (across(node, x, y, -1) > strips[4 * node + 3]) {
      return 1;
    }
    return across(node, x, y, 1) < strips[4 * node + 2] ? -1 : 0;
  }

  /// A point's cross product with a strip's direction: no less than the exact one if `rounding` is
  /// 1, and no more if it is -1. Its error is below 3e-16 of its terms, unless they underflow.
  private double across(int node, double x, double y, int rounding) {
    double first = strips[4 * node] * y;
    double second = strips[4 * node + 1] * x;
    double error = 1e-15 * (Math.abs(first) + Math.abs(second)) + Double.MIN_NORMAL;
    return first - second + rounding * error;
  }

  private int firstEdge(int node) {
    return (node << height(node)) - leaves;
  }

  private int lastEdge(int node) {
    return Math.min(firstEdge(node) + (1 << height(node)), polygonOfEdge.length) - 1;
  }

  private int height(int node) {
    return Integer.numberOfLeadingZeros(node) - Integer.numberOfLeadingZeros(leaves);
  }

  /// Runs towards greater x, and is shown the edges in order, so one polygon after another.
  private final class Ray {
    private final double x;
    private final double y;
    private int polygon;
    private boolean odd;
    private int steps;

    Ray(double x, double y) {
      this.x = x;
      this.y = y;
    }

    /// Whether the point is now known to be inside.
    boolean findsInside(int node) {
      steps++;
      int at = 4 * node;
      if (boxes[at + 1] > y || boxes[at + 2] < x || boxes[at + 3] < y) {
        return false;
      }
      if (node < leaves) {
        if (boxes[at] > x || sideOfStrip(node, x, y) != 0) {
          return findsInsideFromOutside(firstEdge(node), lastEdge(node));
        }
        if (hasStrip(node) && ringOfEdge[firstEdge(node)] == ringOfEdge[lastEdge(node)]) {
          // A ring that winds around the point has many strips that are tested in vain.
          onEdgeTests.accept(1);
        }
        return findsInside(2 * node) || findsInside(2 * node + 1);
      }
      int edge = node - leaves;
      int side = side(edge, x, y);
      return (side == 0 && boxes[at] <= x) || passes(edge, 4 * edge, 4 * edge + 2, side);
    }

    /// Takes some edges whose convex hull does not hold the point. Whole rings among them change
    /// nothing, and what there is of the first and the last ring counts as one edge each.
    private boolean findsInsideFromOutside(int first, int last) {
      if (ringOfEdge[first] == ringOfEdge[last]) {
        return passes(first, 4 * first, 4 * last + 2);
      }
      return passes(first, 4 * first, 4 * ringOfEdge[first])
          || passes(last, 4 * ringOfEdge[last], 4 * last + 2);
    }

    private boolean passes(int edge, int from, int to) {
      if (ends[from + 1] > y != ends[to + 1] > y) {
        return passes(edge, from, to, side(from, to, x, y));
      }
      onEdgeTests.accept(1);
      return passes(edge, from, to, 0);
    }

    /// Counts a line of an edge's polygon, between two offsets in [#ends]. Returns true instead if
    /// that shows an earlier polygon to be over, with the point inside it.
    private boolean passes(int edge, int from, int to, int side) {
      if (odd && polygonOfEdge[edge] != polygon) {
        return true;
      }
      polygon = polygonOfEdge[edge];
      boolean rises = ends[to + 1] > y;
      odd ^= rises != ends[from + 1] > y && rises == side > 0;
      return false;
    }
  }
}
