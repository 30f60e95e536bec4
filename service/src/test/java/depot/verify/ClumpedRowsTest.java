package depot.verify;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.verify.ScaledDiscs.InvalidDiscException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/// A true certificate whose rows lie in two tiny clumps, a diameter apart.
class ClumpedRowsTest {
  private static final int ROWS_PER_CLUMP = 10;
  private static final double SPACING = 1e-6;
  private static final int MAX_REGIONS = 200_000;

  @Test
  void twoClumpsAreVerifiedInFewRegionsInFourDimensionsToo() throws InvalidDiscException {
    verifyIn(Space.EUCLIDEAN_2);
    verifyIn(Space.EUCLIDEAN_4);
  }

  /// A ball holds 11 of the rows on the diagonal at most, and all the rows weigh 23.
  private static void verifyIn(Space space) throws InvalidDiscException {
    var rows = new Points.Builder(space);
    for (int row = 0; row < ROWS_PER_CLUMP; row++) {
      rows.add(onDiagonal(space, -row * SPACING), 0);
      rows.add(onDiagonal(space, 1 + row * SPACING), 0);
    }
    rows.add(onDiagonal(space, 100), 0);
    var weights = new long[rows.size()];
    Arrays.setAll(weights, row -> row < 2 * ROWS_PER_CLUMP ? 1 : 3);
    double bound = Math.sqrt(space.axes()) * (1 + (ROWS_PER_CLUMP - 0.5) * SPACING) / 2;
    var certificate = new Certificate(rows.build(), weights, bound);
    var regions = new AtomicLong();
    AllCentresBallCheck check =
        new AllCentresBallCheck(
                certificate, new ScaledDiscs(certificate, 1), Arrays.stream(weights).sum(), 0, 2)
            .metered(() -> {
              if (regions.incrementAndGet() > MAX_REGIONS) {
                throw new IllegalStateException("the regions searched are over " + MAX_REGIONS);
              }
            });

    assertThat(check.run(1)).isEmpty();
  }

  private static double[] onDiagonal(Space space, double coordinate) {
    var point = new double[space.axes()];
    Arrays.fill(point, coordinate);
    return point;
  }
}
