package depot.roadsearch;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.MIN;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorSpecies;

/// The twins of the [RoadLoops].
final class VectorRoadLoops extends RoadLoops {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final int WIDTH = INTS.length();

  private VectorRoadLoops() {}

  /// Its type lets a caller be verified without loading this class.
  static RoadLoops create() {
    return new VectorRoadLoops();
  }

  @Override
  void relax(long[] arcs, int[] slack, int lanes) {
    for (int lane = 0; lane < lanes; lane += WIDTH) {
      for (long arc : arcs) {
        int head = LANES * TargetTiles.head(arc) + lane;
        IntVector.fromArray(INTS, slack, LANES * TargetTiles.tail(arc) + lane)
            .sub(TargetTiles.millis(arc))
            .max(IntVector.fromArray(INTS, slack, head))
            .intoArray(slack, head);
      }
    }
  }

  @Override
  void findHolders(int[] slack, int[] positions, int[] needed, int[] holders) {
    for (int target = 0; target < positions.length; target++) {
      long bits = 0;
      for (int lane = 0; lane < LANES; lane += WIDTH) {
        bits |=
            IntVector.fromArray(INTS, slack, LANES * positions[target] + lane)
                    .compare(GE, needed[target])
                    .toLong()
                << lane;
      }
      holders[target] = (int) bits;
    }
  }

  @Override
  int leastLoss(int[] losses, int[] overlaps) {
    IntVector least = IntVector.broadcast(INTS, Integer.MAX_VALUE);
    for (int slot = 0; slot < losses.length; slot += WIDTH) {
      least =
          IntVector.fromArray(INTS, losses, slot)
              .sub(IntVector.fromArray(INTS, overlaps, slot))
              .min(least);
    }
    return least.reduceLanes(MIN);
  }

  @Override
  int blurredWeight(int[] slack, int position, int leg, int ramp, int shift, int[] weights) {
    IntVector sum = IntVector.zero(INTS);
    for (int lane = 0; lane < LANES; lane += WIDTH) {
      sum =
          IntVector.fromArray(INTS, slack, LANES * position + lane)
              .sub(leg)
              .max(0)
              .min(ramp)
              .lanewise(ASHR, shift)
              .mul(IntVector.fromArray(INTS, weights, lane))
              .add(sum);
    }
    return sum.reduceLanes(ADD);
  }
}
