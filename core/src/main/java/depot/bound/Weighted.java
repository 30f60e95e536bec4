package depot.bound;

import depot.geometry.Vectors;
import java.util.Arrays;

/// Tiled vectors with a weight for each slot: the rows of a certificate in the making, or the
/// centres of balls with their prices.
record Weighted(Tiling tiling, double[] weights) {
  /// Proofs use weights that are multiples of this, whose sums a double holds exactly.
  static final double GRAIN = 0x1p-24;

  private static final int TILE_SIZE = 40;
  private static final double WIDTH = 3;

  static Weighted of(Vectors vectors, double[] weights, double chord) {
    var tiling = new Tiling(vectors, WIDTH * chord, TILE_SIZE);
    return new Weighted(tiling, tiling.sorted(weights));
  }

  static double roundDown(double weight) {
    return Math.floor(weight / GRAIN) * GRAIN;
  }

  /// A multiple of the grain that is no more than the exact product, though `factor` was rounded.
  static double scaledDown(double weight, double factor) {
    return roundDown(weight * factor * (1 - 1e-12));
  }

  /// Takes over the weights that one thread has lowered, unless another has lowered them more.
  synchronized void lowerTo(Neighbours near) {
    for (int i = 0; i < near.size; i++) {
      weights[near.slots[i]] = Math.min(weights[near.slots[i]], near.weights[i]);
    }
  }

  int size() {
    return weights.length;
  }

  double[] values() {
    return tiling.vectors().values();
  }

  double total() {
    double total = 0;
    for (double weight : weights) {
      total += weight;
    }
    return total;
  }

  /// A copy with every weight rounded down to the grain, and to at most 1.
  Weighted rounded() {
    var rounded = new double[size()];
    Arrays.setAll(rounded, slot -> roundDown(Math.min(1, weights[slot])));
    return new Weighted(tiling, rounded);
  }

  /// The `kept` slots followed by the `fresh` vectors, tiled again.
  Weighted revised(int[] kept, Vectors fresh, double freshWeight, double chord) {
    int components = fresh.components();
    double[] old = values();
    var values = new double[(kept.length + fresh.size()) * components];
    var revised = new double[kept.length + fresh.size()];
    for (int i = 0; i < kept.length; i++) {
      revised[i] = weights[kept[i]];
      for (int axis = 0; axis < components; axis++) {
        values[i * components + axis] = old[kept[i] * components + axis];
      }
    }
    System.arraycopy(fresh.values(), 0, values, kept.length * components, fresh.values().length);
    Arrays.fill(revised, kept.length, revised.length, freshWeight);
    return of(new Vectors(components, values), revised, chord);
  }
}
