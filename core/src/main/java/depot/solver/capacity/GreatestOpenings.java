package depot.solver.capacity;

import depot.geometry.Points;
import depot.plan.Siting;
import depot.search.IntList;
import depot.search.cells.Openings;
import depot.search.cells.Openings.Opening;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// Hands out the openings that are left, those of the greatest capacity first.
final class GreatestOpenings {
  private final CapacityProblem problem;
  private final Openings openings;
  private final TreeMap<Long, IntList> rowsByCapacity = new TreeMap<>();

  /// Of the rows of the greatest capacity, once they have been searched.
  private @Nullable KdTree tree;

  GreatestOpenings(CapacityProblem problem, Openings openings) {
    this.problem = problem;
    this.openings = openings;
    long[] capacities = problem.capacities().candidates();
    for (int row = 0; row < capacities.length; row++) {
      rowsByCapacity.computeIfAbsent(capacities[row], _ -> new IntList()).add(row);
    }
  }

  /// The nearest of them to a vector. There must be one.
  Opening takeNear(double[] vector) {
    Points place =
        problem.siting() instanceof Siting.Among among
            ? nearest(among.candidates(), vector)
            : problem.placeNear(vector);
    Opening opening = openings.at(place).orElseThrow();
    openings.take(opening);
    return opening;
  }

  private Points nearest(Points candidates, double[] vector) {
    while (true) {
      IntList rows = rowsByCapacity.sequencedValues().getLast();
      if (tree == null) {
        tree = new KdTree(Vectors.of(candidates.select(rows.toArray())));
      }
      int found = tree.nearestAmong(vector, 0, at -> openings.isFree(rows.get(at)));
      if (found >= 0) {
        return candidates.select(rows.get(found));
      }
      rowsByCapacity.pollLastEntry();
      tree = null;
    }
  }
}
