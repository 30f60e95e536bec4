package depot.bound.lattice;

import depot.bound.tiling.WeightedTiling;
import depot.geometry.Points;
import depot.search.schedule.ParallelLoop;
import depot.search.schedule.Scheduler;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/// A smoothed packing programme for drops that fill a volume. It is a heuristic, and proves
/// nothing: its weights overload few real balls of a slightly smaller radius.
///
/// The rows are the drops nearest to the nodes of one [RotatedLattice]. Nodes outside the data all
/// choose drops on its faces and edges, where the best weights lie. The constraints are [SoftBalls]
/// centred on another lattice. Each requires that its weight and its *risk* add up to at most 1.
/// The risk allows for real balls that hold more than the soft one, and grows with the root of the
/// sum of the squared weights. Multiplicative primal-dual steps solve it, while the radius is
/// steered to a total weight of k. See journal/decisions/solid-volumes.md.
public final class SoftBallLp {
  /// How far outside the data the two lattices reach.
  private static final double ROW_REACH_RADII = 0.8;

  private static final double BALL_REACH_RADII = 0.6;
  private static final double BALLS_PER_SITE = 50;
  private static final double MIN_BALLS = 2_000;

  /// Between rounds the balls are shifted, the radius is corrected, and light rows are removed.
  private static final int MIN_ROUNDS = 2;

  private static final int MAX_ROUNDS = 4;
  private static final int STEPS_PER_ROUND = 12;
  private static final int STEPS_PER_RISK_UPDATE = 6;
  private static final double MIN_SHARE_OF_MEAN_WEIGHT = 0.1;
  private static final double PRICE_STEP = 0.9;

  /// Each step moves the logarithm of a price by this share of the way to that of an even price.
  private static final double PRICE_REGULARISATION = 0.05;

  private static final double MAX_RISK = 0.3;

  /// A small risk is this many times the root of the sum of the squared weights, for each axis.
  private static final double RISK_DEVIATIONS_PER_AXIS = 0.5;

  /// Keeps the risk's derivative finite in an empty ball.
  private static final double MIN_SQUARED_WEIGHT = 1e-5;

  /// Weights with a total of about k, for soft balls of a radius.
  ///
  /// @param drops the rows, by slot
  public record Fit(Points drops, WeightedTiling rows, double radius) {}

  private final int k;
  private final int axes;
  private final ParallelLoop loop;
  private final Vectors centres;
  private final double ballSpacing;
  private final double[] prices;
  private final double[] risks;

  private SoftBallLp(IndexedNet coarse, int k, double radius, ParallelLoop loop) {
    this.k = k;
    this.axes = coarse.drops().space().axes();
    this.loop = loop;
    var lattice = new RotatedLattice(coarse, BALL_REACH_RADII * radius, loop);
    this.ballSpacing = lattice.spacingFor(Math.max(MIN_BALLS, BALLS_PER_SITE * k));
    this.centres = lattice.nodes(ballSpacing).positions();
    this.prices = new double[centres.size()];
    this.risks = new double[centres.size()];
  }

  /// @param fine the drops that may become rows
  /// @param coarse a net of the same drops, which places the balls
  /// @param nodes how many the rows' lattice has
  /// @param radius a first guess
  /// @param rounds the span in which it may begin more rounds than the fewest
  public static Fit fit(
      IndexedNet fine,
      IndexedNet coarse,
      int k,
      double nodes,
      double radius,
      Scheduler rounds,
      ParallelLoop loop) {
    var lp = new SoftBallLp(coarse, k, radius, loop);
    Fit fit = firstRows(fine, nodes, radius, loop);
    for (int round = 0; round < (rounds.isOver() ? MIN_ROUNDS : MAX_ROUNDS); round++) {
      var balls = new SoftBalls(lp.shiftedCentres(), fit.rows.tiling(), fit.radius, loop);
      if (round == 0) {
        lp.startEvenly(balls, fit.rows.weights());
      }
      lp.iterate(balls, fit.rows.weights());
      fit = lp.steeredAndPruned(fit);
    }
    return fit;
  }

  /// Each node gives a weight of 1 to its nearest drop.
  private static Fit firstRows(IndexedNet net, double nodes, double radius, ParallelLoop loop) {
    var lattice = new RotatedLattice(net, ROW_REACH_RADII * radius, loop);
    var votes = new int[net.drops().size()];
    int[] nearest = lattice.nodes(lattice.spacingFor(nodes)).nearestDrops();
    loop.forEach(nearest.length, node -> nearest[node] = net.firstCopyOf(nearest[node]));
    for (int drop : nearest) {
      votes[drop]++;
    }
    int[] chosen = IntStream.range(0, votes.length).filter(drop -> votes[drop] > 0).toArray();
    double[] weights = IntStream.of(chosen).mapToDouble(drop -> votes[drop]).toArray();
    return tiled(net.drops().select(chosen), weights, radius);
  }

  private static Fit tiled(Points drops, double[] weights, double radius) {
    WeightedTiling rows = WeightedTiling.of(Vectors.of(drops), weights, radius);
    return new Fit(drops.select(rows.tiling().sources()), rows, radius);
  }

  /// A new shift for each round keeps the weights from fitting one set of balls.
  private Vectors shiftedCentres() {
    double[] shift = loop.random().doubles(axes, -ballSpacing / 4, ballSpacing / 4).toArray();
    var values = new double[centres.values().length];
    Arrays.setAll(values, at -> centres.values()[at] + shift[at % axes]);
    return new Vectors(axes, values);
  }

  /// Divides each weight by the mean weight of its balls, and sets prices that cover a row once.
  private void startEvenly(SoftBalls balls, double[] weights) {
    double[] counts = balls.exchange(weights, (_, _) -> 1);
    double[] sums = balls.exchange(weights, (_, weight) -> weight);
    Arrays.setAll(weights, row -> sums[row] > 0 ? weights[row] * counts[row] / sums[row] : 1);
    Arrays.fill(prices, 1 / Math.max(1, Arrays.stream(counts).average().orElse(1)));
  }

  /// A price grows while its ball is overloaded, and a weight while its row is covered less than
  /// once. The balls see the weights extrapolated by one step, which damps oscillation.
  private void iterate(SoftBalls balls, double[] weights) {
    double[] extrapolated = weights.clone();
    for (int done = 0; done < STEPS_PER_ROUND; done += STEPS_PER_RISK_UPDATE) {
      double[] riskSlopes = updateRisks(balls, weights);
      for (int step = 0; step < STEPS_PER_RISK_UPDATE; step++) {
        double[] cover = balls.exchange(extrapolated, this::updatePrice);
        loop.forEach(
            weights.length,
            row -> {
              double marginalCost = cover[row] + Math.min(1, riskSlopes[row] * weights[row]);
              double growth = StrictMath.exp(Math.max(1 - marginalCost, -1));
              weights[row] = Math.min(1, weights[row] * growth);
              extrapolated[row] = weights[row] * growth;
            });
      }
    }
  }

  private double updatePrice(int ball, double weight) {
    double overload = Math.min(weight + risks[ball] - 1, 1);
    double belowEven = StrictMath.log((double) k / prices.length / prices[ball]);
    prices[ball] *= StrictMath.exp(PRICE_STEP * overload + PRICE_REGULARISATION * belowEven);
    return prices[ball];
  }

  /// Returns for each row the derivative of its balls' priced risks by its weight, over that
  /// weight.
  private double[] updateRisks(SoftBalls balls, double[] weights) {
    double deviations = RISK_DEVIATIONS_PER_AXIS * axes;
    double[] squares = Arrays.stream(weights).map(weight -> weight * weight).toArray();
    return balls.exchange(
        squares,
        (ball, sum) -> {
          double root = Math.sqrt(sum + MIN_SQUARED_WEIGHT);
          double saturation = StrictMath.tanh(deviations * root / MAX_RISK);
          risks[ball] = MAX_RISK * saturation;
          return prices[ball] * (1 - saturation * saturation) * deviations / root;
        });
  }

  /// A ball's weight follows its volume, so the radius grows as the weights shrink to a total of k.
  private Fit steeredAndPruned(Fit fit) {
    WeightedTiling rows = fit.rows;
    double ratio = rows.total() / k;
    Arrays.setAll(prices, ball -> prices[ball] / ratio);
    double minWeight = MIN_SHARE_OF_MEAN_WEIGHT * ratio * k / rows.size();
    int[] kept =
        IntStream.range(0, rows.size()).filter(slot -> rows.weights()[slot] > minWeight).toArray();
    return tiled(
        fit.drops.select(kept),
        IntStream.of(kept).mapToDouble(slot -> rows.weights()[slot] / ratio).toArray(),
        fit.radius * StrictMath.pow(ratio, 1.0 / axes));
  }
}
