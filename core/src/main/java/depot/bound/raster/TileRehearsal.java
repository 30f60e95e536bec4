package depot.bound.raster;

import depot.bound.raster.Tile.NearRows;
import depot.geometry.Space;
import depot.search.VectorSwitch;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/// Calls each of the [TileLoops] on a made-up tile, and returns a checksum of their results. C2
/// compiles for the lengths that it has seen, so they vary from none to those of a real tile.
final class TileRehearsal implements ToLongFunction<TileLoops> {
  private static final int[] COUNTS = {0, 7, 16, 41, 70, 150};
  private static final int CAPACITY = VectorSwitch.padded(150);
  private static final int LINES = 32;

  private final Tile tile = new Tile(0, new Chart(Space.EUCLIDEAN_2, new double[2], 1));
  private final NearBalls balls = new NearBalls();
  private final Raster.Sums sums = new Raster.Sums();
  private final float[] randoms = new float[CAPACITY];
  private final float[] floats = new float[CAPACITY];
  private final float[] kernels = new float[CAPACITY];
  private final int[] ints = new int[CAPACITY];
  private final int[] results = new int[CAPACITY];
  private long checksum;

  TileRehearsal() {
    this(1);
  }

  TileRehearsal(long seed) {
    var random = new SplittableRandom(seed);
    for (NearRows rows : new NearRows[] {tile.nearDrops, tile.nearDiscs}) {
      rows.xs = uniform(random, -1.5, 1.5);
      rows.ys = uniform(random, -1.5, 1.5);
      rows.scales = uniform(random, 1.2, 1.3);
      rows.steps = new float[CAPACITY];
    }
    balls.xs = uniform(random, -1.5, 1.5);
    balls.ys = uniform(random, -1.5, 1.5);
    balls.shrinks = uniform(random, 0.9, 1);
    balls.covers = new float[CAPACITY];
    tile.holders = new int[1][CAPACITY];
    tile.kernels = new int[COUNTS.length * CAPACITY];
    System.arraycopy(uniform(random, 0, 1), 0, randoms, 0, CAPACITY);
    sums.resize(LINES);
  }

  private static float[] uniform(SplittableRandom random, double from, double to) {
    var values = new float[CAPACITY];
    for (int at = 0; at < CAPACITY; at++) {
      values[at] = (float) random.nextDouble(from, to);
    }
    return values;
  }

  @Override
  public long applyAsLong(TileLoops loops) {
    checksum = 0;
    for (int ball = 0; ball < COUNTS.length; ball++) {
      reset(COUNTS[ball]);
      solve(loops, ball, randoms[ball] - 0.5f, randoms[ball + 1] - 0.5f);
      scan(loops, ball % 4, randoms[ball]);
    }
    return checksum;
  }

  private void reset(int count) {
    tile.nearDrops.count = count;
    tile.nearDiscs.count = count;
    balls.count = count;
    for (int at = 0; at < CAPACITY; at++) {
      float value = at < count ? randoms[at] : 0;
      tile.nearDrops.steps[at] = value / 50;
      tile.nearDiscs.steps[at] = value / 5;
      balls.covers[at] = value / 20;
      kernels[at] = randoms[CAPACITY - 1 - at];
      floats[at] = value * (value - 0.3f) / 20;
      ints[at] = (int) (floats[at] * TileLoops.UNITS_PER_WEIGHT);
    }
  }

  private void solve(TileLoops loops, int ball, float x, float y) {
    NearRows discs = tile.nearDiscs;
    note(loops.markHeld(tile.nearDrops, tile.holders[0], ball, x, y));
    note(loops.packKernels(tile, ball, kernels));
    loops.addCover(tile, ball, x / 10, ints, floats);
    for (int at = 0; at < CAPACITY; at++) {
      note(ints[at] + Float.floatToRawIntBits(floats[at] + 0f));
    }
    note(loops.weigh(tile, ball, ints, floats));
    note(loops.softCover(balls, x, y, -20, 25));
    loops.findEntries(discs.xs, discs.ys, discs.scales, discs.count, x, y, 900, results);
    note(results, discs.count);
    loops.findCrossings(3, 3 + discs.count, 75 + x, 200 * y, 6_000, x < 0 ? -1 : 1, 64, results);
    note(results, discs.count);
  }

  private void scan(TileLoops loops, int shift, float offset) {
    loops.writeRamps(ints, ints, 8 >> shift, 4 << shift, sums.discsBelow);
    System.arraycopy(ints, 1, sums.discsAbove, 0, LINES);
    System.arraycopy(ints, 2, sums.dropWeights, 0, LINES);
    System.arraycopy(ints, 3, results, 0, LINES);
    for (int line = 0; line < 1 << shift; line++) {
      System.arraycopy(ints, line, sums.differences, (8 + line) * sums.stride(), LINES);
    }
    loops.sumBand(sums, 8, shift, offset, 8, results);
    note(results, LINES);
    note(sums.dropWeights, LINES);
    note(sums.differences[8 * sums.stride() + shift]);
  }

  private void note(int[] values, int count) {
    for (int at = 0; at < count; at++) {
      note(values[at]);
    }
  }

  private void note(int value) {
    checksum = 31 * checksum + value;
  }
}
