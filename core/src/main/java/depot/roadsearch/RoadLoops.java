package depot.roadsearch;

import depot.roads.Hierarchy;
import depot.search.VectorSwitch;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;

/// The inner loops of [TileSweep] and [WeightedSwaps]. [VectorRoadLoops] has a twin of each, which
/// gives the same bits.
///
/// In a sweep, each ball has a lane. The *slack* of a position in a lane is how long before the
/// ball's limit it is reached, or 0. It is at `LANES * position + lane`.
class RoadLoops {
  static final int LANES = VectorSwitch.MAX_LANES;

  /// On a smaller map, rehearsing the twins takes more from a short search than they give back.
  private static final int MIN_NODES_FOR_TWINS = 200_000;

  /// The rehearsal starts when this class is first used.
  private static final class Fastest {
    static final VectorSwitch<RoadLoops> LOOPS =
        new VectorSwitch<>(new RoadLoops(), () -> VectorRoadLoops.create(), RoadLoops::rehearsal);
  }

  /// The faster loops for a map, as of now.
  static RoadLoops forMap(Hierarchy hierarchy) {
    return hierarchy.nodes().length < MIN_NODES_FOR_TWINS ? new RoadLoops() : Fastest.LOOPS.get();
  }

  /// @param lanes the others have no slack anywhere
  void relax(long[] arcs, int[] slack, int lanes) {
    for (long arc : arcs) {
      int tail = LANES * TargetTiles.tail(arc);
      int head = LANES * TargetTiles.head(arc);
      int millis = TargetTiles.millis(arc);
      for (int lane = 0; lane < lanes; lane += 4) {
        slack[head + lane] = Math.max(slack[head + lane], slack[tail + lane] - millis);
        slack[head + lane + 1] = Math.max(slack[head + lane + 1], slack[tail + lane + 1] - millis);
        slack[head + lane + 2] = Math.max(slack[head + lane + 2], slack[tail + lane + 2] - millis);
        slack[head + lane + 3] = Math.max(slack[head + lane + 3], slack[tail + lane + 3] - millis);
      }
    }
  }

  /// For each target, a bit for each lane in which it has at least the slack that it needs.
  void findHolders(int[] slack, int[] positions, int[] needed, int[] holders) {
    for (int target = 0; target < positions.length; target++) {
      int bits = 0;
      for (int lane = 0; lane < LANES; lane++) {
        bits |= ((needed[target] - 1 - slack[LANES * positions[target] + lane]) >>> 31) << lane;
      }
      holders[target] = bits;
    }
  }

  /// The sum over the lanes of a weight times the slack after a leg, up to `ramp` and shifted down.
  int blurredWeight(int[] slack, int position, int leg, int ramp, int shift, int[] weights) {
    int sum = 0;
    for (int lane = 0; lane < LANES; lane++) {
      sum +=
          weights[lane]
              * (Math.min(ramp, Math.max(0, slack[LANES * position + lane] - leg)) >> shift);
    }
    return sum;
  }

  /// The least difference between two [padded][VectorSwitch#padded] arrays.
  int leastLoss(int[] losses, int[] overlaps) {
    int least = Integer.MAX_VALUE;
    for (int slot = 0; slot < losses.length; slot++) {
      least = Math.min(least, losses[slot] - overlaps[slot]);
    }
    return least;
  }

  static ToLongFunction<RoadLoops> rehearsal() {
    int size = 256;
    var random = new SplittableRandom(1);
    int[] start = random.ints((long) LANES * size, 0, 1_000).toArray();
    int[] positions = random.ints(size, 0, size).toArray();
    int[] needed = random.ints(size, 1, 1_000).toArray();
    var arcs = new long[size];
    Arrays.setAll(arcs, tail -> TargetTiles.arc(tail, positions[tail], needed[tail] / 4));
    int[] slack = start.clone();
    var holders = new int[size];
    int[][] losses = {Arrays.copyOf(start, LANES), Arrays.copyOf(start, 3 * LANES)};
    return loops -> {
      System.arraycopy(start, 0, slack, 0, start.length);
      loops.relax(arcs, slack, LANES);
      loops.findHolders(slack, positions, needed, holders);
      long checksum = Arrays.hashCode(holders);
      for (int position = 0; position < size; position++) {
        checksum =
            31 * checksum + loops.blurredWeight(slack, position, needed[position], 300, 2, start);
        checksum += loops.leastLoss(losses[position % losses.length], needed);
      }
      return checksum;
    };
  }
}
