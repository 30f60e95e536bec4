package depot.bound.raster;

import depot.bound.raster.Tile.NearRows;
import depot.search.VectorSwitch;
import java.util.Arrays;

/// The inner loops of the work on a tile. [VectorTileLoops] has a twin of each, which gives the
/// same bits: sums are of ints, whose order does not matter, and no product is fused with a sum.
///
/// A twin works on whole vectors. So every array is [VectorSwitch#padded], with values that add
/// nothing to a sum, and a twin may write into the padding. The JVM's options forbid inlining any
/// method of a class whose name ends in `Loops`.
class TileLoops {
  static final float UNITS_PER_WEIGHT = 0x1p26f;

  /// No kernel reaches 2. The proof does not use these rounded values.
  static final float KERNEL_UNITS = 0x1p14f;

  static final float UNITS_PER_STEP = 0x1p22f;
  static final float UNITS_PER_PRICE = 0x1p24f;

  /// The low bits of a peak hold its line within its box.
  static final int LINE_BITS = 127;

  /// Another thread initialises the subclass, and nothing here waits for it.
  @SuppressWarnings("ClassInitializationDeadlock")
  static final VectorSwitch<TileLoops> FASTEST =
      new VectorSwitch<>(new TileLoops(), () -> VectorTileLoops.create(), TileRehearsal::new);

  /// The weight that a ball holds, in [#UNITS_PER_WEIGHT]: that of the positive values.
  int weigh(Tile tile, int ball, int[] dropValues, float[] discValues) {
    int[] holders = tile.holders[ball / Integer.SIZE];
    int sum = 0;
    for (int drop = 0, count = tile.nearDrops.count; drop < count; drop++) {
      sum += Math.max(dropValues[drop], 0) & Tile.holds(holders[drop], ball);
    }
    int[] kernels = tile.kernels;
    int start = tile.firstKernel(ball);
    int shift = Tile.kernelShift(ball);
    for (int disc = 0, count = tile.nearDiscs.count; disc < count; disc++) {
      float kernel = (kernels[start + disc] >>> shift) & 0xffff;
      sum += Math.max((int) (discValues[disc] * (UNITS_PER_WEIGHT / KERNEL_UNITS) * kernel), 0);
    }
    return sum;
  }

  /// Lowers the rows' values for this much more of a ball in the cover.
  void addCover(Tile tile, int ball, float cover, int[] dropValues, float[] discValues) {
    int[] holders = tile.holders[ball / Integer.SIZE];
    float[] steps = tile.nearDrops.steps;
    float units = cover * UNITS_PER_WEIGHT;
    for (int drop = 0, count = tile.nearDrops.count; drop < count; drop++) {
      dropValues[drop] -= (int) (steps[drop] * units) & Tile.holds(holders[drop], ball);
    }
    int[] kernels = tile.kernels;
    int start = tile.firstKernel(ball);
    int shift = Tile.kernelShift(ball);
    steps = tile.nearDiscs.steps;
    units = cover / KERNEL_UNITS;
    for (int disc = 0, count = tile.nearDiscs.count; disc < count; disc++) {
      discValues[disc] -= steps[disc] * units * ((kernels[start + disc] >>> shift) & 0xffff);
    }
  }

  /// Sets a ball's bit in [Tile#holders], and returns the sum of the steps of the drops that it
  /// holds, in [#UNITS_PER_STEP].
  int markHeld(NearRows drops, int[] holders, int ball, float x, float y) {
    float[] xs = drops.xs;
    float[] ys = drops.ys;
    float[] squaredRadii = drops.scales;
    float[] steps = drops.steps;
    int bit = Integer.MIN_VALUE >>> ball;
    for (int drop = 0, count = drops.count; drop < count; drop++) {
      float dx = xs[drop] - x;
      float dy = ys[drop] - y;
      int inside = (int) ((dx * dx + dy * dy - squaredRadii[drop]) * 0x1p24f) >> 31;
      holders[drop] = (holders[drop] & ~bit) | (inside & bit);
    }
    int sum = 0;
    for (int drop = 0, count = drops.count; drop < count; drop++) {
      sum += (int) (steps[drop] * UNITS_PER_STEP) & Tile.holds(holders[drop], ball);
    }
    return sum;
  }

  /// Writes a ball's part of [Tile#kernels], and returns the sum of the discs' steps times their
  /// squared kernels, in [#UNITS_PER_STEP].
  int packKernels(Tile tile, int ball, float[] values) {
    int[] kernels = tile.kernels;
    float[] steps = tile.nearDiscs.steps;
    int start = tile.firstKernel(ball);
    int shift = Tile.kernelShift(ball);
    int sum = 0;
    for (int disc = 0, count = tile.nearDiscs.count; disc < count; disc++) {
      int rounded = (int) (values[disc] * KERNEL_UNITS + 0.5f);
      kernels[start + disc] = (kernels[start + disc] & ~(0xffff << shift)) | (rounded << shift);
      sum += (int) (values[disc] * values[disc] * steps[disc] * UNITS_PER_STEP);
    }
    return sum;
  }

  /// The entries of a table of [KernelTables] for the distances from one point to many.
  ///
  /// @param scales times `scale`, the factor from a squared distance to an entry
  void findEntries(
      float[] xs,
      float[] ys,
      float[] scales,
      int count,
      float x,
      float y,
      float scale,
      int[] into) {
    for (int point = 0; point < count; point++) {
      float dx = xs[point] - x;
      float dy = ys[point] - y;
      into[point] =
          Math.min(KernelTables.ENTRIES, (int) ((dx * dx + dy * dy) * scales[point] * scale));
    }
  }

  /// The cover of a point by balls with soft edges, in [#UNITS_PER_PRICE]. A ball counts by `slope`
  /// times its squared distance plus `offset`, held between 0 and 1.
  int softCover(NearBalls balls, float x, float y, float slope, float offset) {
    float[] xs = balls.xs;
    float[] ys = balls.ys;
    float[] shrinks = balls.shrinks;
    float[] covers = balls.covers;
    int sum = 0;
    for (int ball = 0, count = balls.count; ball < count; ball++) {
      float dx = xs[ball] - x;
      float dy = ys[ball] - y;
      int depth = (int) ((dx * dx + dy * dy) * shrinks[ball] * (256 * slope) + 256 * offset);
      sum += Math.min(Math.max(depth, 0), 256) * (int) (covers[ball] * 0x1p16f);
    }
    return sum;
  }

  /// For some columns of a raster, the first line past the lower (-1) or upper (1) arc of a circle,
  /// held between 0 and `lines`. The first result is that of the column `from`.
  void findCrossings(
      int from, int to, float x, float y, float squaredRadius, float side, int lines, int[] into) {
    for (int at = 0; at < to - from; at++) {
      float dx = Raster.NUMBERS[from + at] - x;
      // Rounding can make the square slightly negative, at the very edge of the circle.
      float halfChord = (float) Math.sqrt(Math.abs(squaredRadius - dx * dx));
      into[at] = Math.min(Math.max((int) (side * halfChord + (y + 1)), 0), lines);
    }
  }

  /// Writes `count` arithmetic series, each of `length` terms, one after another.
  void writeRamps(int[] firsts, int[] steps, int count, int length, int[] into) {
    for (int ramp = 0, at = 0; ramp < count; ramp++) {
      for (int end = at + length, value = firsts[ramp]; at < end; at++, value += steps[ramp]) {
        into[at] = value;
      }
    }
  }

  /// Carries the running sums through the 2^`shift` lines between two lines of nodes, raises each
  /// column's peak, and clears those lines' differences. The discs' slopes are rounded up.
  ///
  /// @param offset where the raster's points lie within their cells, from 0 to 1
  void sumBand(
      Raster.Sums sums, int firstLine, int shift, float offset, int lineInBox, int[] peaks) {
    int columns = sums.columns;
    int[] drops = sums.dropWeights;
    int[] discs = sums.discsBelow;
    int[] above = sums.discsAbove;
    int[] slopes = sums.slopes;
    int[] changes = sums.changes;
    for (int column = 0; column < columns; column++) {
      slopes[column] = ((above[column] - discs[column]) >> shift) + 1;
      discs[column] += (int) (slopes[column] * offset);
    }
    for (int line = 0; line < 1 << shift; line++) {
      // C2 vectorises a loop only if the arrays that it writes share their index with all others.
      int start = (firstLine + line) * sums.stride();
      System.arraycopy(sums.differences, start, changes, 0, columns);
      Arrays.fill(sums.differences, start, start + columns, 0);
      add(changes, drops, columns);
      raisePeaks(drops, discs, lineInBox + line, peaks, columns);
      add(slopes, discs, columns);
    }
  }

  private static void add(int[] terms, int[] sums, int count) {
    for (int at = 0; at < count; at++) {
      sums[at] += terms[at];
    }
  }

  private static void raisePeaks(int[] drops, int[] discs, int line, int[] peaks, int count) {
    for (int at = 0; at < count; at++) {
      peaks[at] = Math.max(peaks[at], ((drops[at] + discs[at]) | LINE_BITS) - line);
    }
  }
}
