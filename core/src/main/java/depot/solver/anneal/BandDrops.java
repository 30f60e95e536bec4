package depot.solver.anneal;

import depot.search.IntList;
import depot.solver.index.DropBucket;
import depot.spatial.KdTree;
import depot.spatial.Slack;
import depot.spatial.Vec;
import java.util.Arrays;

/// Drops of the working set that lie far from all sites, each with its four nearest sites. One of
/// those stays the nearest as long as sites move only a little. For one thread.
final class BandDrops {
  static final int NEAREST_SITES = 4;

  /// The sites around one bucket are listed this many times as far out as it needs, so that the
  /// list serves the next few buckets too.
  private static final double LIST_REACH_FACTOR = 1.45;

  private final int components;
  private final IntList nearestSites = new IntList();
  private final int[] nearest = new int[NEAREST_SITES];
  private double[] drops = new double[1024];

  /// The sites within `listReach` of `listCentre`, and those of them that matter to one bucket.
  private final NearSiteList listed = new NearSiteList();

  private final NearSiteList near = new NearSiteList();
  private double[] listCentre = {};
  private double listReach;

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
    listed.size = 0;
  }

  /// Takes every `stride`-th drop of a bucket, if it is beyond a chord from every site.
  void collect(
      DropBucket bucket, int first, int stride, double threshold, double[][] sites, KdTree tree) {
    if (first >= bucket.size()) {
      return;
    }
    double drift =
        listed.size == 0
            ? Double.POSITIVE_INFINITY
            : Math.sqrt(Vec.squaredChord(listCentre, bucket.centre()));
    // No drop of the bucket is farther from its nearest site than this.
    double farthest = Math.sqrt(listed.measure(bucket.centre(), 0, components)) + bucket.radius();
    if (farthest > threshold && drift + farthest + bucket.radius() > listReach) {
      farthest = bucket.maxChordFrom(sites[tree.nearest(bucket.centre(), 0)]);
      listCentre = bucket.centre();
      listReach = LIST_REACH_FACTOR * (farthest + bucket.radius());
      listed.size = 0;
      tree.within(listCentre, 0, listReach, site -> listed.add(site, sites[site]));
      var _ = listed.measure(listCentre, 0, components);
    }
    if (farthest > threshold) {
      listed.copyWithin(Vec.square((farthest + bucket.radius()) * Slack.CHORD_SUM), near);
      collect(bucket.vectors().values(), first, stride, threshold * threshold);
    }
  }

  private void collect(double[] values, int first, int stride, double minSquare) {
    for (int at = first * components; at < values.length; at += stride * components) {
      if (near.measure(values, at, components) > minSquare) {
        near.findNearest(nearest);
        add(values, at);
      }
    }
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
