package depot.plan;

import depot.geometry.Points;
import depot.spatial.KdTree;
import depot.spatial.Vectors;
import org.jspecify.annotations.Nullable;

/// Where a site may stand.
public sealed interface Siting {

  /// A site may stand at any point of the space.
  Siting ANYWHERE = new Anywhere();

  /// A site must stand at a drop.
  Siting AT_DROPS = new AtDrops();

  /// The approximation ratio of farthest-first traversal: 3 among candidates, and otherwise 2.
  static int greedyFactor(Siting siting) {
    return siting instanceof Among ? 3 : 2;
  }

  /// Any point of the space.
  record Anywhere() implements Siting {}

  /// The coordinates of a covered drop, bit for bit.
  record AtDrops() implements Siting {}

  /// The coordinates of one of the candidates, bit for bit.
  final class Among implements Siting {

    /// The most candidate sites.
    public static final int MAX_CANDIDATES = 1_000_000;

    private final Points candidates;
    private @Nullable KdTree tree;

    /// Takes 1 to [#MAX_CANDIDATES] valid points.
    public Among(Points candidates) {
      if (candidates.isEmpty() || candidates.size() > MAX_CANDIDATES) {
        throw new IllegalArgumentException(
            "there must be 1 to %s candidate sites, not %s"
                .formatted(MAX_CANDIDATES, candidates.size()));
      }
      candidates.requireValid("the candidate sites");
      this.candidates = candidates;
    }

    /// The points where a site may stand.
    public Points candidates() {
      return candidates;
    }

    /// A k-d tree of the candidates' vectors, built on first use. It is for the planner, and its
    /// type is not exported.
    ///
    /// @hidden
    @SuppressWarnings({"exports", "InvalidBlockTag"})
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
