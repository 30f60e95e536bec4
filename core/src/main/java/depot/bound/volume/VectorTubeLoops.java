package depot.bound.volume;

import static jdk.incubator.vector.VectorOperators.F2I;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;

import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/// The twin of the [TubeLoops].
final class VectorTubeLoops extends TubeLoops {
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();
  private static final int[] NEGATED_LANES = IntStream.range(0, LANES).map(n -> -n).toArray();

  private VectorTubeLoops() {}

  /// Its type lets a caller be verified without loading this class.
  static TubeLoops create() {
    return new VectorTubeLoops();
  }

  @Override
  int narrow(TubeRows rows, int from, int to) {
    int end = to;
    for (int at = from; at < to; at += LANES) {
      FloatVector xs = FloatVector.fromArray(FLOATS, rows.across[0], at);
      FloatVector ys = FloatVector.fromArray(FLOATS, rows.across[1], at);
      FloatVector zs = FloatVector.fromArray(FLOATS, rows.across[2], at);
      FloatVector along = FloatVector.fromArray(FLOATS, rows.along, at);
      IntVector places = IntVector.fromArray(INTS, rows.places, at);
      FloatVector x = xs.sub(rows.centre[0]).abs().sub(rows.half[0]);
      FloatVector y = ys.sub(rows.centre[1]).abs().sub(rows.half[1]);
      FloatVector z = zs.sub(rows.centre[2]).abs().sub(rows.half[2]);
      x = x.add(x.abs());
      y = y.add(y.abs());
      z = z.add(z.abs());
      FloatVector left =
          x.mul(x).add(y.mul(y)).add(z.mul(z)).mul(-0.25f).add(TubeRows.SQUARED_RADIUS);
      FloatVector reach = left.abs().sqrt();
      FloatVector middle = along.sub(rows.low);
      IntVector first = (IntVector) middle.sub(reach).mul(rows.binsPerRadius).convert(F2I, 0);
      IntVector last = (IntVector) middle.add(reach).mul(rows.binsPerRadius).add(1).convert(F2I, 0);
      first = first.max(0).min(rows.bins);
      last = last.max(0).min(rows.bins);
      // Each test is a difference that must not be negative, so their sign bits are joined by OR.
      IntVector inList = IntVector.fromArray(INTS, NEGATED_LANES, 0).add(to - at - 1);
      VectorMask<Integer> kept =
          last.sub(first).sub(1).or(left.reinterpretAsInts()).or(inList).compare(GE, 0);
      xs.reinterpretAsInts().compress(kept).reinterpretAsFloats().intoArray(rows.across[0], end);
      ys.reinterpretAsInts().compress(kept).reinterpretAsFloats().intoArray(rows.across[1], end);
      zs.reinterpretAsInts().compress(kept).reinterpretAsFloats().intoArray(rows.across[2], end);
      along.reinterpretAsInts().compress(kept).reinterpretAsFloats().intoArray(rows.along, end);
      places.compress(kept).intoArray(rows.places, end);
      first.or(last.lanewise(LSHL, Short.SIZE)).compress(kept).intoArray(rows.spans, end - to);
      end += kept.trueCount();
    }
    return end;
  }
}
