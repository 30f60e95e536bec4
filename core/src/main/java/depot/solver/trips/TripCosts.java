package depot.solver.trips;

import depot.geometry.Points;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.stream.IntStream;

/// The k-median objective on counted cells: the sum of each cell's weight times the chord from its
/// middle to the nearest depot.
public final class TripCosts {
  final Points middles;
  final Vectors cells;
  final long[] weights;
  final KdTree tree;

  public TripCosts(Points middles, long[] weights) {
    this.middles = middles;
    this.cells = Vectors.of(middles);
    this.weights = weights;
    this.tree = new KdTree(cells);
  }

  /// @param depots the fixed depots too
  public double total(Points depots) {
    return new Assignment(depots).total;
  }

  double chord(int cell, double[] vector, int offset) {
    return Math.sqrt(cells.squaredChord(cell, vector, offset));
  }

  /// The cost of serving some cells from one point.
  double of(int[] served, double[] vector) {
    double cost = 0;
    for (int cell : served) {
      cost += weights[cell] * chord(cell, vector, 0);
    }
    return cost;
  }

  /// Each cell's nearest depot.
  final class Assignment {
    final Vectors depots;
    final KdTree depotTree;
    final double[] chords = new double[weights.length];
    final int[][] served;
    final double total;

    Assignment(Points points) {
      depots = Vectors.of(points);
      depotTree = new KdTree(depots);
      var nearest = new int[weights.length];
      Arrays.parallelSetAll(nearest, cell -> depotTree.nearest(cells.values(), cells.offset(cell)));
      var counts = new int[points.size()];
      double sum = 0;
      for (int cell = 0; cell < nearest.length; cell++) {
        chords[cell] = chord(cell, depots.values(), depots.offset(nearest[cell]));
        sum += weights[cell] * chords[cell];
        counts[nearest[cell]]++;
      }
      total = sum;
      served = IntStream.of(counts).mapToObj(int[]::new).toArray(int[][]::new);
      for (int cell = 0; cell < nearest.length; cell++) {
        served[nearest[cell]][--counts[nearest[cell]]] = cell;
      }
    }
  }
}
