package depot.bound.raster;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.F2I;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import depot.bound.raster.Tile.NearRows;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/// The twins of the [TileLoops]. They use two species only, so that the type profiles inside the
/// Vector API stay simple enough for C2 to remove every box.
final class VectorTileLoops extends TileLoops {
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();

  private VectorTileLoops() {}

  /// Its type lets a caller be verified without loading this class.
  static TileLoops create() {
    return new VectorTileLoops();
  }

  @Override
  int weigh(Tile tile, int ball, int[] dropValues, float[] discValues) {
    int[] holders = tile.holders[ball / Integer.SIZE];
    IntVector sum = IntVector.zero(INTS);
    for (int at = 0, count = tile.nearDrops.count; at < count; at += LANES) {
      IntVector held =
          IntVector.fromArray(INTS, holders, at).lanewise(LSHL, ball).lanewise(ASHR, 31);
      sum = IntVector.fromArray(INTS, dropValues, at).max(0).and(held).add(sum);
    }
    int[] kernels = tile.kernels;
    int start = tile.firstKernel(ball);
    int shift = Tile.kernelShift(ball);
    for (int at = 0, count = tile.nearDiscs.count; at < count; at += LANES) {
      var kernel =
          IntVector.fromArray(INTS, kernels, start + at)
              .lanewise(LSHR, shift)
              .and(0xffff)
              .convert(I2F, 0);
      var units =
          FloatVector.fromArray(FLOATS, discValues, at)
              .mul(UNITS_PER_WEIGHT / KERNEL_UNITS)
              .mul(kernel);
      sum = ((IntVector) units.convert(F2I, 0)).max(0).add(sum);
    }
    return sum.reduceLanes(ADD);
  }

  @Override
  void addCover(Tile tile, int ball, float cover, int[] dropValues, float[] discValues) {
    int[] holders = tile.holders[ball / Integer.SIZE];
    float[] steps = tile.nearDrops.steps;
    float units = cover * UNITS_PER_WEIGHT;
    for (int at = 0, count = tile.nearDrops.count; at < count; at += LANES) {
      IntVector held =
          IntVector.fromArray(INTS, holders, at).lanewise(LSHL, ball).lanewise(ASHR, 31);
      IntVector fall =
          (IntVector) FloatVector.fromArray(FLOATS, steps, at).mul(units).convert(F2I, 0);
      IntVector.fromArray(INTS, dropValues, at).sub(fall.and(held)).intoArray(dropValues, at);
    }
    int[] kernels = tile.kernels;
    int start = tile.firstKernel(ball);
    int shift = Tile.kernelShift(ball);
    steps = tile.nearDiscs.steps;
    units = cover / KERNEL_UNITS;
    for (int at = 0, count = tile.nearDiscs.count; at < count; at += LANES) {
      var kernel =
          IntVector.fromArray(INTS, kernels, start + at)
              .lanewise(LSHR, shift)
              .and(0xffff)
              .convert(I2F, 0);
      FloatVector fall = FloatVector.fromArray(FLOATS, steps, at).mul(units).mul(kernel);
      FloatVector.fromArray(FLOATS, discValues, at).sub(fall).intoArray(discValues, at);
    }
  }

  @Override
  int markHeld(NearRows drops, int[] holders, int ball, float x, float y) {
    int bit = Integer.MIN_VALUE >>> ball;
    IntVector sum = IntVector.zero(INTS);
    for (int at = 0, count = drops.count; at < count; at += LANES) {
      FloatVector dx = FloatVector.fromArray(FLOATS, drops.xs, at).sub(x);
      FloatVector dy = FloatVector.fromArray(FLOATS, drops.ys, at).sub(y);
      FloatVector beyond =
          dx.mul(dx).add(dy.mul(dy)).sub(FloatVector.fromArray(FLOATS, drops.scales, at));
      IntVector inside = ((IntVector) beyond.mul(0x1p24f).convert(F2I, 0)).lanewise(ASHR, 31);
      IntVector.fromArray(INTS, holders, at).and(~bit).or(inside.and(bit)).intoArray(holders, at);
      FloatVector steps = FloatVector.fromArray(FLOATS, drops.steps, at).mul(UNITS_PER_STEP);
      sum = ((IntVector) steps.convert(F2I, 0)).and(inside).add(sum);
    }
    return sum.reduceLanes(ADD);
  }

  @Override
  int packKernels(Tile tile, int ball, float[] values) {
    int[] kernels = tile.kernels;
    float[] steps = tile.nearDiscs.steps;
    int start = tile.firstKernel(ball);
    int shift = Tile.kernelShift(ball);
    IntVector sum = IntVector.zero(INTS);
    for (int at = 0, count = tile.nearDiscs.count; at < count; at += LANES) {
      FloatVector value = FloatVector.fromArray(FLOATS, values, at);
      IntVector rounded = (IntVector) value.mul(KERNEL_UNITS).add(0.5f).convert(F2I, 0);
      IntVector other = IntVector.fromArray(INTS, kernels, start + at).and(~(0xffff << shift));
      other.or(rounded.lanewise(LSHL, shift)).intoArray(kernels, start + at);
      FloatVector norm =
          value.mul(value).mul(FloatVector.fromArray(FLOATS, steps, at)).mul(UNITS_PER_STEP);
      sum = ((IntVector) norm.convert(F2I, 0)).add(sum);
    }
    return sum.reduceLanes(ADD);
  }

  @Override
  void findEntries(
      float[] xs,
      float[] ys,
      float[] scales,
      int count,
      float x,
      float y,
      float scale,
      int[] into) {
    for (int at = 0; at < count; at += LANES) {
      FloatVector dx = FloatVector.fromArray(FLOATS, xs, at).sub(x);
      FloatVector dy = FloatVector.fromArray(FLOATS, ys, at).sub(y);
      FloatVector entry =
          dx.mul(dx).add(dy.mul(dy)).mul(FloatVector.fromArray(FLOATS, scales, at)).mul(scale);
      ((IntVector) entry.convert(F2I, 0)).min(KernelTables.ENTRIES).intoArray(into, at);
    }
  }

  @Override
  int softCover(NearBalls balls, float x, float y, float slope, float offset) {
    IntVector sum = IntVector.zero(INTS);
    for (int at = 0, count = balls.count; at < count; at += LANES) {
      FloatVector dx = FloatVector.fromArray(FLOATS, balls.xs, at).sub(x);
      FloatVector dy = FloatVector.fromArray(FLOATS, balls.ys, at).sub(y);
      FloatVector squared =
          dx.mul(dx).add(dy.mul(dy)).mul(FloatVector.fromArray(FLOATS, balls.shrinks, at));
      IntVector depth = (IntVector) squared.mul(256 * slope).add(256 * offset).convert(F2I, 0);
      IntVector cover =
          (IntVector) FloatVector.fromArray(FLOATS, balls.covers, at).mul(0x1p16f).convert(F2I, 0);
      sum = depth.max(0).min(256).mul(cover).add(sum);
    }
    return sum.reduceLanes(ADD);
  }

  @Override
  void findCrossings(
      int from, int to, float x, float y, float squaredRadius, float side, int lines, int[] into) {
    for (int at = 0; at < to - from; at += LANES) {
      FloatVector dx = FloatVector.fromArray(FLOATS, Raster.NUMBERS, from + at).sub(x);
      FloatVector halfChord = dx.mul(dx).sub(squaredRadius).abs().sqrt();
      ((IntVector) halfChord.mul(side).add(y + 1).convert(F2I, 0))
          .max(0)
          .min(lines)
          .intoArray(into, at);
    }
  }

  @Override
  void writeRamps(int[] firsts, int[] steps, int count, int length, int[] into) {
    for (int at = 0; at < length; at += LANES) {
      IntVector numbers =
          (IntVector) FloatVector.fromArray(FLOATS, Raster.NUMBERS, at).convert(F2I, 0);
      // What a short ramp writes past its end, the next one overwrites.
      for (int ramp = 0; ramp < count; ramp++) {
        numbers.mul(steps[ramp]).add(firsts[ramp]).intoArray(into, ramp * length + at);
      }
    }
  }

  @Override
  void sumBand(
      Raster.Sums sums, int firstLine, int shift, float offset, int lineInBox, int[] peaks) {
    int[] differences = sums.differences;
    int stride = sums.stride();
    for (int column = 0; column < sums.columns; column += LANES) {
      IntVector drops = IntVector.fromArray(INTS, sums.dropWeights, column);
      IntVector below = IntVector.fromArray(INTS, sums.discsBelow, column);
      IntVector slope =
          IntVector.fromArray(INTS, sums.discsAbove, column)
              .sub(below)
              .lanewise(ASHR, shift)
              .add(1);
      FloatVector rise = ((FloatVector) slope.convert(I2F, 0)).mul(offset);
      IntVector discs = ((IntVector) rise.convert(F2I, 0)).add(below);
      IntVector peak = IntVector.fromArray(INTS, peaks, column);
      for (int line = 0, at = firstLine * stride + column; line < 1 << shift; line++) {
        drops = IntVector.fromArray(INTS, differences, at).add(drops);
        IntVector.zero(INTS).intoArray(differences, at);
        peak = drops.add(discs).or(LINE_BITS).sub(lineInBox + line).max(peak);
        discs = slope.add(discs);
        at += stride;
      }
      drops.intoArray(sums.dropWeights, column);
      peak.intoArray(peaks, column);
    }
  }
}
