package depot.search;

import depot.geometry.KdTree;
import depot.geometry.Points;
import depot.geometry.Vectors;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/// Where a site may stand.
public sealed interface Siting {
  Siting ANYWHERE = new Anywhere();
  Siting AT_DROPS = new AtDrops();

  /// Any point of the space.
  record Anywhere() implements Siting {}

  /// The coordinates of a covered drop, bit for bit.
  record AtDrops() implements Siting {}

  /// The coordinates of one of the candidates, bit for bit.
  final class Among implements Siting {
    private final Points candidates;
    private @Nullable KdTree tree;

    public Among(Points candidates) {
      if (candidates.isEmpty()) {
        throw new IllegalArgumentException("there are no candidate sites to choose among");
      }
      this.candidates = candidates;
    }

    public Points candidates() {
      return candidates;
    }

    /// Over the candidates' vectors. Built once, by whoever needs it first.
    public synchronized KdTree tree() {
      if (tree == null) {
        tree = new KdTree(candidates.embed());
      }
      return tree;
    }

    /// The candidate nearest to each vector.
    public Points nearestTo(Vectors vectors) {
      KdTree index = tree();
      var nearest = new int[vectors.size()];
      Arrays.setAll(nearest, vector -> index.nearest(vectors.values(), vectors.offset(vector)));
      return candidates.select(nearest);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Among that && candidates.equals(that.candidates);
    }

    @Override
    public int hashCode() {
      return candidates.hashCode();
    }
  }
}
