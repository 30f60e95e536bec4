package depot.bound.lp;

import static depot.spatial.Vec.below;
import static depot.spatial.Vec.square;

import depot.bound.tiling.Neighbours;
import depot.bound.tiling.Tiling;
import depot.bound.tiling.Tiling.Tile;
import depot.bound.tiling.WeightedTiling;
import depot.search.schedule.ParallelLoop;
import depot.spatial.Slack;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// Moves towards the greatest total weight of rows that overloads none of the given balls: the
/// entropic proximal point method, with one pass of Bregman's row action for each step.
///
/// Each ball has a *price*, and a row's *cover* is the sum of the prices of the balls that hold it.
/// A step multiplies each weight by exp(stepSize · (1 − cover)). The pass then takes the balls in
/// random order and scales each one's rows to a weight of 1, which raises its price, or lowers it
/// as far as zero. At a fixed point the weights solve the packing programme, and the prices its
/// dual, the fractional cover by balls.
///
/// Threads take blocks of neighbouring balls and share the weights without locks. A lost update
/// costs a little accuracy, and no proof rests on this class.
public final class IterativeScaling {
  private static final int BLOCKS_PER_THREAD = 4;

  /// No weight falls below this share of the mean, from which it can still recover.
  private static final double MIN_WEIGHT_SHARE = 1e-3;

  /// No price need exceed 1. With a small step size one can overshoot far, and would make a later,
  /// larger step diverge.
  private static final double MAX_PRICE = 2;

  private final ParallelLoop loop;
  private final List<BallBlock> blocks;

  public IterativeScaling(ParallelLoop loop) {
    this.loop = loop;
    this.blocks =
        IntStream.range(0, BLOCKS_PER_THREAD * loop.threads())
            .mapToObj(_ -> new BallBlock(loop.random().split()))
            .toList();
  }

  /// Changes the weights of the rows and the prices of the balls in place.
  public void solve(
      WeightedTiling rows, WeightedTiling balls, double chord, double stepSize, int steps) {
    double[] weights = rows.weights();
    double[] cover = new double[weights.length];
    List<Tile> tiles = balls.tiling().tiles();
    loop.forEach(
        blocks.size(),
        Neighbours::new,
        (near, index) -> {
          BallBlock block = blocks.get(index);
          List<Tile> own =
              tiles.subList(blockStart(tiles.size(), index), blockStart(tiles.size(), index + 1));
          block.fill(own, balls, rows.tiling(), chord, near);
          block.readPrices(balls.weights(), stepSize, cover);
        });
    double[] before = new double[weights.length];
    double floor = MIN_WEIGHT_SHARE * rows.total() / weights.length;
    for (int step = 0; step < steps; step++) {
      boolean first = step == 0;
      loop.forEach(
          blocks.size(),
          index -> {
            int end = blockStart(weights.length, index + 1);
            for (int row = blockStart(weights.length, index); row < end; row++) {
              // Scaling keeps the ratio equal to the exponential, so covers are summed only once.
              double growth =
                  first ? StrictMath.exp(stepSize * (1 - cover[row])) : weights[row] / before[row];
              before[row] = Math.clamp(weights[row], floor, Math.max(1, floor));
              weights[row] = before[row] * growth;
            }
          });
      loop.forEach(blocks.size(), index -> blocks.get(index).scale(weights));
    }
    loop.forEach(blocks.size(), index -> blocks.get(index).writePrices(balls.weights(), stepSize));
  }

  private int blockStart(int count, int block) {
    return (int) ((long) count * block / blocks.size());
  }

  /// The balls of consecutive tiles, each with the list of its rows.
  private final class BallBlock {
    private final SplittableRandom random;
    private int firstBall;
    private int[] starts = {0};
    private int[] members = new int[0];
    private int[] order = new int[0];

    /// exp(stepSize · price): what the ball has divided its rows' weights by.
    private double[] divisors = new double[0];

    BallBlock(SplittableRandom random) {
      this.random = random;
    }

    void fill(List<Tile> tiles, WeightedTiling balls, Tiling rows, double chord, Neighbours near) {
      firstBall = tiles.isEmpty() ? 0 : tiles.getFirst().from();
      starts = new int[tiles.isEmpty() ? 1 : tiles.getLast().to() - firstBall + 1];
      double limit = square(chord) * Slack.CONSTRUCTION;
      for (Tile tile : tiles) {
        loop.abortIfOver();
        rows.gather(tile.box(), Math.sqrt(limit), near);
        loop.countWork((20L + 2L * (tile.to() - tile.from())) * near.size);
        for (int ball = tile.from(); ball < tile.to(); ball++) {
          listRows(ball - firstBall, near.squaredChords(balls.values(), ball), limit, near);
        }
      }
    }

    private void listRows(int ball, double[] squares, double limit, Neighbours near) {
      int end = starts[ball];
      if (end + near.size > members.length) {
        members = Arrays.copyOf(members, (end + near.size) * 3 / 2);
      }
      for (int i = 0; i < near.size; i++) {
        members[end] = near.slots[i];
        end += below(squares[i], limit);
      }
      starts[ball + 1] = end;
    }

    void readPrices(double[] prices, double stepSize, double[] cover) {
      order = new int[starts.length - 1];
      divisors = new double[order.length];
      for (int ball = 0; ball < order.length; ball++) {
        int place = random.nextInt(ball + 1);
        order[ball] = order[place];
        order[place] = ball;
        double price = prices[firstBall + ball];
        divisors[ball] = price > 0 ? StrictMath.exp(stepSize * price) : 1;
        for (int at = starts[ball]; price > 0 && at < starts[ball + 1]; at++) {
          cover[members[at]] += price;
        }
      }
    }

    void scale(double[] weights) {
      loop.countWork(2L * starts[order.length]);
      for (int i = 0; i < order.length; i++) {
        int swapped = i + random.nextInt(order.length - i);
        int ball = order[swapped];
        order[swapped] = order[i];
        order[i] = ball;
        double divisor =
            Math.max(1, divisors[ball] * ballWeight(starts[ball], starts[ball + 1], weights));
        if (divisor != divisors[ball]) {
          multiply(starts[ball], starts[ball + 1], divisors[ball] / divisor, weights);
          divisors[ball] = divisor;
        }
      }
    }

    void writePrices(double[] prices, double stepSize) {
      for (int ball = 0; ball < divisors.length; ball++) {
        prices[firstBall + ball] = Math.min(MAX_PRICE, StrictMath.log(divisors[ball]) / stepSize);
      }
    }

    /// Four sums, so that each addition need not wait for the one before.
    private double ballWeight(int from, int to, double[] weights) {
      double a = 0;
      double b = 0;
      double c = 0;
      double d = 0;
      int at = from;
      for (; at + 3 < to; at += 4) {
        a += weights[members[at]];
        b += weights[members[at + 1]];
        c += weights[members[at + 2]];
        d += weights[members[at + 3]];
      }
      for (; at < to; at++) {
        a += weights[members[at]];
      }
      return a + b + c + d;
    }

    private void multiply(int from, int to, double factor, double[] weights) {
      for (int at = from; at < to; at++) {
        weights[members[at]] *= factor;
      }
    }
  }
}
