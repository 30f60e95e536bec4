package depot.audit;

import depot.geometry.Space;
import depot.spatial.Vectors;
import java.util.Arrays;

/// The filter of Kanungo and others. Going down a segment's tree, each node keeps only its
/// *candidates*: the sites that may be nearest to some place under it.
///
/// It holds those of every node on the current path, each node's after its parent's. The first
/// range has all the sites.
final class CandidateSites {
  /// Trying this many candidates costs no more than a search for the nearest site.
  static final int MAX_TO_SCAN = 8;

  private final Space space;
  private final double[] vectors;
  private final int components;
  private final double[] squaredChords;
  private int[] sites;
  private long measured;

  CandidateSites(Space space, Vectors all) {
    this.space = space;
    this.vectors = all.values();
    this.components = all.components();
    this.squaredChords = new double[all.size()];
    this.sites = new int[2 * all.size()];
    Arrays.setAll(sites, site -> site);
  }

  int get(int index) {
    return sites[index];
  }

  /// Appends those of the candidates in `[from, to)` that matter in the ball, the one nearest its
  /// centre first, and returns where they end.
  int filter(BoundingBall ball, int from, int to) {
    if (2 * to - from > sites.length) {
      sites = Arrays.copyOf(sites, 2 * (2 * to - from));
    }
    int best = 0;
    for (int i = 0; i < to - from; i++) {
      squaredChords[i] = squaredChord(sites[from + i], ball.centre());
      best = squaredChords[i] < squaredChords[best] ? i : best;
    }
    int nearest = sites[from + best];
    int end = to;
    sites[end++] = nearest;
    for (int i = 0; i < to - from; i++) {
      int site = sites[from + i];
      if (i != best
          && !isBehindBisector(ball, site, squaredChords[i], nearest, squaredChords[best])) {
        sites[end++] = site;
      }
    }
    return end;
  }

  /// Whether the whole ball is on the nearest site's side of the plane midway to another site. The
  /// centre is (a² − b²) / 2|ab| from that plane; the 1e-12 outweighs the rounding of the squares.
  private boolean isBehindBisector(
      BoundingBall ball, int site, double square, int nearest, double minSquared) {
    double apart =
        Math.sqrt(
            Vectors.squaredChord(
                vectors, site * components, vectors, nearest * components, components));
    double embeddingMargin = 4 * space.embeddingError() * (Math.sqrt(square) + ball.chord());
    return square * (1 - 1e-12) - minSquared > 2 * ball.chord() * apart + embeddingMargin;
  }

  double squaredChord(int site, double[] vector) {
    measured++;
    return Vectors.squaredChord(vectors, site * components, vector, 0, components);
  }

  /// How often a site has been measured against a vector.
  long measured() {
    return measured;
  }
}
