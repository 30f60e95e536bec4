package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.SolidDiscs;
import org.junit.jupiter.api.Test;

class PlanBodyTest {
  @Test
  void solidDiscsComeBackBitForBit() {
    Points points = Points.of(Space.EUCLIDEAN_2, 1, 2, 3, 4.5);
    var discs =
        new SolidDiscs(points, new double[] {0.7, 2}, new double[] {0.1, 0}, new long[] {5, 6});
    var certificate =
        new Certificate(points, new long[] {7, 8}, 1, discs, Certificate.Centres.ANYWHERE);
    Plan sample = SamplePlans.at(null, 1);
    var plan =
        Plan.builder(sample.question(), sample.sites(), 2)
            .issuedAt(sample.issuedAt())
            .coverage(sample.coverage())
            .missing(sample.missing())
            .certificate(certificate)
            .steps(sample.steps())
            .build();

    assertThat(PlanBody.of(plan).plan().certificate())
        .usingRecursiveComparison()
        .isEqualTo(certificate);
  }

  /// The next double is then farther off than any rounding to decimals.
  @Test
  void anEnormousFactorComesBack() {
    Plan sample = SamplePlans.at(null, 1);
    var weak = new Certificate(sample.sites().select(0), new long[] {1}, 3e-13);
    Plan plan = Plan.builder(sample.question(), sample.sites(), 2).certificate(weak).build();

    assertThat(PlanBody.of(plan).plan().factor()).isEqualTo(plan.factor()).isGreaterThan(1e12);
  }
}
