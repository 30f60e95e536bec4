package depot.solver.anneal;

import depot.search.schedule.ParallelLoop;
import depot.solver.index.BucketIndex;
import depot.spatial.KdTree;
import depot.spatial.Vec;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/// Collects the drops that lie far from all sites, into [BandDrops] for each thread. Where they are
/// too many, each collection draws a fresh sample.
final class BandSampler {
  private static final int BUCKETS_PER_BATCH = 64;

  /// The band lies below this quantile of the clusters' radii.
  private static final double RADIUS_QUANTILE = 0.7;

  private final int dropsPerSite;
  private final ParallelLoop loop;
  private final SplittableRandom random;
  private final BandDrops[] byThread;

  /// One in this many indexed drops is sampled.
  private int stride;

  BandSampler(
      int dropsPerSite,
      int firstStride,
      int components,
      ParallelLoop loop,
      SplittableRandom random) {
    this.dropsPerSite = dropsPerSite;
    this.stride = firstStride;
    this.loop = loop;
    this.random = random;
    byThread =
        Stream.generate(() -> new BandDrops(components))
            .limit(loop.threads())
            .toArray(BandDrops[]::new);
  }

  /// The top of the next band, given each cluster's radius. It stays near the largest, so that the
  /// band includes the drops that decide the radius even if they belong to few clusters.
  static double nextRadius(double radius, double band, double[] clusterRadii) {
    double[] sorted = Arrays.stream(clusterRadii).sorted().toArray();
    return Math.max(
        sorted[(int) (RADIUS_QUANTILE * sorted.length)],
        Math.max(radius * (1 - band), sorted[sorted.length - 1] * (1 - 2 * band)));
  }

  BandDrops[] collect(BucketIndex index, double[][] sites, double threshold) {
    var tree = new KdTree(Vec.pack(sites));
    loop.countWork(100L * index.netSize() / stride + 1_000L * index.bucketCount());
    long seed = random.nextLong();
    loop.forEach(
        byThread.length,
        share -> {
          var own = new SplittableRandom(seed + share);
          byThread[share].clear();
          int step = BUCKETS_PER_BATCH * byThread.length;
          for (int from = BUCKETS_PER_BATCH * share; from < index.bucketCount(); from += step) {
            for (int at = from;
                at < Math.min(index.bucketCount(), from + BUCKETS_PER_BATCH);
                at++) {
              byThread[share].collect(
                  index.bucket(at), own.nextInt(stride), stride, threshold, sites, tree);
            }
          }
        });
    double all = (double) stride * Arrays.stream(byThread).mapToInt(BandDrops::size).sum();
    stride = 1 + (int) (all / ((double) dropsPerSite * sites.length));
    return byThread;
  }
}
