package depot.lab.summaries;

import depot.geometry.Points;
import depot.search.Sampler.Sample;
import depot.solver.FarthestFirst;
import java.util.stream.IntStream;

/// Greedy farthest-point: Gonzalez's traversal, carried on past k until the budget is full. The
/// error is the distance of the first point left out.
record GreedySubset(int budget) implements Thinning {
  @Override
  public Sample thin(Points points) {
    Points picks = FarthestFirst.traverse(points, budget + 1);
    if (picks.size() <= budget) {
      return new Sample(picks, 0);
    }
    double error =
        IntStream.range(0, budget)
            .mapToDouble(pick -> picks.distance(pick, picks, budget))
            .min()
            .orElseThrow();
    return new Sample(picks.select(IntStream.range(0, budget).toArray()), error);
  }
}
