package depot.verify;

import static depot.verify.ReferenceGeometry.STRIDE;

import depot.geometry.Points;

/// The rows `[from, to)` of some [OrderedDrops], and what bounds them: a node of a bounding volume
/// hierarchy. The bounds are measured from the rows, so their order affects speed alone.
final class Block {
  private static final int MAX_LEAF_ROWS = 48;

  /// Far above the rounding error of a chord.
  private static final double RADIUS_FACTOR = 1 + 1e-9;

  /// The least and the greatest values: of each component, and then of the first two coordinates.
  private static final int BOUNDS = STRIDE + 2;

  final int from;
  final int to;

  /// A ball that holds the rows' vectors.
  final double[] centre = new double[STRIDE];

  final double radius;

  private final double[] lows = new double[BOUNDS];
  private final double[] highs = new double[BOUNDS];
  private final Block[] halves;

  /// @param keys those of a [MortonOrder]
  Block(Points places, double[] vectors, int[] keys, int from, int to) {
    this.from = from;
    this.to = to;
    if (to - from <= MAX_LEAF_ROWS) {
      halves = new Block[0];
      for (int component = 0; component < STRIDE; component++) {
        measure(component, vectors, component, STRIDE);
      }
      measure(STRIDE, places.coordinates(), 0, places.space().axes());
      measure(STRIDE + 1, places.coordinates(), 1, places.space().axes());
    } else {
      int middle = MortonOrder.middle(keys, from, to);
      halves =
          new Block[] {
            new Block(places, vectors, keys, from, middle),
            new Block(places, vectors, keys, middle, to)
          };
      for (int bound = 0; bound < BOUNDS; bound++) {
        lows[bound] = Math.min(halves[0].lows[bound], halves[1].lows[bound]);
        highs[bound] = Math.max(halves[0].highs[bound], halves[1].highs[bound]);
      }
    }
    double square = 0;
    for (int component = 0; component < STRIDE; component++) {
      double middle = (lows[component] + highs[component]) / 2;
      double half = Math.max(highs[component] - middle, middle - lows[component]);
      centre[component] = middle;
      square += half * half;
    }
    // The square of a shorter length may have underflowed.
    radius = Math.sqrt(square) * RADIUS_FACTOR + ReferenceGeometry.MIN_LENGTH;
  }

  int size() {
    return to - from;
  }

  boolean isLeaf() {
    return halves.length == 0;
  }

  /// None for a leaf. The array must not be changed.
  Block[] halves() {
    return halves;
  }

  /// The least of the rows' first or second coordinates.
  double low(int axis) {
    return lows[STRIDE + axis];
  }

  double high(int axis) {
    return highs[STRIDE + axis];
  }

  private void measure(int bound, double[] values, int offset, int stride) {
    double low = Double.POSITIVE_INFINITY;
    double high = Double.NEGATIVE_INFINITY;
    for (int at = from * stride + offset; at < to * stride; at += stride) {
      low = Math.min(low, values[at]);
      high = Math.max(high, values[at]);
    }
    lows[bound] = low;
    highs[bound] = high;
  }
}
