package depot.bound.raster;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Siting;
import depot.search.HoleMap;
import depot.search.Problem;
import depot.search.Worker;
import depot.search.schedule.Scheduler;
import depot.search.schedule.TaskHost;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/// Runs sharded rounds and proofs on a round island of drops, which has both solid discs and a rim.
public final class ShardRehearsal {
  private static final double[] MIDDLE = {20, 20};
  private static final double ISLAND_RADIUS_UNITS = 2;
  private static final double ISLAND_RADIUS_BOUNDS = 6;
  private static final double HOLE_BOUNDS = 0.02;
  private static final int DROPS = 30_000;
  private static final int WORKERS = 3;

  private static final int GENERATION_ROUNDS = 8;
  private static final int CONVERGENCE_ROUNDS = 3;

  /// The work of each programme, from a quick one to that of a search of ten seconds.
  private static final List<Double> WORKS = List.of(0.6, 2.0, 10.0, 2.0, 10.0);

  private record Island(Space space, double radius) implements HoleMap {
    boolean holds(double[] centre, double margin) {
      return space.distance(centre, 0, MIDDLE, 0) + margin < radius;
    }

    @Override
    public double bound(double[] centre, double discRadius) {
      return holds(centre, discRadius)
          ? HOLE_BOUNDS * radius / ISLAND_RADIUS_BOUNDS
          : Double.POSITIVE_INFINITY;
    }

    @Override
    public double estimate(double[] centre, double discRadius) {
      return bound(centre, discRadius);
    }
  }

  private ShardRehearsal() {}

  /// @param checkpoint is run between small pieces of work, and may throw to end it
  public static void run(Space space, Runnable checkpoint) {
    double[] shore = {MIDDLE[0] + ISLAND_RADIUS_UNITS, MIDDLE[1]};
    var island = new Island(space, space.distance(shore, 0, MIDDLE, 0));
    Points drops = dropsOn(island);
    List<Worker> workers =
        Stream.generate(() -> new TaskHost(new ShardTask()).onCallersThread(checkpoint))
            .limit(WORKERS)
            .toList();
    var problem = new Problem(space, 1, Siting.ANYWHERE);
    double bound = island.radius() / ISLAND_RADIUS_BOUNDS;
    for (double work : WORKS) {
      Scheduler.unlimited(1, 0)
          .withWorkers(() -> workers)
          .runAbortably(
              loop -> solve(new RasterLp(problem, bound, island, work, loop), drops, work));
    }
  }

  private static Points dropsOn(Island island) {
    var random = new SplittableRandom(0);
    var drops = new Points.Builder(island.space());
    while (drops.size() < DROPS) {
      double[] drop = MIDDLE.clone();
      drop[0] += random.nextDouble(-2, 2) * ISLAND_RADIUS_UNITS;
      drop[1] += random.nextDouble(-2, 2) * ISLAND_RADIUS_UNITS;
      if (island.holds(drop, 0)) {
        drops.add(drop, 0);
      }
    }
    return drops.build();
  }

  private static void solve(RasterLp lp, Points drops, double work) {
    var effort = Round.Effort.of(work);
    lp.maxShards = WORKERS + 1;
    lp.setCandidates(drops, drops);
    for (int round = 1; round <= GENERATION_ROUNDS; round++) {
      lp.run(Round.generating(effort, (double) round / GENERATION_ROUNDS), lp.bound());
    }
    for (int round = 1; round <= CONVERGENCE_ROUNDS; round++) {
      lp.run(Round.converging(effort, (double) round / CONVERGENCE_ROUNDS), lp.bound());
    }
    var _ = lp.prove();
  }
}
