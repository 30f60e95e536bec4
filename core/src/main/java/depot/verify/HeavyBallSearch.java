package depot.verify;

import depot.geometry.Space;
import depot.plan.Certificate;
import depot.verify.CertificateCheck.HeavyBall;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RecursiveAction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Branch and bound over every centre that a ball could have, in search of one that holds more than
/// the allowed weight.
///
/// For a [CentreRegion] of centres, a row is in all of the balls, in none, or in doubt. If the rows
/// of the first and last kinds are light enough together, the region is cleared. If not, it is
/// halved, and the halves look again at the rows in doubt, until they are so few that
/// [SubsetEnumeration] can tell. Solid discs lower what the rows may weigh, as the [WeightLimit]
/// says. The radius is widened by the arithmetic's error, so a false certificate never passes; a
/// true one does if it has a part in a billion to spare.
///
/// The centres of a ball that only just holds too much form a needle, which halving is slow to hit.
/// So now and then the search also weighs the one ball that [SubsetEnumeration] suggests. That can
/// only reject.
final class HeavyBallSearch {
  private static final double FINEST = 1e-9;

  /// Weighing one ball tests every row, so it waits until the search has made this many times as
  /// many tests.
  private static final int TESTS_PER_ROW_BETWEEN_GUESSES = 64;

  /// Those of the rows, and then of the discs' centres.
  private final double[] vectors;

  private final long[] weights;
  private final boolean geo;
  private final Certificate certificate;
  private final ScaledDiscs discs;
  private final WeightLimit limit;
  private final CentreRegion everywhere;
  private final double radius;
  private final double settlingReach;
  private final double finest;
  private volatile @Nullable HeavyBall found;

  HeavyBallSearch(
      Certificate certificate, ScaledDiscs discs, long rowTotal, double discTotal, int k) {
    this.certificate = certificate;
    this.discs = discs;
    weights = certificate.weights();
    double bound =
        Math.clamp(
            certificate.lowerBound(), ReferenceGeometry.MIN_LENGTH, ReferenceGeometry.MAX_LENGTH);
    var ruler = new ReferenceGeometry(certificate.rows().space());
    geo = ruler.space() == Space.GEO;
    double[] given =
        DoubleStream.concat(
                DoubleStream.of(ruler.vectors(certificate.rows())),
                DoubleStream.of(ruler.vectors(discs.centres())))
            .toArray();
    vectors =
        geo ? given : EuclideanBox.closeGaps(given, Math.max(bound, discs.maxSupportRadius()));
    double error =
        (geo ? ruler.chordError() : EuclideanBox.error(vectors))
            + ReferenceGeometry.ROUNDING * bound;
    double[] centres =
        Arrays.copyOfRange(vectors, weights.length * ReferenceGeometry.STRIDE, vectors.length);
    limit = new WeightLimit(discs, centres, error, rowTotal, discTotal, k);
    radius = ruler.chord(bound) + error;
    // In two dimensions halving is cheap, and hardly ever needs help.
    settlingReach = radius / (ruler.space().axes() > 2 ? 16 : 65_536);
    finest = Math.max(FINEST * radius / 4, error);
    if (geo) {
      everywhere = LatLonRectangle.globe(radius);
    } else if (discs.count() == 0) {
      everywhere = EuclideanBox.around(vectors, radius);
    } else {
      // A kernel is not monotone, so the heaviest centre may lie outside the box of the vectors.
      double farthest = Arrays.stream(vectors).max().orElseThrow();
      everywhere = EuclideanBox.aboutOrigin(farthest + discs.maxSupportRadius(), radius);
    }
  }

  Optional<HeavyBall> run(int threads) {
    try (var pool = new ForkJoinPool(threads)) {
      int[] allRows = IntStream.range(0, weights.length).toArray();
      pool.invoke(new Descent(everywhere, allRows, 0, limit.allDiscs()));
    }
    return Optional.ofNullable(found);
  }

  /// A depth-first search of one region, which gives halves away when other threads are idle.
  private final class Descent extends RecursiveAction {
    private final CentreRegion start;
    private final long startInside;
    private final int[] startDiscs;

    /// The rows in doubt at each level of the descent, one list after another.
    private int[] stack;

    private long testsSinceGuess;

    Descent(CentreRegion start, int[] doubtful, long inside, int[] nearDiscs) {
      this.start = start;
      this.stack = doubtful;
      this.startInside = inside;
      this.startDiscs = nearDiscs;
    }

    @Override
    protected void compute() {
      search(start, 0, stack.length, startInside, startDiscs);
    }

    /// @param inside the weight known to be in all the balls, beside the rows at `[from, to)`
    private void search(CentreRegion region, int from, int to, long inside, int[] nearDiscs) {
      if (2 * to - from > stack.length) {
        stack = Arrays.copyOf(stack, 2 * (2 * to - from));
      }
      testsSinceGuess += to - from;
      int[] rows = stack;
      int end = to;
      long most = inside;
      long least = inside;
      for (int i = from; i < to; i++) {
        int row = rows[i];
        long maybe = allOnesIfNegative(region.outsideAll(vectors, row * ReferenceGeometry.STRIDE));
        long surely =
            allOnesIfNegative(region.outsideSome(vectors, row * ReferenceGeometry.STRIDE));
        most += weights[row] & maybe;
        least += weights[row] & surely;
        rows[end] = row;
        end += (int) (maybe & ~surely & 1);
      }
      WeightLimit.Local local = limit.near(region, nearDiscs);
      long allowed = local.throughout();
      if (most <= allowed || found != null) {
        return;
      }
      if (least > local.atPoint() || region.reach() < finest) {
        found = new HeavyBall(nameNearest(region), least > local.atPoint() ? least : most);
      } else if (end - to > SubsetEnumeration.MOST
          || region.reach() > settlingReach
          || mayOutweigh(to, end, allowed - least)) {
        split(region, to, end, least, local.discs());
      }
    }

    private boolean mayOutweigh(int from, int to, long room) {
      var few =
          new SubsetEnumeration(vectors, weights, Arrays.copyOfRange(stack, from, to), radius);
      if (!few.mayOutweigh(room)) {
        return false;
      }
      if (testsSinceGuess >= (long) TESTS_PER_ROW_BETWEEN_GUESSES * weights.length) {
        testsSinceGuess = 0;
        weighBallAt(few.likeliestCentre());
      }
      return true;
    }

    private void split(CentreRegion region, int from, int to, long inside, int[] nearDiscs) {
      if (getSurplusQueuedTaskCount() > 0) {
        search(region.half(false), from, to, inside, nearDiscs);
        search(region.half(true), from, to, inside, nearDiscs);
      } else {
        var upper =
            new Descent(region.half(true), Arrays.copyOfRange(stack, from, to), inside, nearDiscs);
        upper.fork();
        search(region.half(false), from, to, inside, nearDiscs);
        upper.join();
      }
    }
  }

  private void weighBallAt(double[] centre) {
    if (geo) {
      double length =
          Math.sqrt(
              ReferenceGeometry.squaredChord(centre, 0, new double[ReferenceGeometry.STRIDE], 0));
      Arrays.setAll(centre, axis -> centre[axis] * ReferenceGeometry.EARTH_METRES / length);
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
      found = new HeavyBall(CertificateCheck.nameRow(certificate.rows(), held), weight);
    }
  }

  private String nameNearest(CentreRegion region) {
    int nearest =
        IntStream.range(0, vectors.length / ReferenceGeometry.STRIDE)
            .boxed()
            .min(
                Comparator.comparingDouble(
                    it -> region.outsideSome(vectors, it * ReferenceGeometry.STRIDE)))
            .orElseThrow();
    return nearest < weights.length
        ? CertificateCheck.nameRow(certificate.rows(), nearest)
        : discs.name(nearest - weights.length);
  }

  private static long allOnesIfNegative(double value) {
    return Double.doubleToRawLongBits(value) >> 63;
  }
}
