package depot.solver;

import depot.geometry.KdTree;
import depot.geometry.Vectors;
import java.util.Arrays;

/// Known drops that lie far from all sites, each with its *rivals*: the four nearest sites, one of
/// which stays the nearest as long as sites move only a little. For one thread.
final class Fringe {
  static final int RIVALS = 4;

  /// So many of the sites nearest to a bucket are tried first, to turn most drops away cheaply.
  private static final int LIKELY_SITES = 8;

  private final int components;
  private final Ints near = new Ints();
  private final Ints rivals = new Ints();
  private final double[] squares = new double[RIVALS];
  private final int[] nearest = new int[RIVALS];
  private double[] drops = new double[1024];
  private double[] nearSites = {};

  Fringe(int components) {
    this.components = components;
  }

  int size() {
    return rivals.size() / RIVALS;
  }

  /// Four components for each drop, those that the space lacks being zero.
  double[] drops() {
    return drops;
  }

  /// One of a drop's rivals, or -1 if it has fewer.
  int rival(int drop, int rank) {
    return rivals.get(drop * RIVALS + rank);
  }

  /// For each site, the drops of which it is a rival.
  Ints[] byRival(int siteCount) {
    var lists = new Ints[siteCount];
    Arrays.setAll(lists, _ -> new Ints());
    for (int at = 0; at < rivals.size(); at++) {
      if (rivals.get(at) >= 0) {
        lists[rivals.get(at)].add(at / RIVALS);
      }
    }
    return lists;
  }

  void clear() {
    rivals.clear();
  }

  /// Takes every `stride`-th drop of a bucket, if it is beyond a chord from every site.
  void collect(Bucket bucket, int first, int stride, double beyond, double[][] sites, KdTree tree) {
    if (first >= bucket.size()) {
      return;
    }
    double farthest = bucket.farthestFrom(sites[tree.nearest(bucket.centre(), 0)]);
    if (farthest <= beyond) {
      return;
    }
    near.clear();
    tree.within(bucket.centre(), 0, farthest + bucket.reach(), near::add);
    near.sortBy(site -> Arrows.squaredChord(sites[site], bucket.centre()));
    if (nearSites.length < near.size() * components) {
      nearSites = new double[2 * near.size() * components];
    }
    for (int i = 0; i < near.size(); i++) {
      System.arraycopy(sites[near.get(i)], 0, nearSites, i * components, components);
    }
    double[] values = bucket.vectors().values();
    for (int at = first * components; at < values.length; at += stride * components) {
      if (escapesLikelySites(values, at, beyond * beyond) && rank(values, at) > beyond * beyond) {
        add(values, at);
      }
    }
  }

  private boolean escapesLikelySites(double[] values, int at, double square) {
    for (int i = 0; i < Math.min(near.size(), LIKELY_SITES); i++) {
      if (Vectors.squaredChord(values, at, nearSites, i * components, components) <= square) {
        return false;
      }
    }
    return true;
  }

  /// Finds a drop's rivals, and returns its squared chord to the first.
  private double rank(double[] values, int at) {
    Arrays.fill(squares, Double.POSITIVE_INFINITY);
    Arrays.fill(nearest, -1);
    for (int i = 0; i < near.size(); i++) {
      double square = Vectors.squaredChord(values, at, nearSites, i * components, components);
      if (square < squares[RIVALS - 1]) {
        int rank = RIVALS - 1;
        for (; rank > 0 && square < squares[rank - 1]; rank--) {
          squares[rank] = squares[rank - 1];
          nearest[rank] = nearest[rank - 1];
        }
        squares[rank] = square;
        nearest[rank] = near.get(i);
      }
    }
    return squares[0];
  }

  private void add(double[] values, int at) {
    if (4 * size() == drops.length) {
      drops = Arrays.copyOf(drops, 2 * drops.length);
    }
    System.arraycopy(values, at, drops, 4 * size(), components);
    for (int site : nearest) {
      rivals.add(site);
    }
  }
}
