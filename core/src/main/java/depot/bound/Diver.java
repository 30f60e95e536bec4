package depot.bound;

import depot.bound.Tiling.Tile;
import depot.geometry.Space;
import depot.geometry.Vectors;
import depot.search.schedule.ParallelLoop;
import java.util.List;
import java.util.SplittableRandom;

/// Proposes balls in a volume, cheaply and everywhere. Random ones keep the weights smooth where
/// rows are dense. Greedy dives of a [BoxDescent] find the overlaps of heavy rows where they are
/// sparse.
record Diver(Space space, ParallelLoop loop) {
  private static final int OPERATIONS_PER_DIVE = 20_000;
  private static final double RANDOM_BALLS_FOR_A_ROW = 0.1;
  private static final double DIVES_FOR_UNIT_WEIGHT = 4;

  /// As parts of the radius: how far from its row a dive starts, and its first and last box.
  private static final double OFFSET = 0.8;

  private static final double FIRST_SIDE = 0.25;
  private static final double LAST_SIDE = 0.01;

  Vectors heavyBalls(Weighted rows, double radius) {
    List<Tile> tiles = rows.tiling().tiles();
    List<Worker> done =
        loop.forEach(
            tiles.size(),
            () -> new Worker(rows, radius),
            (worker, index) -> worker.visit(tiles.get(index)));
    return VectorList.join(space, done.stream().map(worker -> worker.found).toList());
  }

  private final class Worker {
    private final Weighted rows;
    private final double radius;
    private final VectorList found = new VectorList();
    private final SplittableRandom random = loop.random().split();
    private final BoxDescent search;

    Worker(Weighted rows, double radius) {
      this.rows = rows;
      this.radius = radius;
      this.search = new BoxDescent(rows, radius, LAST_SIDE * radius);
    }

    void visit(Tile tile) {
      for (int row = tile.from(); row < tile.to(); row++) {
        if (random.nextDouble() < RANDOM_BALLS_FOR_A_ROW) {
          found.add(beside(row, OFFSET * radius * random.nextDouble()));
        }
        if (random.nextDouble() < DIVES_FOR_UNIT_WEIGHT * rows.weights()[row]) {
          double[] low = beside(row, OFFSET * radius);
          double[] high = low.clone();
          for (int axis = 0; axis < low.length; axis++) {
            low[axis] -= FIRST_SIDE / 2 * radius;
            high[axis] += FIRST_SIDE / 2 * radius;
          }
          found.add(search.dive(new Box(low, high)));
          loop.countWork(OPERATIONS_PER_DIVE);
        }
      }
    }

    /// A point at this distance from a row in a random direction.
    private double[] beside(int row, double distance) {
      var point = new double[space.axes()];
      double squaredLength = Double.MIN_NORMAL;
      for (int axis = 0; axis < point.length; axis++) {
        point[axis] = random.nextGaussian();
        squaredLength += point[axis] * point[axis];
      }
      double scale = distance / Math.sqrt(squaredLength);
      for (int axis = 0; axis < point.length; axis++) {
        point[axis] = rows.values()[row * point.length + axis] + scale * point[axis];
      }
      return point;
    }
  }
}
