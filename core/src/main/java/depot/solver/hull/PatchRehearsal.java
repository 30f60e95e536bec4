package depot.solver.hull;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.HullSource.HullSummary;
import depot.search.schedule.Scheduler;
import depot.spatial.CellHulls;
import depot.spatial.HullBuilder;
import java.util.SplittableRandom;

/// Anneals sites on a synthetic island with a ragged shore.
public final class PatchRehearsal {
  private static final int EXPONENT = -4;
  private static final int CELLS_PER_SIDE = 256;
  private static final int DROPS_PER_CELL = 100;
  private static final int SITES = 500;
  private static final double RADIUS_CELLS = 5;
  private static final int ROUNDS = 60;

  private PatchRehearsal() {}

  /// Cools until the time is over, with the scheduler's workers.
  public static void run(Space space, Scheduler scheduler) {
    HullRegion region = island(space);
    double guess = region.surface().toDistance(RADIUS_CELLS);
    try (var remote = new RemotePatches(region, scheduler)) {
      scheduler.runAbortably(loop ->
          new HullAnnealer(region, Points.of(space), SITES, guess, ROUNDS, loop)
              .cool(scheduler.share(1), ROUNDS, remote));
    }
  }

  static HullRegion island(Space space) {
    var random = new SplittableRandom(0);
    var cells = new CellHulls.Builder();
    var hull = new HullBuilder();
    for (int cell = 0; cell < CELLS_PER_SIDE * CELLS_PER_SIDE; cell++) {
      int column = Integer.compress(cell, 0x5555);
      int row = Integer.compress(cell, 0xaaaa);
      double shore = 100 + 12 * StrictMath.sin(column / 4.0) * StrictMath.sin(row / 5.0);
      int places = 0;
      for (int drop = 0; drop < DROPS_PER_CELL; drop++) {
        double x = random.nextDouble();
        double y = random.nextDouble();
        double east = column + x - CELLS_PER_SIDE / 2.0;
        double north = row + y - CELLS_PER_SIDE / 2.0;
        if (east * east + north * north < shore * shore) {
          hull.add(HullBuilder.vertex((int) (x * HullBuilder.LAST), (int) (y * HullBuilder.LAST)));
          places++;
        }
      }
      if (places > 0) {
        hull.finish();
        cells.add(CellHulls.keyOf(column, row), places, hull);
      }
    }
    return new HullRegion(space, new HullSummary(EXPONENT, cells.build()));
  }
}
