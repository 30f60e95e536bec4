package depot.solver.anneal;

import depot.search.IntList;
import depot.solver.index.DropBucket;
import depot.spatial.KdTree;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;

/// Drops of the working set that lie far from all sites, each with its four nearest sites. One of
/// those stays the nearest as long as sites move only a little. For one thread.
final class BandDrops {
  static final int NEAREST_SITES = 4;

  /// This many of the sites nearest to a bucket are tried first, to reject most drops cheaply.
  private static final int PREFILTER_SITES = 8;

  private final int components;
  private final IntList near = new IntList();
  private final IntList nearestSites = new IntList();
  private final double[] squares = new double[NEAREST_SITES];
  private final int[] nearest = new int[NEAREST_SITES];
  private double[] drops = new double[1024];
  private double[] nearSites = {};

  BandDrops(int components) {
    this.components = components;
  }

  int size() {
    return nearestSites.size() / NEAREST_SITES;
  }

  /// Four components for each drop, those that the space lacks being zero.
  double[] drops() {
    return drops;
  }

  /// One of a drop's nearest sites, or -1 if it has fewer.
  int nearestSite(int drop, int rank) {
    return nearestSites.get(drop * NEAREST_SITES + rank);
  }

  /// For each site, the drops that have it among their nearest.
  IntList[] bySite(int siteCount) {
    var lists = new IntList[siteCount];
    Arrays.setAll(lists, _ -> new IntList());
    for (int at = 0; at < nearestSites.size(); at++) {
      if (nearestSites.get(at) >= 0) {
        lists[nearestSites.get(at)].add(at / NEAREST_SITES);
      }
    }
    return lists;
  }

  void clear() {
    nearestSites.clear();
  }

  /// Takes every `stride`-th drop of a bucket, if it is beyond a chord from every site.
  void collect(
      DropBucket bucket, int first, int stride, double threshold, double[][] sites, KdTree tree) {
    if (first >= bucket.size()) {
      return;
    }
    double farthest = bucket.maxChordFrom(sites[tree.nearest(bucket.centre(), 0)]);
    if (farthest <= threshold) {
      return;
    }
    near.clear();
    tree.within(bucket.centre(), 0, farthest + bucket.radius(), near::add);
    near.sortBy(site -> Vec.squaredChord(sites[site], bucket.centre()));
    if (nearSites.length < near.size() * components) {
      nearSites = new double[2 * near.size() * components];
    }
    for (int i = 0; i < near.size(); i++) {
      System.arraycopy(sites[near.get(i)], 0, nearSites, i * components, components);
    }
    double[] values = bucket.vectors().values();
    for (int at = first * components; at < values.length; at += stride * components) {
      if (passesPrefilter(values, at, threshold * threshold)
          && rankSites(values, at) > threshold * threshold) {
        add(values, at);
      }
    }
  }

  private boolean passesPrefilter(double[] values, int at, double square) {
    for (int i = 0; i < Math.min(near.size(), PREFILTER_SITES); i++) {
      if (Vectors.squaredChord(values, at, nearSites, i * components, components) <= square) {
        return false;
      }
    }
    return true;
  }

  /// Finds a drop's nearest sites, and returns its squared chord to the first.
  private double rankSites(double[] values, int at) {
    Arrays.fill(squares, Double.POSITIVE_INFINITY);
    Arrays.fill(nearest, -1);
    for (int i = 0; i < near.size(); i++) {
      double square = Vectors.squaredChord(values, at, nearSites, i * components, components);
      if (square < squares[NEAREST_SITES - 1]) {
        int rank = NEAREST_SITES - 1;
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
      nearestSites.add(site);
    }
  }
}
