package depot.solver;

import depot.geometry.KdTree;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/// The known drops that lie far from all sites, in a [Fringe] for each thread. Where they are too
/// many, each collection draws a fresh sample.
final class Outskirts {
  private static final int BUCKETS_IN_A_RUN = 64;

  /// A band lies below the radius that this share of the cells keep.
  private static final double MOST_CELLS = 0.7;

  private final int dropsForASite;
  private final ParallelLoop loop;
  private final SplittableRandom random;
  private final Fringe[] fringes;

  /// One in so many known drops is sampled.
  private int stride;

  Outskirts(
      int dropsForASite,
      int firstStride,
      int components,
      ParallelLoop loop,
      SplittableRandom random) {
    this.dropsForASite = dropsForASite;
    this.stride = firstStride;
    this.loop = loop;
    this.random = random;
    fringes =
        Stream.generate(() -> new Fringe(components)).limit(loop.threads()).toArray(Fringe[]::new);
  }

  /// The top of the next band, given how far each site reaches. Where a few sites decide the
  /// radius, the rest must not drag the band away from them.
  static double nextRadius(double radius, double band, double[] reaches) {
    double[] sorted = Arrays.stream(reaches).sorted().toArray();
    return Math.max(
        sorted[(int) (MOST_CELLS * sorted.length)],
        Math.max(radius * (1 - band), sorted[sorted.length - 1] * (1 - 2 * band)));
  }

  Fringe[] collect(WorkingSet known, double[][] sites, double beyond) {
    var tree = new KdTree(Arrows.pack(sites));
    loop.countWork(100L * known.netSize() / stride + 1_000L * known.bucketCount());
    long seed = random.nextLong();
    loop.forEach(
        fringes.length,
        share -> {
          var own = new SplittableRandom(seed + share);
          fringes[share].clear();
          for (int bucket = 0; bucket < known.bucketCount(); bucket++) {
            if (bucket / BUCKETS_IN_A_RUN % fringes.length == share) {
              fringes[share].collect(
                  known.bucket(bucket), own.nextInt(stride), stride, beyond, sites, tree);
            }
          }
        });
    double all = (double) stride * Arrays.stream(fringes).mapToInt(Fringe::size).sum();
    stride = 1 + (int) (all / ((double) dropsForASite * sites.length));
    return fringes;
  }
}
