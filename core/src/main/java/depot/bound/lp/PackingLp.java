package depot.bound.lp;

import depot.bound.tiling.Neighbours;
import depot.bound.tiling.Tiling;
import depot.bound.tiling.Tiling.Tile;
import depot.bound.tiling.WeightedTiling;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// The linear programme behind a certificate: put the greatest total weight on drops, with at most
/// 1 in any ball. If the total is above k, then k balls cannot cover the drops.
///
/// It has a variable for every drop and a constraint for every centre, so only some of each are
/// held at a time: the *rows* and the *balls*. Both come and go while the solution carries over.
public final class PackingLp {
  private static final int SCALING_STEPS = 5;

  /// As shares of the mean weight: what a new row starts with, and below what any row is removed.
  private static final double NEW_ROW_WEIGHT_SHARE = 0.3;

  private static final double MIN_ROW_WEIGHT_SHARE = 0.01;

  /// The chance that a ball without a price stays for another round.
  private static final double SLACK_BALL_SURVIVAL = 0.75;

  private final Space space;
  private final FixedDepotFilter filter;
  private final ParallelLoop loop;
  private final IterativeScaling scaling;
  private Points drops;
  private WeightedTiling rows;
  private WeightedTiling balls;

  public PackingLp(Space space, FixedDepotFilter filter, ParallelLoop loop) {
    this.filter = filter;
    this.space = space;
    this.loop = loop;
    this.scaling = new IterativeScaling(loop);
    this.drops = Points.of(space);
    this.rows = WeightedTiling.of(Vectors.of(drops), new double[0], 0);
    this.balls = rows;
  }

  /// The drops that are rows, by slot.
  public Points drops() {
    return drops;
  }

  public WeightedTiling rows() {
    return rows;
  }

  WeightedTiling balls() {
    return balls;
  }

  /// Whether a tiled drop may be a row at this radius.
  boolean admits(Tiling drops, int slot, double radius) {
    return filter.admits(drops, slot, radius);
  }

  /// Replaces all the rows. The balls and their prices stay.
  public void restart(Points fresh, double[] weights, double radius) {
    rows = WeightedTiling.of(Vectors.of(fresh), weights, space.toChord(radius));
    drops = fresh.select(rows.tiling().sources());
  }

  /// Replaces all the rows, and gives each an even share of the ball around it.
  public void restartEvenly(Points fresh, double radius) {
    restart(fresh, new double[fresh.size()], radius);
    double chord = space.toChord(radius);
    List<Tile> tiles = rows.tiling().tiles();
    loop.forEach(
        tiles.size(),
        Neighbours::new,
        (near, index) -> {
          Tile tile = tiles.get(index);
          rows.tiling().gather(tile.box(), chord, near);
          for (int row = tile.from(); row < tile.to(); row++) {
            double[] squares = near.squaredChords(rows.values(), row);
            double density = 0;
            for (int i = 0; i < near.size; i++) {
              double depth = 1 - squares[i] / (chord * chord);
              density += depth + Math.abs(depth);
            }
            rows.weights()[row] = 0.7 / density;
          }
        });
  }

  /// Takes in balls, and improves the weights by [IterativeScaling].
  public void iterate(Vectors freshBalls, double radius, double stepSize) {
    iterate(Points.of(space), Integer.MAX_VALUE, freshBalls, radius, stepSize);
  }

  /// Takes in drops and balls, removes the lightest rows to keep within `capacity`, and improves
  /// the weights by [IterativeScaling].
  public void iterate(
      Points freshDrops, int capacity, Vectors freshBalls, double radius, double stepSize) {
    double chord = space.toChord(radius);
    loop.countWork(300L * (rows.size() + balls.size()));
    SplittableRandom random = loop.random().split();
    Runnable[] revisions = {
      () -> reviseRows(freshDrops, capacity, radius), () -> reviseBalls(freshBalls, chord, random)
    };
    loop.forEach(revisions.length, index -> revisions[index].run());
    scaling.solve(rows, balls, chord, stepSize, SCALING_STEPS);
  }

  private void reviseRows(Points fresh, int capacity, double radius) {
    double[] weights = rows.weights();
    double mean = rows.size() == 0 ? 1 : rows.total() / rows.size();
    double minWeight =
        Math.max(
            MIN_ROW_WEIGHT_SHARE * mean, weightQuantile(rows.size() + fresh.size() - capacity));
    int[] admitted =
        IntStream.range(0, rows.size()).filter(row -> admits(rows.tiling(), row, radius)).toArray();
    int[] kept = IntStream.of(admitted).filter(row -> weights[row] >= minWeight).toArray();
    // A few negligible rows are not worth tiling again for.
    if (!fresh.isEmpty() || admitted.length < rows.size() || kept.length < 0.98 * rows.size()) {
      rows =
          rows.revised(kept, Vectors.of(fresh), NEW_ROW_WEIGHT_SHARE * mean, space.toChord(radius));
      drops = drops.select(kept).concat(fresh).select(rows.tiling().sources());
    }
  }

  /// Estimates the weight below which lie `count` rows, or a third of them if that is fewer.
  private double weightQuantile(int count) {
    if (count <= 0 || rows.size() == 0) {
      return 0;
    }
    var sample = new double[Math.min(rows.size(), 2_000)];
    Arrays.setAll(sample, i -> rows.weights()[(int) ((long) i * rows.size() / sample.length)]);
    Arrays.sort(sample);
    return sample[(int) (sample.length * Math.min(1 / 3.0, (double) count / rows.size()))];
  }

  private void reviseBalls(Vectors fresh, double chord, SplittableRandom random) {
    double[] prices = balls.weights();
    int[] kept =
        IntStream.range(0, prices.length)
            .filter(ball -> prices[ball] > 0 || random.nextDouble() < SLACK_BALL_SURVIVAL)
            .toArray();
    balls = balls.revised(kept, fresh, 0, chord);
  }
}
