package depot.lab.summaries;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.NetSource.Coreset;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import java.util.BitSet;
import java.util.Optional;
import java.util.stream.IntStream;

/// Hochbaum and Shmoys's parametric pruning: for a guess r, keep a point and prune all within r of
/// it, until none is left. Bisection finds about the least r whose net fits the budget.
record PrunedNet(int budget) implements Thinning {
  private static final double TOLERANCE = 1.02;

  @Override
  public Coreset thin(Points points) {
    Space space = points.space();
    Vectors vectors = Vectors.of(points);
    var tree = new KdTree(vectors);
    double fits =
        TOLERANCE
            * Math.sqrt(
                IntStream.range(0, points.size())
                    .mapToDouble(point -> vectors.squaredChord(point, vectors.values(), 0))
                    .max()
                    .orElseThrow());
    double overflows = 0;
    Points net = points.select(0);
    for (int guess = 0; guess < 200 && fits > TOLERANCE * overflows; guess++) {
      double chord = overflows == 0 ? fits / 8 : Math.sqrt(fits * overflows);
      Optional<Points> pruned = prune(points, vectors, tree, chord);
      net = pruned.orElse(net);
      fits = pruned.isPresent() ? chord : fits;
      overflows = pruned.isPresent() ? overflows : chord;
    }
    return new Coreset(net, space.toDistance(fits + 2 * space.embeddingError()));
  }

  private Optional<Points> prune(Points points, Vectors vectors, KdTree tree, double chord) {
    var kept = new Points.Builder(points.space());
    var pruned = new BitSet();
    for (int point = 0; point < points.size(); point = pruned.nextClearBit(point + 1)) {
      if (kept.size() == budget) {
        return Optional.empty();
      }
      kept.add(points, point);
      tree.within(vectors.values(), vectors.offset(point), chord, pruned::set);
    }
    return Optional.of(kept.build());
  }
}
