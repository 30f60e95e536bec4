package depot.lab.summaries;

import depot.geometry.Points;
import depot.search.NetSource.Coreset;
import depot.solver.greedy.FarthestFirst;
import java.util.stream.IntStream;

/// Greedy farthest-point: Gonzalez's traversal, carried on past k until the budget is full. The
/// error is the distance of the first point left out.
record GreedySubset(int budget) implements Thinning {
  @Override
  public Coreset thin(Points points) {
    Points picks = FarthestFirst.traverse(points, budget + 1);
    if (picks.size() <= budget) {
      return new Coreset(picks, 0);
    }
    double error =
        IntStream.range(0, budget)
            .mapToDouble(pick -> picks.distance(pick, picks, budget))
            .min()
            .orElseThrow();
    return new Coreset(picks.select(IntStream.range(0, budget).toArray()), error);
  }
}
