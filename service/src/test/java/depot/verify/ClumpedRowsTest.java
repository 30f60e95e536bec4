package depot.verify;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.verify.ScaledDiscs.InvalidDiscException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/// True certificates whose rows lie in tiny clumps, about a diameter apart.
class ClumpedRowsTest {
  private static final int ROWS_PER_CLUMP = 10;
  private static final double SPACING = 1e-6;
  private static final int MAX_REGIONS = 200_000;
  private static final int MAX_HULL_STEPS = 2_000_000;

  @Test
  void twoClumpsAreVerifiedInFewRegionsInFourDimensionsToo() throws InvalidDiscException {
    verifyIn(Space.EUCLIDEAN_2);
    verifyIn(Space.EUCLIDEAN_4);
  }

  /// Three clumps on the unit sphere make a thin triangle about its centre. It takes 50,000 steps.
  @Test
  void longWalksOverAThinHullAreNotRepeatedInEveryRegion() throws InvalidDiscException {
    var rows = new Points.Builder(Space.EUCLIDEAN_3);
    for (double clump : new double[] {0, Math.PI + 0.01, Math.PI - 0.2}) {
      for (int row = 0; row < 6; row++) {
        double tilt = row * (clump == 0 ? 0.01 : -0.01);
        double angle = clump + 1 + (row == 0 ? 0 : (row % 3 - 1) * 0.01);
        double level = Math.cos(tilt);
        rows.add(
            new double[] {Math.cos(angle) * level, Math.sin(angle) * level, Math.sin(tilt)}, 0);
      }
    }
    rows.add(new double[] {100, 0, 0}, 0);
    var weights = new long[rows.size()];
    Arrays.setAll(weights, row -> row < 18 ? 1 : 17);
    var certificate = new Certificate(rows.build(), weights, 1 - 1e-7);
    var steps = new AtomicLong();
    AllCentresBallCheck check =
        new AllCentresBallCheck(
                certificate, new ScaledDiscs(certificate, 1), Arrays.stream(weights).sum(), 0, 2)
            .meteredInHulls(() -> {
              if (steps.incrementAndGet() > MAX_HULL_STEPS) {
                throw new IllegalStateException("the steps are over " + MAX_HULL_STEPS);
              }
            });

    assertThat(check.run(1)).isEmpty();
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
