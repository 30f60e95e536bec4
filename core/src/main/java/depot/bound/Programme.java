package depot.bound;

import depot.bound.Tiling.Tile;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Vectors;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/// The linear programme behind a certificate: put the greatest total weight on drops, with at most
/// 1 in any ball. If the total is above k, then k balls cannot cover the drops.
///
/// It has a variable for every drop and a constraint for every centre, so only some of each are
/// held at a time: the *rows* and the *balls*. Both come and go while the solution carries over.
final class Programme {
  private static final int STEPS = 5;

  /// A new row starts at this part of the mean weight, and any row leaves below the second.
  private static final double FRESH = 0.3;

  private static final double NEGLIGIBLE = 0.01;

  /// The chance that a ball without a price stays for another round.
  private static final double PATIENCE = 0.75;

  private final Space space;
  private final Clearance clearance;
  private final ParallelLoop loop;
  private final IterativeScaling scaling;
  private Points drops;
  private Weighted rows;
  private Weighted balls;

  Programme(Space space, Clearance clearance, ParallelLoop loop) {
    this.clearance = clearance;
    this.space = space;
    this.loop = loop;
    this.scaling = new IterativeScaling(loop);
    this.drops = Points.of(space);
    this.rows = Weighted.of(drops.embed(), new double[0], 0);
    this.balls = rows;
  }

  /// The drops that are rows, by slot.
  Points drops() {
    return drops;
  }

  Weighted rows() {
    return rows;
  }

  Weighted balls() {
    return balls;
  }

  /// Whether a tiled drop may be a row at this radius.
  boolean admits(Tiling drops, int slot, double radius) {
    return clearance.clears(drops, slot, radius);
  }

  /// Replaces all the rows. The balls and their prices stay.
  void restart(Points fresh, double[] weights, double radius) {
    rows = Weighted.of(fresh.embed(), weights, space.toChord(radius));
    drops = fresh.select(rows.tiling().sources());
  }

  /// Replaces all the rows, and gives each an even share of the ball around it.
  void restartEvenly(Points fresh, double radius) {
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
            double crowd = 0;
            for (int i = 0; i < near.size; i++) {
              double depth = 1 - squares[i] / (chord * chord);
              crowd += depth + Math.abs(depth);
            }
            rows.weights()[row] = 0.7 / crowd;
          }
        });
  }

  /// Takes in balls, and improves the weights by [IterativeScaling].
  void advance(Vectors freshBalls, double radius, double pace) {
    advance(Points.of(space), Integer.MAX_VALUE, freshBalls, radius, pace);
  }

  /// Takes in drops and balls, lets the lightest rows go to keep within `capacity`, and improves
  /// the weights by [IterativeScaling].
  void advance(Points freshDrops, int capacity, Vectors freshBalls, double radius, double pace) {
    double chord = space.toChord(radius);
    loop.countWork(300L * (rows.size() + balls.size()));
    SplittableRandom random = loop.random().split();
    Runnable[] revisions = {
      () -> reviseRows(freshDrops, capacity, radius), () -> reviseBalls(freshBalls, chord, random)
    };
    loop.forEach(revisions.length, index -> revisions[index].run());
    scaling.solve(rows, balls, chord, pace, STEPS);
  }

  private void reviseRows(Points fresh, int capacity, double radius) {
    double[] weights = rows.weights();
    double mean = rows.size() == 0 ? 1 : rows.total() / rows.size();
    double lightest = Math.max(NEGLIGIBLE * mean, lightest(rows.size() + fresh.size() - capacity));
    int[] clear =
        IntStream.range(0, rows.size()).filter(row -> admits(rows.tiling(), row, radius)).toArray();
    int[] kept = IntStream.of(clear).filter(row -> weights[row] >= lightest).toArray();
    // A few negligible rows are not worth tiling again for.
    if (!fresh.isEmpty() || clear.length < rows.size() || kept.length < 0.98 * rows.size()) {
      rows = rows.revised(kept, fresh.embed(), FRESH * mean, space.toChord(radius));
      drops = drops.select(kept).concat(fresh).select(rows.tiling().sources());
    }
  }

  /// Estimates the weight below which lie `count` rows, or a third of them if that is fewer.
  private double lightest(int count) {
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
            .filter(ball -> prices[ball] > 0 || random.nextDouble() < PATIENCE)
            .toArray();
    balls = balls.revised(kept, fresh, 0, chord);
  }
}
