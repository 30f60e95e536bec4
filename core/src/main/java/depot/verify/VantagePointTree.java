package depot.verify;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/// Yianilos's vantage-point tree, which prunes by the triangle inequality alone.
///
/// The node over slots `[from, to)` has its vantage point in the first. The nearer half of the rest
/// follows, and then the farther half.
final class VantagePointTree {
  private static final int LEAF_SIZE = 6;

  private final int[] pointAtSlot;
  private final double[] vectorAtSlot;
  private final double[] median;
  private final double tieTolerance;

  /// @param tieTolerance chords that differ by no more than this, and rounding, are equal
  VantagePointTree(double[] vectors, double tieTolerance) {
    this.tieTolerance = tieTolerance;
    Integer[] order =
        IntStream.range(0, vectors.length / ReferenceGeometry.STRIDE)
            .boxed()
            .toArray(Integer[]::new);
    median = new double[order.length];
    build(vectors, order, 0, order.length, new double[order.length]);
    pointAtSlot = Arrays.stream(order).mapToInt(point -> point).toArray();
    vectorAtSlot = new double[vectors.length];
    Arrays.setAll(
        vectorAtSlot,
        i ->
            vectors[
                pointAtSlot[i / ReferenceGeometry.STRIDE] * ReferenceGeometry.STRIDE
                    + i % ReferenceGeometry.STRIDE]);
  }

  /// Sorting leaves the farthest point of each half last, and an outermost point makes a good
  /// vantage point.
  private void build(double[] vectors, Integer[] order, int from, int to, double[] chords) {
    if (to - from <= LEAF_SIZE) {
      return;
    }
    Integer vantage = order[to - 1];
    order[to - 1] = order[from];
    order[from] = vantage;
    for (int slot = from + 1; slot < to; slot++) {
      chords[order[slot]] =
          Math.sqrt(ReferenceGeometry.squaredChord(vectors, vantage, vectors, order[slot]));
    }
    Arrays.sort(order, from + 1, to, Comparator.comparingDouble(point -> chords[point]));
    int middle = middle(from, to);
    median[from] = (chords[order[middle - 1]] + chords[order[middle]]) / 2;
    build(vectors, order, from + 1, middle, chords);
    build(vectors, order, middle, to, chords);
  }

  private static int middle(int from, int to) {
    return (from + 1 + to) >>> 1;
  }

  /// Finds the nearest points to the vectors of one array. For one thread.
  final class Search {
    private final double[] queries;
    private int query;
    private int excluded;
    private double searchRadius;
    private boolean shrinks;
    private int[] points = new int[8];
    private double[] chords = new double[8];
    private int found;

    Search(double[] queries) {
      this.queries = queries;
    }

    /// The nearest point and all that tie with it, in no particular order.
    ///
    /// @param excluded a point to skip, or -1
    int[] nearest(int query, int excluded) {
      this.query = query;
      this.excluded = excluded;
      searchRadius = Double.POSITIVE_INFINITY;
      shrinks = true;
      found = 0;
      visit(0, pointAtSlot.length);
      int kept = 0;
      for (int i = 0; i < found; i++) {
        if (chords[i] <= searchRadius) {
          points[kept++] = points[i];
        }
      }
      return Arrays.copyOf(points, kept);
    }

    /// Every point whose chord is at most `limit`, and perhaps some that rounding brings within it.
    int[] within(int query, double limit) {
      this.query = query;
      excluded = -1;
      searchRadius = limit * (1 + ReferenceGeometry.RELATIVE_ERROR) + tieTolerance;
      shrinks = false;
      found = 0;
      visit(0, pointAtSlot.length);
      return Arrays.copyOf(points, found);
    }

    private void visit(int from, int to) {
      if (to - from <= LEAF_SIZE) {
        for (int slot = from; slot < to; slot++) {
          consider(slot);
        }
        return;
      }
      double chord = consider(from);
      int middle = middle(from, to);
      boolean inside = chord < median[from];
      visit(inside ? from + 1 : middle, inside ? middle : to);
      if (Math.abs(chord - median[from])
          <= searchRadius + ReferenceGeometry.RELATIVE_ERROR * chord) {
        visit(inside ? middle : from + 1, inside ? to : middle);
      }
    }

    private double consider(int slot) {
      double chord = Math.sqrt(ReferenceGeometry.squaredChord(queries, query, vectorAtSlot, slot));
      if (chord <= searchRadius && pointAtSlot[slot] != excluded) {
        if (found == points.length) {
          points = Arrays.copyOf(points, 2 * found);
          chords = Arrays.copyOf(chords, 2 * found);
        }
        points[found] = pointAtSlot[slot];
        chords[found++] = chord;
        searchRadius =
            shrinks
                ? Math.min(
                    searchRadius, chord * (1 + ReferenceGeometry.RELATIVE_ERROR) + tieTolerance)
                : searchRadius;
      }
      return chord;
    }
  }
}
