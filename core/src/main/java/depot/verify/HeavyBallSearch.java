package depot.verify;

import depot.geometry.Space;
import depot.plan.Certificate;
import depot.verify.CertificateCheck.Overload;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.RecursiveAction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/// Branch and bound over every centre that a ball could have, in search of one that holds more than
/// the allowed weight.
///
/// For a [CentreRegion] of centres, a row is in all of the balls, in none, or in doubt. If the rows
/// of the first and last kinds are light enough together, the region is cleared. If not, it is
/// halved, and the halves look again at the rows in doubt, until they are so few that
/// [SubsetEnumeration] can tell. The radius is widened by the arithmetic's error, so a false
/// certificate never passes; a true one does if it has a part in a billion to spare.
///
/// The centres of a ball that only just holds too much form a needle, which halving is slow to hit.
/// So now and then the search also weighs the one ball that [SubsetEnumeration] suggests. That can
/// only reject.
final class HeavyBallSearch {
  private static final double FINEST = 1e-9;

  /// Weighing one ball tests every row, so it waits until the search has made this many times as
  /// many tests.
  private static final int TESTS_PER_ROW_BETWEEN_GUESSES = 64;

  private final double[] vectors;
  private final long[] weights;
  private final long allowed;
  private final boolean geo;
  private final CentreRegion everywhere;
  private final double radius;
  private final double settlingReach;
  private final double finest;
  private volatile @Nullable Overload found;

  HeavyBallSearch(Certificate certificate, long allowed) {
    this.allowed = allowed;
    weights = certificate.weights();
    // Past these limits no two rows, or all of them, share a ball; and squares would not be
    // doubles.
    double bound = Math.clamp(certificate.lowerBound(), 1e-130, 1e30);
    var ruler = new ReferenceGeometry(certificate.rows().space());
    geo = ruler.space() == Space.GEO;
    double[] given = ruler.vectors(certificate.rows());
    vectors = geo ? given : EuclideanBox.closeGaps(given, bound);
    double error =
        (geo ? ruler.chordError() : EuclideanBox.error(vectors))
            + ReferenceGeometry.ROUNDING * bound;
    radius = ruler.chord(bound) + error;
    // In two dimensions halving is cheap, and hardly ever needs help.
    settlingReach = radius / (ruler.space().axes() > 2 ? 16 : 65_536);
    finest = Math.max(FINEST * radius / 4, error);
    everywhere = geo ? LatLonRectangle.globe(radius) : EuclideanBox.around(vectors, radius);
  }

  Optional<Overload> run(int threads) {
    try (var pool = new ForkJoinPool(threads)) {
      pool.invoke(new Descent(everywhere, IntStream.range(0, weights.length).toArray(), 0));
    }
    return Optional.ofNullable(found);
  }

  /// A depth-first search of one region, which gives halves away when other threads are idle.
  private final class Descent extends RecursiveAction {
    private final CentreRegion start;
    private final long startInside;

    /// The rows in doubt at each level of the descent, one list after another.
    private int[] stack;

    private long testsSinceGuess;

    Descent(CentreRegion start, int[] doubtful, long inside) {
      this.start = start;
      this.stack = doubtful;
      this.startInside = inside;
    }

    @Override
    protected void compute() {
      search(start, 0, stack.length, startInside);
    }

    /// @param inside the weight known to be in all the balls, beside the rows at `[from, to)`
    private void search(CentreRegion region, int from, int to, long inside) {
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
      if (most <= allowed || found != null) {
        return;
      }
      if (least > allowed || region.reach() < finest) {
        found = new Overload(nearestRow(region), least > allowed ? least : most);
      } else if (end - to > SubsetEnumeration.MOST
          || region.reach() > settlingReach
          || mayOutweigh(to, end, allowed - least)) {
        split(region, to, end, least);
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

    private void split(CentreRegion region, int from, int to, long inside) {
      if (getSurplusQueuedTaskCount() > 0) {
        search(region.half(false), from, to, inside);
        search(region.half(true), from, to, inside);
      } else {
        var upper = new Descent(region.half(true), Arrays.copyOfRange(stack, from, to), inside);
        upper.fork();
        search(region.half(false), from, to, inside);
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
    if (weight > allowed) {
      found = new Overload(held, weight);
    }
  }

  private int nearestRow(CentreRegion region) {
    return IntStream.range(0, weights.length)
        .reduce((a, b) ->
            region.outsideSome(vectors, a * ReferenceGeometry.STRIDE)
                    <= region.outsideSome(vectors, b * ReferenceGeometry.STRIDE)
                ? a
                : b)
        .orElseThrow();
  }

  private static long allOnesIfNegative(double value) {
    return Double.doubleToRawLongBits(value) >> 63;
  }
}
