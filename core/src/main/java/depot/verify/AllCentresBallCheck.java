package depot.verify;

import depot.geometry.Space;
import depot.plan.Certificate;
import depot.verify.CertificateCheck.OverweightBall;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RecursiveAction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Checks a certificate's weight limit for balls centred anywhere, by branch and bound over regions
/// of centres.
///
/// For a [CentreRegion] of centres, a row is in all of the balls, in none, or undecided. If the
/// rows of the first and last kinds together are within the limit, the region is pruned. If not, it
/// is halved, and each half tests the undecided rows again, until they are so few that
/// [SubsetEnumeration] can decide. Solid discs lower what the rows may weigh, as the [WeightLimit]
/// says. The radius is widened by the arithmetic's error, so a false certificate never passes; a
/// true one passes if it has a relative margin of 1e-9.
///
/// The centres at which a ball is only just overweight form a long, thin set, which halving is slow
/// to find. So periodically the search also weighs the one ball that [SubsetEnumeration] suggests.
/// That can only reject.
final class AllCentresBallCheck {
  private static final double MIN_REGION_PER_RADIUS = 1e-9;

  /// Weighing one ball tests every row, so it waits until the search has made this many times as
  /// many tests.
  private static final int TESTS_PER_ROW_BETWEEN_GUESSES = 64;

  /// Only smaller regions are tested against a hull. An ordinary certificate has few of them.
  private static final double MAX_HULL_REGION_PER_RADIUS = 1.0 / 64;

  /// The vectors of the rows, and then of the discs' centres.
  private final double[] vectors;

  private final long[] weights;
  private final boolean geo;
  private final Certificate certificate;
  private final ScaledDiscs discs;
  private final WeightLimit limit;
  private final CentreRegion rootRegion;
  private final double radius;
  private final double maxEnumerationRadius;
  private final double maxHullRadius;
  private final double minRegionRadius;
  private Runnable onRegion = () -> {};
  private Runnable onHullStep = () -> {};
  private volatile @Nullable OverweightBall found;

  AllCentresBallCheck(
      Certificate certificate, ScaledDiscs discs, long rowTotal, double discTotal, int k) {
    this.certificate = certificate;
    this.discs = discs;
    weights = certificate.weights();
    double bound =
        Math.clamp(
            certificate.lowerBound(), ReferenceGeometry.MIN_LENGTH, ReferenceGeometry.MAX_LENGTH);
    var geometry = new ReferenceGeometry(certificate.rows().space());
    geo = geometry.space() == Space.GEO;
    double[] given =
        DoubleStream.concat(
                DoubleStream.of(geometry.vectors(certificate.rows())),
                DoubleStream.of(geometry.vectors(discs.centres())))
            .toArray();
    vectors =
        geo ? given : EuclideanBox.closeGaps(given, Math.max(bound, discs.maxSupportRadius()));
    double error =
        (geo ? geometry.chordError() : EuclideanBox.error(vectors))
            + ReferenceGeometry.RELATIVE_ERROR * bound;
    double[] centres =
        Arrays.copyOfRange(vectors, weights.length * ReferenceGeometry.STRIDE, vectors.length);
    limit = new WeightLimit(discs, centres, error, rowTotal, discTotal, k);
    radius = geometry.chord(bound) + error;
    // In two dimensions halving is cheap, so subsets are enumerated only in tiny regions.
    maxEnumerationRadius = radius / (geometry.space().axes() > 2 ? 16 : 65_536);
    boolean solid = geometry.space().axes() > 2 && discs.count() == 0;
    maxHullRadius = solid ? MAX_HULL_REGION_PER_RADIUS * radius : 0;
    minRegionRadius = Math.max(MIN_REGION_PER_RADIUS * radius / 4, error);
    if (geo) {
      rootRegion = LatLonRectangle.globe(radius);
    } else if (discs.count() == 0) {
      rootRegion = EuclideanBox.around(vectors, radius);
    } else {
      // A kernel is not monotone, so the heaviest centre may lie outside the box of the vectors.
      double farthest = Arrays.stream(vectors).max().orElseThrow();
      rootRegion = EuclideanBox.aboutOrigin(farthest + discs.maxSupportRadius(), radius);
    }
  }

  /// @param onRegion is told of each region that is searched, and may throw
  AllCentresBallCheck metered(Runnable onRegion) {
    this.onRegion = onRegion;
    return this;
  }

  /// @param onHullStep is told of each step of a [HullSeparation], and may throw
  AllCentresBallCheck meteredInHulls(Runnable onHullStep) {
    this.onHullStep = onHullStep;
    return this;
  }

  Optional<OverweightBall> run(int threads) {
    try (var pool = new ForkJoinPool(threads)) {
      int[] allRows = IntStream.range(0, weights.length).toArray();
      pool.invoke(new RegionSearch(rootRegion, allRows, 0, allRows, limit.allDiscs()));
    }
    return Optional.ofNullable(found);
  }

  /// A depth-first search of one region, which forks a task for one half when other threads are
  /// idle.
  private final class RegionSearch extends RecursiveAction {
    private final CentreRegion start;
    private final long startInside;
    private final int[] startRows;
    private final int[] startDiscs;

    /// The undecided rows at each depth of the search, one list after another.
    private int[] stack;

    private long testsSinceGuess;
    private long testsSinceHullFailed;

    RegionSearch(
        CentreRegion start, int[] undecided, long inside, int[] nearRows, int[] nearDiscs) {
      this.start = start;
      this.stack = undecided;
      this.startInside = inside;
      this.startRows = nearRows;
      this.startDiscs = nearDiscs;
    }

    @Override
    protected void compute() {
      search(start, 0, stack.length, startInside, startRows, startDiscs);
    }

    /// @param inside the weight known to be in all the balls, beside the rows at `[from, to)`
    /// @param nearRows every row of some weight that may be in one of the balls, and others
    private void search(
        CentreRegion region, int from, int to, long inside, int[] nearRows, int[] nearDiscs) {
      onRegion.run();
      if (2 * to - from > stack.length) {
        stack = Arrays.copyOf(stack, 2 * (2 * to - from));
      }
      testsSinceGuess += to - from;
      testsSinceHullFailed += to - from;
      int[] rows = stack;
      int end = to;
      long maxWeight = inside;
      long minWeight = inside;
      for (int i = from; i < to; i++) {
        int row = rows[i];
        long maybe =
            allOnesIfNegative(
                region.excessOverNearestBall(vectors, row * ReferenceGeometry.STRIDE));
        long surely =
            allOnesIfNegative(
                region.excessOverFarthestBall(vectors, row * ReferenceGeometry.STRIDE));
        maxWeight += weights[row] & maybe;
        minWeight += weights[row] & surely;
        rows[end] = row;
        end += (int) (maybe & ~surely & 1);
      }
      WeightLimit.LocalLimit local = limit.near(region, nearDiscs);
      long allowed = local.throughout();
      if (maxWeight <= allowed || found != null) {
        return;
      }
      if (minWeight > local.atPoint() || region.boundingRadius() < minRegionRadius) {
        found =
            new OverweightBall(
                nameNearest(region), minWeight > local.atPoint() ? minWeight : maxWeight);
      } else if (region.boundingRadius() > maxEnumerationRadius
          || (end - to > SubsetEnumeration.MAX_ROWS
              ? maxWeight - excludedWeight(to, end) > allowed
                  && clumpsMayOutweigh(to, end, allowed - minWeight, region.boundingRadius())
              : mayOutweigh(to, end, allowed - minWeight))) {
        int[] near =
            inside == 0 && maxHullRadius > 0 ? Arrays.copyOfRange(stack, from, to) : nearRows;
        if (mayCentreSmallestBall(region, near)) {
          split(region, to, end, minWeight, near, local.discs());
        }
      }
    }

    /// False only if no overweight set of rows has the centre of its smallest enclosing ball here.
    /// If any ball is overweight then so is the one at such a centre, which another region has.
    ///
    /// That centre is in the convex hull of the set's farthest rows. The rows that are in all of
    /// the region's balls are not overweight, so the set has an undecided row, and with h for the
    /// region's radius, that is at least r − 2h from the centre. The farthest rows are therefore
    /// from r − 3h to r + h from the region's middle. Each margin below is wider by h, which is no
    /// less than the arithmetic's error. So of the thin lens between clumps of rows, only the part
    /// near their hull is searched.
    private boolean mayCentreSmallestBall(CentreRegion region, int[] nearRows) {
      double reach = region.boundingRadius();
      // After a failure it waits until the search has tested as many rows as that did.
      if (reach >= maxHullRadius || testsSinceHullFailed < nearRows.length) {
        return true;
      }
      double[] middle = region.middle();
      double inner = (radius - 4 * reach) * (radius - 4 * reach);
      double outer = (radius + 2 * reach) * (radius + 2 * reach);
      int[] farthest =
          IntStream.of(nearRows)
              .filter(row -> {
                double square = ReferenceGeometry.squaredChord(middle, 0, vectors, row);
                return inner <= square && square <= outer;
              })
              .toArray();
      var tests = new long[1];
      Runnable onStep =
          () -> {
            onHullStep.run();
            tests[0] += farthest.length;
          };
      if (HullSeparation.separates(vectors, farthest, middle, 2 * reach, onStep)) {
        return false;
      }
      testsSinceHullFailed = -tests[0];
      return true;
    }

    /// Some weight of the rows at `[from, to)` that no ball holds. It pairs off the weights of rows
    /// that are over a diameter apart, since a ball misses one of each pair. That decides the thin
    /// lens between two clumps of rows. It stops at a row that is far from none, as most are.
    private long excludedWeight(int from, int to) {
      double diameterSquared = 4 * radius * radius * (1 + ReferenceGeometry.RELATIVE_ERROR);
      var paired = new long[to - from];
      long excluded = 0;
      boolean anyFar = true;
      for (int a = from; a < to && anyFar; a++) {
        anyFar = paired[a - from] == weights[stack[a]];
        for (int b = from; b < to && paired[a - from] < weights[stack[a]]; b++) {
          if (ReferenceGeometry.squaredChord(vectors, stack[a], vectors, stack[b])
              > diameterSquared) {
            long pair =
                Math.min(
                    weights[stack[a]] - paired[a - from], weights[stack[b]] - paired[b - from]);
            paired[a - from] += pair;
            paired[b - from] += pair;
            excluded += pair;
            anyFar = true;
          }
        }
      }
      return excluded;
    }

    /// False only if the rows at `[from, to)` lie in a few clumps, each within `reach` of its first
    /// row, of which no ball holds more than this weight. A ball that holds a row holds the first
    /// of its clump too, once it is widened by the distance between them.
    private boolean clumpsMayOutweigh(int from, int to, long spareWeight, double reach) {
      var firsts = new double[SubsetEnumeration.MAX_ROWS * ReferenceGeometry.STRIDE];
      var clumpWeights = new long[SubsetEnumeration.MAX_ROWS];
      int clumps = 0;
      double widest = 0;
      for (int i = from; i < to; i++) {
        int clump = 0;
        while (clump < clumps
            && ReferenceGeometry.squaredChord(firsts, clump, vectors, stack[i]) > reach * reach) {
          clump++;
        }
        if (clump == SubsetEnumeration.MAX_ROWS) {
          return true;
        }
        if (clump == clumps) {
          int stride = ReferenceGeometry.STRIDE;
          System.arraycopy(vectors, stack[i] * stride, firsts, clumps++ * stride, stride);
        }
        widest = Math.max(widest, ReferenceGeometry.squaredChord(firsts, clump, vectors, stack[i]));
        clumpWeights[clump] += weights[stack[i]];
      }
      double widened = (radius + Math.sqrt(widest)) * (1 + ReferenceGeometry.RELATIVE_ERROR);
      int[] all = IntStream.range(0, clumps).toArray();
      return mayOutweigh(new SubsetEnumeration(firsts, clumpWeights, all, widened), spareWeight);
    }

    private boolean mayOutweigh(int from, int to, long spareWeight) {
      int[] rows = Arrays.copyOfRange(stack, from, to);
      return mayOutweigh(new SubsetEnumeration(vectors, weights, rows, radius), spareWeight);
    }

    private boolean mayOutweigh(SubsetEnumeration subsets, long spareWeight) {
      if (!subsets.mayOutweigh(spareWeight)) {
        return false;
      }
      if (testsSinceGuess >= (long) TESTS_PER_ROW_BETWEEN_GUESSES * weights.length) {
        testsSinceGuess = 0;
        weighBallAt(subsets.likeliestCentre());
      }
      return true;
    }

    private void split(
        CentreRegion region, int from, int to, long inside, int[] nearRows, int[] nearDiscs) {
      if (getSurplusQueuedTaskCount() > 0) {
        search(region.half(false), from, to, inside, nearRows, nearDiscs);
        search(region.half(true), from, to, inside, nearRows, nearDiscs);
      } else {
        var upper =
            new RegionSearch(
                region.half(true),
                Arrays.copyOfRange(stack, from, to),
                inside,
                nearRows,
                nearDiscs);
        upper.fork();
        search(region.half(false), from, to, inside, nearRows, nearDiscs);
        upper.join();
      }
    }
  }

  private void weighBallAt(double[] centre) {
    if (geo) {
      double length =
          Math.sqrt(
              ReferenceGeometry.squaredChord(centre, 0, new double[ReferenceGeometry.STRIDE], 0));
      Arrays.setAll(centre, axis -> centre[axis] * ReferenceGeometry.EARTH_RADIUS_METRES / length);
    }
    long weight = 0;
    int held = -1;
    for (int row = 0; row < weights.length; row++) {
      if (ReferenceGeometry.squaredChord(centre, 0, vectors, row) < radius * radius) {
        weight += weights[row];
        held = row;
      }
    }
    if (held >= 0 && weight > limit.near(centre, 0, limit.allDiscs()).atPoint()) {
      found = new OverweightBall(CertificateCheck.nameRow(certificate.rows(), held), weight);
    }
  }

  private String nameNearest(CentreRegion region) {
    int nearest =
        IntStream.range(0, vectors.length / ReferenceGeometry.STRIDE)
            .boxed()
            .min(
                Comparator.comparingDouble(
                    it -> region.excessOverFarthestBall(vectors, it * ReferenceGeometry.STRIDE)))
            .orElseThrow();
    return nearest < weights.length
        ? CertificateCheck.nameRow(certificate.rows(), nearest)
        : discs.name(nearest - weights.length);
  }

  private static long allOnesIfNegative(double value) {
    return Double.doubleToRawLongBits(value) >> 63;
  }
}
