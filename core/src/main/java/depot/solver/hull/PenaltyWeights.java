package depot.solver.hull;

import java.util.Arrays;

/// For each place, the weight of a distance beyond the target radius. It grows where such distances
/// persist, as in guided local search, so that annealing lowers the maximum and not only the mean.
///
/// Places are cubes, hashed into a table without keys. A collision, or an update that is lost
/// between two threads, only misplaces a weight for a while.
final class PenaltyWeights {
  private static final float MIN_WEIGHT = 4;
  private static final float MAX_WEIGHT = 3_000;
  private static final int SLOTS_PER_SITE = 32;
  private static final double CUBE_SIDE_RADII = 1.2;

  private final float[] weights;
  private final boolean[] raised;
  private final double cubesPerUnit;

  PenaltyWeights(int sites, double radius) {
    weights = new float[Integer.highestOneBit(2 * SLOTS_PER_SITE * sites)];
    raised = new boolean[weights.length];
    cubesPerUnit = 1 / (CUBE_SIDE_RADII * radius);
    setAll(MIN_WEIGHT);
  }

  int slotOf(double[] vector) {
    long hash =
        (long) Math.floor(vector[0] * cubesPerUnit) * 0x9e3779b97f4a7c15L
            + (long) Math.floor(vector[1] * cubesPerUnit) * 0xbf58476d1ce4e5b9L
            + (long) Math.floor(vector[2] * cubesPerUnit) * 0x94d049bb133111ebL;
    return (int) (hash >>> Integer.SIZE) & (weights.length - 1);
  }

  double get(int slot) {
    return weights[slot];
  }

  /// Multiplies a weight, at most once in a round.
  void raise(int slot, double factor) {
    if (!raised[slot]) {
      raised[slot] = true;
      weights[slot] = Math.min(MAX_WEIGHT, (float) (weights[slot] * factor));
    }
  }

  /// Ends a round, in which every weight loses this share.
  void decay(double share) {
    Arrays.fill(raised, false);
    for (int slot = 0; slot < weights.length; slot++) {
      weights[slot] = Math.max(MIN_WEIGHT, (float) (weights[slot] * (1 - share)));
    }
  }

  void setAll(float weight) {
    Arrays.fill(weights, weight);
  }
}
