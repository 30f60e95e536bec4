package depot.lab.faults.traffic;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.concurrent.atomic.AtomicInteger;

/// Drops planted farther from each other, and from all usual drops, than the usual drops are from
/// their sites once they have a few dozen. A plan with a site to spare for each must put one on
/// each. If it overlooks a batch that holds one, its true radius is far above the one it reports.
final class FarDrops {
  private static final int ROWS = 20;
  private static final int COLUMNS = 50;
  static final int MAX_DROPS = ROWS * COLUMNS;

  private final Space space;
  private final AtomicInteger planted = new AtomicInteger();

  FarDrops(Space space) {
    this.space = space;
  }

  int planted() {
    return Math.min(planted.get(), MAX_DROPS);
  }

  /// The next drop of a lattice; after [#MAX_DROPS] it starts over.
  Points plant() {
    int number = planted.getAndIncrement() % MAX_DROPS;
    int row = number % ROWS;
    int column = number / ROWS;
    if (space == Space.GEO) {
      // South of the courier's country, and at least 400 km apart.
      return Points.of(space, 12 - 3.7 * row, -180 + 7.2 * column);
    }
    var coordinates = new double[space.axes()];
    coordinates[0] = 10 + 5 * row;
    coordinates[1] = 10 + 5 * column;
    return new Points(space, coordinates);
  }
}
