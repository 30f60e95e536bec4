package depot.roadsearch;

import static depot.roadsearch.RoadLoops.LANES;

import depot.roads.IntMap;
import depot.roads.MinHeap;
import depot.roadsearch.TargetTiles.Tile;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/// Sums weighted balls at every target, exactly, and finds in each ball the target that most
/// violates a limit of [#ONE] on that sum. All the balls that enter a tile are swept together.
///
/// Violations are compared with the balls' edges blurred. That prefers a target which will still
/// matter when the radius or the weights have moved a little.
final class TileSweep {
  /// The weight that stands for 1.
  static final int ONE = 1 << 20;

  private static final double BLUR_RADII = 0.04;
  private static final int MIN_EXCESS = ONE / 2000;
  private static final int MIN_SHORTFALL = ONE / 100;

  /// A blurred edge has at most this many bits of steps.
  private static final int RAMP_BITS = 8;

  /// A leg that leaves a target out.
  static final int IGNORED = -1;

  private final TargetTiles tiles;
  private final RoadLoops loops;
  private final int radius;
  private final int blur;
  private final boolean seeksExcess;
  private final IntUnaryOperator legs;
  private final int[] weights;

  /// For each ball, the tiles that it enters, ascending; and for each, pairs of position and time.
  private final int[][] entered;

  private final int[][][] seeds;

  /// The score and the target of the best violation in each ball, and then outside all in each
  /// tile.
  private final AtomicLongArray best;

  private final AtomicLongArray heaviest;

  private TileSweep(
      TargetTiles tiles,
      List<TripEnd> balls,
      int radius,
      boolean seeksExcess,
      IntUnaryOperator legs,
      RoadContext context) {
    ParallelLoop loop = context.loop();
    this.loops = context.loops();
    this.tiles = tiles;
    this.radius = radius;
    this.seeksExcess = seeksExcess;
    this.legs = legs;
    blur = (int) Math.max(1, BLUR_RADII * radius);
    weights = balls.stream().mapToInt(ball -> (int) (ONE * Math.min(2, ball.value))).toArray();
    entered = new int[weights.length][];
    seeds = new int[weights.length][][];
    best = new AtomicLongArray(weights.length + tiles.size());
    heaviest = new AtomicLongArray(weights.length);
    ThreadStates.forEach(
        loop,
        weights.length,
        () -> Map.entry(new IntMap(), new IntList()),
        (scratch, ball) ->
            findSeeds(ball, balls.get(ball).ball, scratch.getKey(), scratch.getValue()));
    int[][] ballsOf = Incidence.transpose(entered, tiles.size(), loop);
    ThreadStates.forEach(
        loop,
        tiles.size(),
        Sweeper::new,
        (sweeper, tile) -> {
          sweeper.run(tile, ballsOf[tile]);
          loop.countWork((20 + 1L * ballsOf[tile].length) * tiles.get(tile).size());
        });
  }

  /// Seeks the targets at which the balls weigh over [#ONE].
  ///
  /// @param legs for each target, a time that is added to its own
  static TileSweep forExcess(
      TargetTiles tiles, List<TripEnd> balls, int radius, int[] legs, RoadContext context) {
    return new TileSweep(tiles, balls, radius, true, target -> legs[target], context);
  }

  /// Seeks the targets at which they weigh less.
  ///
  /// @param legs for each target, a time that is added to its own, or [#IGNORED]
  static TileSweep forShortfall(
      TargetTiles tiles,
      List<TripEnd> balls,
      int radius,
      IntUnaryOperator legs,
      RoadContext context) {
    return new TileSweep(tiles, balls, radius, false, legs, context);
  }

  /// They may repeat.
  IntStream violators() {
    return IntStream.range(0, best.length())
        .filter(index -> best.get(index) != 0)
        .map(index -> MinHeap.item(best.get(index)));
  }

  /// After a search for excess: a ball's weight, divided by the greatest sum within it. With these
  /// weights, no target has over [#ONE].
  long safeWeight(int ball) {
    return (long) weights[ball] * ONE / Math.max(ONE, heaviest.get(ball));
  }

  private void findSeeds(int ball, int[] space, IntMap sizes, IntList found) {
    sizes.clear();
    found.clear();
    tiles.forEachOccurrence(
        space,
        radius + blur,
        true,
        (tile, position, millis) -> {
          int entry = sizes.entry(tile, 0);
          sizes.setValue(entry, sizes.value(entry) + 2);
          found.add(entry);
          found.add(position);
          found.add(millis);
        });
    var byEntry = new int[sizes.size()][];
    var own = new int[sizes.size()];
    for (int entry = 0; entry < own.length; entry++) {
      byEntry[entry] = new int[sizes.value(entry)];
      own[entry] = sizes.key(entry);
    }
    for (int at = 0; at < found.size(); at += 3) {
      int entry = found.get(at);
      sizes.setValue(entry, sizes.value(entry) - 2);
      byEntry[entry][sizes.value(entry)] = found.get(at + 1);
      byEntry[entry][sizes.value(entry) + 1] = found.get(at + 2);
    }
    Arrays.sort(own);
    entered[ball] = own;
    seeds[ball] = new int[own.length][];
    Arrays.setAll(seeds[ball], i -> byEntry[sizes.find(own[i])]);
  }

  private static void raise(AtomicLongArray values, int index, long value) {
    if (value > values.get(index)) {
      values.accumulateAndGet(index, value, Math::max);
    }
  }

  /// Up to [RoadLoops#LANES] of the balls in one tile.
  private final class Block {
    int[] slack = {};
    int[] holders = {};

    /// For each value of either byte of a target's holders, the weight of those balls.
    final int[] sums = new int[2 << Byte.SIZE];

    final int[] roughWeights = new int[LANES];

    void sweep(int index, int[] balls, int first, int[] needed, RoadLoops loops) {
      Tile tile = tiles.get(index);
      if (holders.length < tile.size()) {
        holders = new int[tile.size() + tile.size() / 4];
        slack = new int[LANES * holders.length];
      }
      Arrays.fill(slack, 0, LANES * tile.size(), 0);
      int lanes = Math.min(LANES, balls.length - first);
      for (int lane = 0; lane < lanes; lane++) {
        int ball = balls[first + lane];
        int[] own = seeds[ball][Arrays.binarySearch(entered[ball], index)];
        for (int at = 0; at < own.length; at += 2) {
          slack[LANES * own[at] + lane] = radius + blur - own[at + 1];
        }
        roughWeights[lane] = weights[ball] >> RAMP_BITS;
        int table = (lane / Byte.SIZE) << Byte.SIZE;
        int bit = 1 << (lane % Byte.SIZE);
        for (int lower = table; lower < table + bit; lower++) {
          sums[lower + bit] = sums[lower] + weights[ball];
        }
      }
      loops.relax(tile.arcs(), slack, lanes);
      loops.findHolders(slack, tile.positions(), needed, holders);
    }

    int weightAt(int target) {
      return sums[holders[target] & 0xff] + sums[0x100 + (holders[target] >> Byte.SIZE)];
    }
  }

  /// Sweeps one tile at a time.
  private final class Sweeper {
    private final List<Block> blocks = new ArrayList<>();
    private final int shift =
        Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(2 * blur) - RAMP_BITS);
    private int[] needed = {};
    private long[] sums = {};

    void run(int index, int[] balls) {
      if (seeksExcess && Arrays.stream(balls).mapToLong(ball -> weights[ball]).sum() <= ONE) {
        return;
      }
      Tile tile = tiles.get(index);
      int targets = tile.positions().length;
      if (needed.length < targets) {
        needed = new int[targets];
        sums = new long[targets];
      }
      for (int target = 0; target < targets; target++) {
        int leg = legs.applyAsInt(tile.firstTarget() + target);
        needed[target] = blur + Math.max(0, leg);
        sums[target] = leg == IGNORED ? ONE : 0;
      }
      for (int first = 0; first < balls.length; first += LANES) {
        if (blocks.size() == first / LANES) {
          blocks.add(new Block());
        }
        Block block = blocks.get(first / LANES);
        block.sweep(index, balls, first, needed, loops);
        for (int target = 0; target < targets; target++) {
          sums[target] += block.weightAt(target);
        }
      }
      findViolations(index, balls);
    }

    private void findViolations(int index, int[] balls) {
      Tile tile = tiles.get(index);
      var greatest = new long[balls.length];
      var scores = new long[balls.length];
      long outside = 0;
      for (int target = 0; target < tile.positions().length; target++) {
        long sum = sums[target];
        if (seeksExcess ? sum <= ONE : sum >= ONE - MIN_SHORTFALL) {
          continue;
        }
        long scored =
            seeksExcess && sum <= ONE + MIN_EXCESS
                ? 0
                : MinHeap.entry(score(tile, target, balls.length), tile.firstTarget() + target);
        outside = sum == 0 ? Math.max(outside, scored) : outside;
        for (int first = 0; first < balls.length; first += LANES) {
          for (int bits = blocks.get(first / LANES).holders[target]; bits != 0; bits &= bits - 1) {
            int holder = first + Integer.numberOfTrailingZeros(bits);
            greatest[holder] = Math.max(greatest[holder], sum);
            scores[holder] = Math.max(scores[holder], scored);
          }
        }
      }
      for (int holder = 0; holder < balls.length; holder++) {
        raise(heaviest, balls[holder], greatest[holder]);
        raise(best, balls[holder], scores[holder]);
      }
      best.set(weights.length + index, outside);
    }

    private int score(Tile tile, int target, int balls) {
      long blurred = 0;
      int leg = needed[target] - blur;
      for (int first = 0; first < balls; first += LANES) {
        Block block = blocks.get(first / LANES);
        blurred +=
            loops.blurredWeight(
                block.slack, tile.positions()[target], leg, 2 * blur, shift, block.roughWeights);
      }
      double weight = (double) (blurred << RAMP_BITS) / ((2 * blur) >> shift);
      double remoteness = 0.02 * leg / (radius + 1);
      return (int)
          Math.max(
              1,
              seeksExcess
                  ? (weight + (double) sums[target]) / 2
                  : (16 + remoteness) * ONE - weight);
    }
  }
}
