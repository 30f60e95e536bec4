package depot.verify;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/// Yianilos's vantage-point tree, which prunes by the triangle inequality alone.
///
/// The node over slots `[from, to)` has its vantage in the first. The nearer half of the rest
/// follows, and then the farther half.
final class VantagePointTree {
  private static final int LEAF_SIZE = 6;

  private final int[] pointAtSlot;
  private final double[] vectorAtSlot;
  private final double[] median;
  private final double tie;

  /// @param tie chords that differ by no more than this, and rounding, are equal
  VantagePointTree(double[] vectors, double tie) {
    this.tie = tie;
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

  /// Sorting leaves the farthest point of each half last, and a point on the rim makes a good
  /// vantage.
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
    private double reach;
    private boolean shrinks;
    private int[] points = new int[8];
    private double[] chords = new double[8];
    private int found;

    Search(double[] queries) {
      this.queries = queries;
    }

    /// The nearest point and all that tie with it, in no particular order.
    ///
    /// @param excluded a point to pass over, or -1
    int[] nearest(int query, int excluded) {
      this.query = query;
      this.excluded = excluded;
      reach = Double.POSITIVE_INFINITY;
      shrinks = true;
      found = 0;
      visit(0, pointAtSlot.length);
      int kept = 0;
      for (int i = 0; i < found; i++) {
        if (chords[i] <= reach) {
          points[kept++] = points[i];
        }
      }
      return Arrays.copyOf(points, kept);
    }

    /// Every point whose chord is at most `limit`, and perhaps some that rounding brings within it.
    int[] within(int query, double limit) {
      this.query = query;
      excluded = -1;
      reach = limit * (1 + ReferenceGeometry.ROUNDING) + tie;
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
      if (Math.abs(chord - median[from]) <= reach + ReferenceGeometry.ROUNDING * chord) {
        visit(inside ? middle : from + 1, inside ? to : middle);
      }
    }

    private double consider(int slot) {
      double chord = Math.sqrt(ReferenceGeometry.squaredChord(queries, query, vectorAtSlot, slot));
      if (chord <= reach && pointAtSlot[slot] != excluded) {
        if (found == points.length) {
          points = Arrays.copyOf(points, 2 * found);
          chords = Arrays.copyOf(chords, 2 * found);
        }
        points[found] = pointAtSlot[slot];
        chords[found++] = chord;
        reach = shrinks ? Math.min(reach, chord * (1 + ReferenceGeometry.ROUNDING) + tie) : reach;
      }
      return chord;
    }
  }
}
