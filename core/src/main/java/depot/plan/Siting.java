package depot.plan;

import depot.geometry.Points;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import org.jspecify.annotations.Nullable;

/// Where a site may stand.
public sealed interface Siting {
  Siting ANYWHERE = new Anywhere();
  Siting AT_DROPS = new AtDrops();

  /// Farthest-first covers the drops within this many times its own lower bound.
  static int greedyFactor(Siting siting) {
    return siting instanceof Among ? 3 : 2;
  }

  /// Any point of the space.
  record Anywhere() implements Siting {}

  /// The coordinates of a covered drop, bit for bit.
  record AtDrops() implements Siting {}

  /// The coordinates of one of the candidates, bit for bit.
  final class Among implements Siting {
    public static final int MAX_CANDIDATES = 1_000_000;

    private final Points candidates;
    private @Nullable KdTree tree;

    public Among(Points candidates) {
      if (candidates.isEmpty() || candidates.size() > MAX_CANDIDATES) {
        throw new IllegalArgumentException(
            "there must be 1 to %s candidate sites, not %s"
                .formatted(MAX_CANDIDATES, candidates.size()));
      }
      this.candidates = candidates;
    }

    public Points candidates() {
      return candidates;
    }

    /// Over the candidates' vectors. Built once, by whoever needs it first.
    public synchronized KdTree tree() {
      if (tree == null) {
        tree = new KdTree(Vectors.of(candidates));
      }
      return tree;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Among that && candidates.equals(that.candidates);
    }

    @Override
    public int hashCode() {
      return candidates.hashCode();
    }

    @Override
    public String toString() {
      return "Among[%s candidates]".formatted(candidates.size());
    }
  }
}
