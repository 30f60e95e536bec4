package depot.bound.raster;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Siting;
import depot.search.HoleMap;
import depot.search.Problem;
import depot.search.schedule.Scheduler;
import depot.verify.CertificateCheck;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RasterLpTest {
  /// Claims that drops fill everything, or nothing. The test checks weights, and not holes.
  private record SameEverywhere(double hole) implements HoleMap {
    @Override
    public double bound(double[] centre, double radius) {
      return hole;
    }

    @Override
    public double estimate(double[] centre, double radius) {
      return hole;
    }
  }

  /// The weights are far from feasible after so few rounds. They are checked for the greatest k
  /// that their total allows, scaled so that a ball may hold only what the proof claims.
  @ParameterizedTest
  @CsvSource({
    "90, 0, 30000, Infinity, 3, 2",
    "90, 0, 30000, 0.01, 1, 2",
    "-89, 170, 600000, 0.07, 3, 2",
    "0, 180, 600000, 0.01, 6, 2",
    "45, -180, 25, 0.03, 6, 2",
    "90, 0, 30000, 0.01, 2, 0.2",
    "0, 180, 600000, 0.01, 3, 0.2",
    "90, 0, 340000, 0.01, 3, 0.02",
    "-50, 180, 690000, 0.03, 2, 0.02",
    "45, -180, 25, 0.01, 4, 0.1",
    "-60, 20, 600000, 0.03, 3, 50"
  })
  void aProofLeavesNoBallTooHeavyHoweverPoorTheWeights(
      double latitude, double longitude, double bound, double holeBounds, int rounds, double work) {
    var chart = new Chart(Space.GEO, new double[] {latitude, longitude}, bound);
    var random = new SplittableRandom(rounds);
    var drops = new Points.Builder(Space.GEO);
    for (int drop = 0; drop < 5_000; drop++) {
      var vector = new double[3];
      var place = new double[2];
      chart.locate(random.nextDouble(-4, 4), random.nextDouble(-4, 4), vector);
      Space.GEO.locate(vector, 0, place, 0);
      drops.add(place, 0);
    }
    var problem = new Problem(Space.GEO, 1, Siting.ANYWHERE);

    Certificate proved =
        Scheduler.unlimited(2, 1)
            .compute(loop -> {
              var lp =
                  new RasterLp(problem, bound, new SameEverywhere(holeBounds * bound), work, loop);
              lp.setCandidates(drops.build(), drops.build());
              for (int round = 0; round < rounds; round++) {
                lp.run(Round.generating(Round.Effort.of(work), 0.6), bound);
              }
              return lp.prove().orElseThrow();
            });

    assertThat(proved.discs().isEmpty()).isEqualTo(Double.isInfinite(holeBounds));
    long total =
        Arrays.stream(proved.weights()).sum() + Arrays.stream(proved.discs().weights()).sum();
    long ballLimit = (long) (0x1p24 * TileProof.MAX_BALL_WEIGHT * (1 + 2e-6));
    int k = (int) (total / ballLimit) + 1;
    // One remote row brings the total to k balls exactly.
    long[] weights = Arrays.copyOf(proved.weights(), proved.rows().size() + 1);
    weights[proved.rows().size()] = k * ballLimit - total;
    Points remote =
        Points.of(Space.GEO, -latitude, longitude > 0 ? longitude - 180 : longitude + 180);
    var exact =
        new Certificate(
            proved.rows().concat(remote), weights, bound, proved.discs(), proved.centres());
    assertThat(new CertificateCheck(exact, k, Siting.ANYWHERE, null).objections(2))
        .allMatch(objection -> objection.contains("is not solid"));
    assertThat(k).isGreaterThan(10);
  }
}
