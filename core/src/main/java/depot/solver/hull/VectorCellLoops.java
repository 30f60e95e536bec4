package depot.solver.hull;

import static depot.solver.hull.HalfPlanes.INDEX_BITS;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.MIN;

import java.util.stream.IntStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/// The twins of the [CellLoops].
final class VectorCellLoops extends CellLoops {
  private static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int LANES = INTS.length();
  private static final int[] INDICES = IntStream.rangeClosed(0, INDEX_BITS).toArray();

  private VectorCellLoops() {}

  /// Its type lets a caller be verified without loading this class.
  static CellLoops create() {
    return new VectorCellLoops();
  }

  @Override
  int nextEdge(HalfPlanes planes, int edge, float extent) {
    float east = planes.east[edge];
    float north = planes.north[edge];
    float gap = planes.gaps[edge];
    int least = Integer.MAX_VALUE;
    for (int at = 0; at < planes.count; at += LANES) {
      FloatVector easts = FloatVector.fromArray(FLOATS, planes.east, at);
      FloatVector norths = FloatVector.fromArray(FLOATS, planes.north, at);
      FloatVector sine = norths.mul(east).sub(easts.mul(north));
      FloatVector cosine = easts.mul(east).add(norths.mul(north));
      FloatVector position =
          FloatVector.fromArray(FLOATS, planes.gaps, at).sub(cosine.mul(gap)).div(sine).add(extent);
      IntVector behind = sine.sub(HalfPlanes.MIN_SINE).reinterpretAsInts();
      IntVector key = position.reinterpretAsInts().or(behind.lanewise(ASHR, 31).lanewise(LSHR, 1));
      key = key.and(Integer.MAX_VALUE - INDEX_BITS).or(IntVector.fromArray(INTS, INDICES, at));
      least = Math.min(least, key.reduceLanes(MIN));
    }
    return least & INDEX_BITS;
  }

  /// Each test is a difference that must not be negative, so their sign bits are joined by OR.
  @Override
  int findInCell(float[] vectors, int count, PackedRim.View view, HalfPlanes planes, int[] found) {
    int stride = vectors.length / 3;
    int size = 0;
    for (int at = 0; at < count; at += LANES) {
      FloatVector x = FloatVector.fromArray(FLOATS, vectors, at);
      FloatVector y = FloatVector.fromArray(FLOATS, vectors, stride + at);
      FloatVector z = FloatVector.fromArray(FLOATS, vectors, 2 * stride + at);
      FloatVector east = x.mul(view.eastX).add(y.mul(view.eastY)).add(view.anchorEast);
      FloatVector north =
          x.mul(view.northX).add(y.mul(view.northY)).add(z.mul(view.northZ)).add(view.anchorNorth);
      FloatVector squared = east.mul(east).add(north.mul(north));
      FloatVector room = FloatVector.broadcast(FLOATS, view.maxSquared).sub(squared);
      IntVector signs =
          squared.sub(view.minSquared).reinterpretAsInts().or(room.reinterpretAsInts());
      for (int n = 0; n < planes.edgeCount; n++) {
        int edge = planes.edges[n];
        FloatVector along = east.mul(planes.east[edge]).add(north.mul(planes.north[edge]));
        signs =
            FloatVector.broadcast(FLOATS, planes.gaps[edge])
                .sub(along)
                .reinterpretAsInts()
                .or(signs);
      }
      for (long inside = signs.compare(GE, 0).toLong(); inside != 0; inside &= inside - 1) {
        found[size] = at + Long.numberOfTrailingZeros(inside);
        size += (found[size] - count) >>> 31;
      }
    }
    return size;
  }
}
