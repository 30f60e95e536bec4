package depot.verify.lemma;

import static depot.verify.lemma.CoveringLemma.TOLERANCE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Step 4 of the [CoveringLemma], by branch and bound: Z ≥ 0 for every triangle whose circumradius
/// ρ is at most 1 and whose corners are within the ring's radius.
///
/// Put the circumcentre at (r, 0), and the corners at angles on the circumcircle. The edge from
/// angle p to q has μ = (p + q)/2 and α = (q − p)/2, so t = r cos μ + ρ cos α, s = −r sin μ and l =
/// ρ sin α. Z is the sum of the three edges' *shares*, (g_p + g_q)(¼ − α/2π) − A(t, s, l).
///
/// Round r and ρ to the corners of a box, and the angles to a grid, at random and without bias.
/// First-order errors then average to zero, so Z is at least the least rounded Z, less second-order
/// allowances. Edges of triangles that still come out negative are tried again in a finer box and
/// on a finer grid.
///
/// An instance is one box of (r, ρ) with its grid of angles. The edge that runs anticlockwise from
/// the angle `from` over `span` steps has the number `from·(angles+1)+span`.
final class TriangleCharges {
  private static final double FIRST_WIDTH = 0.125;
  private static final int FIRST_ANGLES = 48;
  private static final int MAX_ANGLES = 3072;
  private static final int BOX_CORNERS = 4;

  /// Shares are rounded down to multiples of one over this, and added as integers.
  private static final double FIXED_POINT = 1 << 26;

  private static final double MAX_SHARE = 4;

  /// The share of an edge that need not be considered. No sum with it is negative.
  private static final int UNUSED = 1 << 29;

  private final KernelTable table;
  private final double minR;
  private final double minRho;
  private final double width;
  private final int angles;

  /// Of the multiples of half a step, over two turns.
  private final double[] cosines;

  private final double[] sines;

  private TriangleCharges(KernelTable table, double minR, double minRho, double width, int angles) {
    this.table = table;
    this.minR = minR;
    this.minRho = minRho;
    this.width = width;
    this.angles = angles;
    cosines = new double[4 * angles];
    sines = new double[4 * angles];
    Arrays.setAll(cosines, i -> Math.cos(i * Math.PI / angles));
    Arrays.setAll(sines, i -> Math.sin(i * Math.PI / angles));
  }

  static Optional<String> objection(KernelTable table, int threads) {
    int rows = (int) (1 / FIRST_WIDTH);
    int columns = (int) ((table.ringRadius + 1) / FIRST_WIDTH) + 1;
    int[] allEdges = IntStream.range(0, FIRST_ANGLES * (FIRST_ANGLES + 1)).toArray();
    try (var pool = new ForkJoinPool(threads)) {
      return pool.submit(() ->
              anyObjection(
                  IntStream.range(0, rows * columns)
                      .mapToObj(box ->
                          new TriangleCharges(
                              table,
                              Math.floorMod(box, columns) * FIRST_WIDTH,
                              Math.floorDiv(box, columns) * FIRST_WIDTH,
                              FIRST_WIDTH,
                              FIRST_ANGLES))
                      .toArray(TriangleCharges[]::new),
                  allEdges))
          .join();
    }
  }

  private static Optional<String> anyObjection(TriangleCharges[] boxes, int[] edges) {
    return Arrays.stream(boxes)
        .parallel()
        .map(box -> box.objection(edges))
        .filter(Optional::isPresent)
        .findAny()
        .flatMap(objection -> objection);
  }

  /// @param edges in rising order
  private Optional<String> objection(int[] edges) {
    int[][] shares = shares(edges);
    boolean inRange = Arrays.stream(shares).flatMapToInt(Arrays::stream).allMatch(this::isValid);
    int[] undecided = inRange ? edgesOfNegativeTriangles(edges, shares) : edges;
    if (undecided.length == 0) {
      return Optional.empty();
    }
    if (!inRange || angles >= MAX_ANGLES) {
      return Optional.of(
          "Z ≥ 0 is not proved near r = %s, ρ = %s (step 4)".formatted(minR, minRho));
    }
    var quarters = new TriangleCharges[BOX_CORNERS];
    Arrays.setAll(
        quarters,
        corner ->
            new TriangleCharges(
                table, (minR + r(corner)) / 2, (minRho + rho(corner)) / 2, width / 2, 2 * angles));
    return anyObjection(quarters, refine(undecided));
  }

  private boolean isValid(int share) {
    return share == UNUSED || (share > -MAX_SHARE * FIXED_POINT && share < MAX_SHARE * FIXED_POINT);
  }

  /// For each corner of the box and each edge, its share less all that the rounding can hide.
  private int[][] shares(int[] edges) {
    double step = 2 * Math.PI / angles;
    double maxRho = minRho + width;
    var beyondRing = new boolean[angles];
    var lowG = new double[BOX_CORNERS][angles];
    // The covariance between g at an edge's first corner and the rounding of that corner's angle.
    var covariance = new double[angles];
    for (int angle = 0; angle < angles; angle++) {
      double distance = distance(minR + width / 2, minRho + width / 2, angle);
      double spread = width + maxRho * step + TOLERANCE;
      beyondRing[angle] = distance - spread > table.ringRadius;
      double slope = table.vertexFunction.maxSlope(distance - spread, distance + spread);
      double curvature = table.vertexFunction.maxCurvature(distance - spread, distance + spread);
      double allowance =
          (2 * width * width * curvature + step * step * maxRho * (maxRho * curvature + slope)) / 8;
      for (int corner = 0; corner < BOX_CORNERS; corner++) {
        lowG[corner][angle] =
            table.vertexFunction.at(distance(r(corner), rho(corner), angle)) - allowance;
      }
      covariance[angle] = slope * maxRho * step * step / (16 * Math.PI);
    }
    var shares = new int[BOX_CORNERS][edges.length];
    for (int e = 0; e < edges.length; e++) {
      int from = from(edges[e]);
      int span = span(edges[e]);
      int to = (from + span) % angles;
      if (beyondRing[from] || beyondRing[to]) {
        for (int[] atCorner : shares) {
          atCorner[e] = UNUSED;
        }
        continue;
      }
      int mu = 2 * from + span;
      double allowance = edgeAllowance(mu, span) + covariance[from] + TOLERANCE;
      for (int corner = 0; corner < BOX_CORNERS; corner++) {
        double r = r(corner);
        double rho = rho(corner);
        double share =
            (lowG[corner][from] + lowG[corner][to]) * (0.25 - 0.5 * span / angles)
                - table.edgeFunction.at(
                    r * cosines[mu] + rho * cosines[span], -r * sines[mu], rho * sines[span])
                - allowance;
        shares[corner][e] =
            (int) Math.floor(Math.clamp(share, -MAX_SHARE, MAX_SHARE) * FIXED_POINT);
      }
    }
    return shares;
  }

  /// The second-order error of A under the rounding, for μ and α given in half steps.
  private double edgeAllowance(int mu, int alpha) {
    double step = 2 * Math.PI / angles;
    double maxR = minR + width;
    double maxRho = minRho + width;
    double r = minR + width / 2;
    double rho = minRho + width / 2;
    // Bounds on these for all angles within a step.
    double cosMu = Math.abs(cosines[mu]) + step;
    double sinMu = Math.abs(sines[mu]) + step;
    double cosAlpha = Math.abs(cosines[alpha]) + step;
    double sinAlpha = Math.abs(sines[alpha]) + step;
    EdgeSpline.Derivatives bounds =
        table.edgeFunction.derivativesNear(
            r * cosines[mu] + rho * cosines[alpha],
            width + step * (maxR * sinMu + maxRho * sinAlpha) + TOLERANCE,
            -r * sines[mu],
            width / 2 + step * maxR * cosMu + TOLERANCE,
            rho * sines[alpha],
            width / 2 + step * maxRho * cosAlpha + TOLERANCE);
    double byRadii =
        bounds.secondAlong(cosMu, sinMu, 0) + bounds.secondAlong(cosAlpha, 0, sinAlpha);
    double byAngles =
        bounds.secondAlong(
                maxR * sinMu + maxRho * sinAlpha / 2, maxR * cosMu, maxRho * cosAlpha / 2)
            + bounds.t() * (maxR * cosMu + maxRho * cosAlpha / 4)
            + bounds.s() * maxR * sinMu
            + bounds.l() * maxRho * sinAlpha / 4;
    return (width * width * byRadii + step * step * byAngles) / 8;
  }

  /// The edges that some third corner makes into a triangle with a negative sum of shares, at some
  /// corner of the box. The three spans of a triangle add up to a whole turn.
  private int[] edgesOfNegativeTriangles(int[] edges, int[][] shares) {
    var negative = new BitSet(edges.length);
    // Shares by first corner and span, and by last corner and the span's complement.
    var leaving = new ShareRows(angles);
    var arriving = new ShareRows(angles);
    for (int edge : edges) {
      leaving.include(from(edge), span(edge));
      arriving.include(to(edge), angles - span(edge));
    }
    leaving.allocate();
    arriving.allocate();
    for (int[] atCorner : shares) {
      for (int e = 0; e < edges.length; e++) {
        leaving.set(from(edges[e]), span(edges[e]), atCorner[e]);
        arriving.set(to(edges[e]), angles - span(edges[e]), atCorner[e]);
      }
      for (int e = negative.nextClearBit(0); e < edges.length; e = negative.nextClearBit(e + 1)) {
        int edge = edges[e];
        if (atCorner[e] != UNUSED
            && atCorner[e] + leaving.minSum(to(edge), arriving, from(edge), span(edge)) < 0) {
          negative.set(e);
        }
      }
    }
    return negative.stream().map(e -> edges[e]).toArray();
  }

  /// The edges of the grid of twice as many angles whose ends are within one step of these edges'.
  private int[] refine(int[] edges) {
    int finer = 2 * angles;
    var kept = new BitSet();
    for (int edge : edges) {
      for (int shift = -2; shift <= 2; shift++) {
        int row = Math.floorMod(2 * from(edge) + shift, finer) * (finer + 1);
        int span = 2 * span(edge) - shift;
        kept.set(row + Math.max(0, span - 2), row + Math.min(finer, span + 2) + 1);
      }
    }
    return kept.stream().toArray();
  }

  private int from(int edge) {
    return edge / (angles + 1);
  }

  private int span(int edge) {
    return edge % (angles + 1);
  }

  private int to(int edge) {
    return (from(edge) + span(edge)) % angles;
  }

  private double r(int corner) {
    return minR + (corner & 1) * width;
  }

  private double rho(int corner) {
    return minRho + (corner >> 1) * width;
  }

  private double distance(double r, double rho, int angle) {
    return Math.hypot(r + rho * cosines[2 * angle], rho * sines[2 * angle]);
  }

  /// A matrix of shares that stores, of each row, only the columns from its first to its last used.
  private static final class ShareRows {
    private final int[] first;
    private final int[] end;
    private final int[][] shares;

    ShareRows(int rows) {
      first = new int[rows];
      end = new int[rows];
      shares = new int[rows][];
      Arrays.fill(first, rows + 1);
    }

    void include(int row, int column) {
      first[row] = Math.min(first[row], column);
      end[row] = Math.max(end[row], column + 1);
    }

    void allocate() {
      for (int row = 0; row < shares.length; row++) {
        shares[row] = new int[Math.max(0, end[row] - first[row])];
        Arrays.fill(shares[row], UNUSED);
      }
    }

    void set(int row, int column, int share) {
      shares[row][column - first[row]] = share;
    }

    /// The least of `this[row][c] + other[otherRow][c + shift]` over the columns c.
    int minSum(int row, ShareRows other, int otherRow, int shift) {
      int from = Math.max(first[row], other.first[otherRow] - shift);
      int count = Math.min(end[row], other.end[otherRow] - shift) - from;
      int[] these = shares[row];
      int[] those = other.shares[otherRow];
      int thisOffset = from - first[row];
      int thatOffset = from + shift - other.first[otherRow];
      int min = UNUSED;
      for (int i = 0; i < count; i++) {
        min = Math.min(min, these[thisOffset + i] + those[thatOffset + i]);
      }
      return min;
    }
  }
}
