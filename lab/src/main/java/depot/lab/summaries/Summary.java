package depot.lab.summaries;

import depot.geometry.Points;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.search.NetSource.Coreset;
import java.util.List;
import java.util.stream.IntStream;

/// A composable summary under a hard budget: a subset of real drops that carries its own error.
interface Summary<S> {
  S of(Points drops);

  S merge(S left, S right);

  Coreset sample(S summary);

  /// Merges the partitions' summaries in a balanced binary tree, the deepest worth building.
  default CoveredResult<S> inBinaryTree(List<Points> partitions, int from, int to) {
    if (to - from == 1) {
      Points drops = partitions.get(from);
      return new CoveredResult<>(Coverage.of(new Coverage.Entry(from, 1, drops.size())), of(drops));
    }
    int[] bounds = {from, (from + to) / 2, to};
    List<CoveredResult<S>> halves =
        IntStream.range(0, 2)
            .parallel()
            .mapToObj(half -> inBinaryTree(partitions, bounds[half], bounds[half + 1]))
            .toList();
    CoveredResult<S> left = halves.getFirst();
    CoveredResult<S> right = halves.getLast();
    return new CoveredResult<>(
        left.coverage().disjointUnion(right.coverage()), merge(left.result(), right.result()));
  }

  static List<Summary<?>> all(int budget) {
    return List.of(new GridNet(budget), new GreedySubset(budget), new PrunedNet(budget));
  }
}
