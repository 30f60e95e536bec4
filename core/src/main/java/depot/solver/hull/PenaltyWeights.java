package depot.solver.hull;

import depot.search.schedule.WorkerTask;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /// Made once in a round, for all of its workers.
  private @Nullable ByteBuffer encoded;

  PenaltyWeights(int sites, double radius) {
    this(
        new float[Integer.highestOneBit(2 * SLOTS_PER_SITE * sites)],
        1 / (CUBE_SIDE_RADII * radius));
  }

  private PenaltyWeights(float[] weights, double cubesPerUnit) {
    this.weights = weights;
    this.cubesPerUnit = cubesPerUnit;
    raised = new boolean[weights.length];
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
    encoded = null;
    Arrays.fill(raised, false);
    for (int slot = 0; slot < weights.length; slot++) {
      weights[slot] = Math.max(MIN_WEIGHT, (float) (weights[slot] * (1 - share)));
    }
  }

  /// The table as the round began: `slots:4 cubesPerUnit:8 count:4 (slot:4 weight:4)*`.
  ByteBuffer encoded() {
    if (encoded == null) {
      ByteBuffer heavy = encode(slot -> weights[slot] > MIN_WEIGHT);
      encoded = WorkerTask.allocate(Integer.BYTES + Double.BYTES + heavy.remaining());
      encoded.putInt(weights.length).putDouble(cubesPerUnit).put(heavy).flip();
    }
    return encoded.duplicate();
  }

  static PenaltyWeights read(ByteBuffer bytes) {
    var table = new PenaltyWeights(new float[bytes.getInt()], bytes.getDouble());
    table.readChanges(bytes);
    return table;
  }

  /// The weights that were raised in this round, for [#readChanges].
  ByteBuffer encodeRaised() {
    return encode(slot -> raised[slot]);
  }

  void readChanges(ByteBuffer bytes) {
    for (int left = bytes.getInt(); left > 0; left--) {
      int slot = bytes.getInt();
      weights[slot] = Math.max(weights[slot], bytes.getFloat());
    }
  }

  private ByteBuffer encode(IntPredicate chosen) {
    int[] slots = IntStream.range(0, weights.length).filter(chosen).toArray();
    ByteBuffer bytes =
        WorkerTask.allocate(Integer.BYTES + (Integer.BYTES + Float.BYTES) * slots.length);
    bytes.putInt(slots.length);
    for (int slot : slots) {
      bytes.putInt(slot).putFloat(weights[slot]);
    }
    return bytes.flip();
  }

  void setAll(float weight) {
    Arrays.fill(weights, weight);
  }
}
