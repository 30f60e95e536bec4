package depot.bound.tiling;

import depot.spatial.Slack;
import depot.spatial.Vectors;
import java.util.Arrays;

/// Tiled vectors with a weight for each slot: the rows of the linear programme, or the centres of
/// its balls with their prices.
public record WeightedTiling(Tiling tiling, double[] weights) {
  /// Proofs use weights that are multiples of this, whose sums a double holds exactly.
  public static final double WEIGHT_UNIT = 0x1p-24;

  private static final int TILE_SIZE = 40;
  private static final double TILE_SIDE_RADII = 3;

  public static WeightedTiling of(Vectors vectors, double[] weights, double chord) {
    var tiling = new Tiling(vectors, TILE_SIDE_RADII * chord, TILE_SIZE);
    return new WeightedTiling(tiling, tiling.sorted(weights));
  }

  public static double roundDown(double weight) {
    return Math.floor(weight / WEIGHT_UNIT) * WEIGHT_UNIT;
  }

  /// A multiple of the weight unit that is no more than the exact product, though `factor` was
  /// rounded.
  public static double scaledDown(double weight, double factor) {
    return roundDown(weight * factor / Slack.FEW_OPERATIONS);
  }

  /// Takes over the weights that one thread has lowered, unless another has lowered them more.
  public void lowerTo(Neighbours near) {
    for (int i = 0; i < near.size; i++) {
      // Weights only fall, so an outdated value can only make this test pass.
      if (near.weights[i] < weights[near.slots[i]]) {
        lower(near.slots[i], near.weights[i]);
      }
    }
  }

  private synchronized void lower(int slot, double weight) {
    weights[slot] = Math.min(weights[slot], weight);
  }

  public int size() {
    return weights.length;
  }

  public double[] values() {
    return tiling.vectors().values();
  }

  public double total() {
    double total = 0;
    for (double weight : weights) {
      total += weight;
    }
    return total;
  }

  /// A copy with every weight rounded down to the weight unit, and to at most 1.
  public WeightedTiling rounded() {
    var rounded = new double[size()];
    Arrays.setAll(rounded, slot -> roundDown(Math.min(1, weights[slot])));
    return new WeightedTiling(tiling, rounded);
  }

  /// The `kept` slots followed by the `fresh` vectors, tiled again.
  public WeightedTiling revised(int[] kept, Vectors fresh, double freshWeight, double chord) {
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
