package depot.bound.raster;

import depot.bound.raster.Tile.NearRows;
import depot.search.VectorSwitch;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/// Lowers weights until no ball centred in a tile holds more than [#MAX_BALL_WEIGHT]. This is the
/// one step on which a bound rests. Weights only fall, so tiles may be proved in any order, or at
/// once.
///
/// A scan of the full [Raster] bounds the weight in each small box. A box's excess is taken from
/// the rows that load all of it, in proportion to a lower bound on their coefficient there.
final class TileProof {
  /// The proof aims at 1 and accepts this much more.
  private static final float TOLERANCE = 2e-5f;

  /// Includes the tolerance, the rounding of the raster's fixed point, and that of sums of floats.
  static final double MAX_BALL_WEIGHT = 1.0001;

  /// No coefficient reaches 1.1, so rows of less weight in all cannot overload a ball.
  private static final float HARMLESS_WEIGHT = 0.9f;

  /// More weight than this could overflow the raster. A solver that has converged has under 20.
  private static final float MAX_NEAR_WEIGHT = 100;

  /// Excess is taken in at most this many steps. Then all rows are scaled instead.
  private static final int MAX_STEPS = 8;

  /// The state of the proof for the near rows of one kind.
  private static final class Part {
    int count;
    float[] weights = {};
    float[] removed = {};
    float[] leastCoefficients = {};

    float read(NearRows near, AtomicIntegerArray proved) {
      count = near.count;
      if (weights.length < count) {
        weights = new float[2 * count];
        removed = new float[2 * count];
        leastCoefficients = new float[2 * count];
      }
      Arrays.fill(removed, 0, count, 0);
      float total = 0;
      for (int row = 0; row < count; row++) {
        weights[row] = Float.intBitsToFloat(proved.get(near.rows[row]));
        total += weights[row];
      }
      return total;
    }

    /// How much the box's weight has fallen, at least.
    double relief() {
      double relief = 0;
      for (int row = 0; row < count; row++) {
        relief += removed[row] * leastCoefficients[row];
      }
      return relief;
    }

    /// The relief for each unit of the rate of [#remove].
    double reliefPerRate() {
      double sum = 0;
      for (int row = 0; row < count; row++) {
        sum += (weights[row] - removed[row]) * leastCoefficients[row] * leastCoefficients[row];
      }
      return sum;
    }

    void remove(float rate) {
      for (int row = 0; row < count; row++) {
        removed[row] += (weights[row] - removed[row]) * leastCoefficients[row] * rate;
      }
    }

    void keepAtMost(float share) {
      for (int row = 0; row < count; row++) {
        removed[row] = Math.max(removed[row], weights[row] * (1 - share));
      }
    }

    /// Floats that are not negative are ordered as their bits are.
    void write(NearRows near, AtomicIntegerArray proved) {
      for (int row = 0; row < count; row++) {
        if (removed[row] > 0) {
          int bits = Float.floatToIntBits(Math.max(0, weights[row] - removed[row]));
          proved.accumulateAndGet(near.rows[row], bits, Math::min);
        }
      }
    }
  }

  private final KernelTables kernels;
  private final TileWorker worker;
  private final Part drops = new Part();
  private final Part discs = new Part();
  private int[] entries = {};

  TileProof(KernelTables kernels, TileWorker worker) {
    this.kernels = kernels;
    this.worker = worker;
  }

  /// @param lines those for which the drops' circles were widened
  /// @param proved the bits of every row's weight
  void prove(Tile tile, int lines, AtomicIntegerArray proved) {
    float total = drops.read(tile.nearDrops, proved) + discs.read(tile.nearDiscs, proved);
    if (total < HARMLESS_WEIGHT) {
      return;
    }
    if (total < MAX_NEAR_WEIGHT) {
      Raster raster = worker.raster;
      raster.sumDiscs(tile, discs.weights, kernels.nodes);
      raster.raiseByHalfACell(lines);
      raster.scan(tile.nearDrops, drops.weights, lines, 0.5f, 0.5f, kernels.boxes);
      int heavyBoxes = raster.rankBoxes(1 + TOLERANCE);
      for (int rank = 0; rank < heavyBoxes; rank++) {
        findLeastCoefficients(tile, boxMiddle(raster.peakX(rank)), boxMiddle(raster.peakY(rank)));
        removeExcess(raster.peakWeight(rank));
      }
      worker.operations += 3L * heavyBoxes * (drops.count + discs.count);
    } else {
      keepAtMost(HARMLESS_WEIGHT / total);
    }
    drops.write(tile.nearDrops, proved);
    discs.write(tile.nearDiscs, proved);
  }

  private float boxMiddle(float at) {
    return ((int) ((at + 0.5f) * kernels.boxes) + 0.5f) / kernels.boxes - 0.5f;
  }

  private void findLeastCoefficients(Tile tile, float x, float y) {
    float half = 0.5f / kernels.boxes;
    NearRows near = tile.nearDrops;
    for (int drop = 0; drop < drops.count; drop++) {
      float dx = Math.abs(near.xs[drop] - x) + half;
      float dy = Math.abs(near.ys[drop] - y) + half;
      // The sign bit says whether the box's farthest corner is in the circle.
      drops.leastCoefficients[drop] =
          (int) ((dx * dx + dy * dy - near.scales[drop]) * 0x1p24f) >>> 31;
    }
    float shrink = (float) (1 / tile.chart.stretch(x, y));
    if (entries.length < discs.count) {
      entries = new int[VectorSwitch.padded(2 * discs.count)];
    }
    tile.nearDiscs.findKernels(kernels.lower, x, y, shrink, entries, discs.leastCoefficients);
  }

  private void removeExcess(float boxWeight) {
    for (int step = 0; step < MAX_STEPS; step++) {
      double excess = boxWeight - 1 - drops.relief() - discs.relief();
      if (excess <= TOLERANCE) {
        return;
      }
      double rate = excess / (drops.reliefPerRate() + discs.reliefPerRate());
      if (rate > 0.5) {
        // Much of the weight is in rows whose circles end inside the box.
        break;
      }
      drops.remove((float) rate);
      discs.remove((float) rate);
    }
    keepAtMost(1 / boxWeight);
  }

  private void keepAtMost(float share) {
    drops.keepAtMost(share);
    discs.keepAtMost(share);
  }
}
