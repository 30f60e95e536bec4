package depot.bound.volume;

import depot.bound.tiling.Tiling.Tile;
import depot.bound.tiling.WeightedTiling;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.spatial.BoundingBox;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import depot.spatial.Vectors.VectorList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/// Proposes balls in a volume, cheaply and everywhere. Random ones keep the weights smooth where
/// rows are dense. A [GreedyBoxDescent] finds the overlaps of heavy rows where they are sparse.
record HeuristicSeparation(Space space, ParallelLoop loop) {
  private static final int OPERATIONS_PER_DESCENT = 20_000;
  private static final double RANDOM_BALLS_PER_ROW = 0.1;
  private static final double DESCENTS_PER_UNIT_WEIGHT = 4;

  /// How far from its row a descent starts. The sides of its first and last box follow.
  private static final double START_OFFSET_RADII = 0.8;

  private static final double INITIAL_SIDE_RADII = 0.25;
  private static final double FINAL_SIDE_RADII = 0.01;

  Vectors heavyBalls(WeightedTiling rows, double radius) {
    List<Tile> tiles = rows.tiling().tiles();
    List<BallFinder> done =
        loop.forEach(
            tiles.size(),
            () -> new BallFinder(rows, radius),
            (worker, index) -> worker.visit(tiles.get(index)));
    return VectorList.join(space, done.stream().map(worker -> worker.found).toList());
  }

  private final class BallFinder {
    private final WeightedTiling rows;
    private final double radius;
    private final VectorList found = new VectorList();
    private final SplittableRandom random = loop.random().split();
    private final GreedyBoxDescent search;

    BallFinder(WeightedTiling rows, double radius) {
      this.rows = rows;
      this.radius = radius;
      this.search = new GreedyBoxDescent(rows, radius, FINAL_SIDE_RADII * radius);
    }

    void visit(Tile tile) {
      for (int row = tile.from(); row < tile.to(); row++) {
        if (random.nextDouble() < RANDOM_BALLS_PER_ROW) {
          found.add(randomPointNear(row, START_OFFSET_RADII * radius * random.nextDouble()));
        }
        if (random.nextDouble() < DESCENTS_PER_UNIT_WEIGHT * rows.weights()[row]) {
          double[] low = randomPointNear(row, START_OFFSET_RADII * radius);
          double[] high = low.clone();
          for (int axis = 0; axis < low.length; axis++) {
            low[axis] -= INITIAL_SIDE_RADII / 2 * radius;
            high[axis] += INITIAL_SIDE_RADII / 2 * radius;
          }
          found.add(search.descend(new BoundingBox(low, high)));
          loop.countWork(OPERATIONS_PER_DESCENT);
        }
      }
    }

    /// A point at this distance from a row in a random direction.
    private double[] randomPointNear(int row, double distance) {
      var direction = new double[space.axes()];
      Arrays.setAll(direction, _ -> random.nextGaussian());
      return Vec.plus(Vec.at(rows.tiling().vectors(), row), distance, Vec.unit(direction));
    }
  }
}
