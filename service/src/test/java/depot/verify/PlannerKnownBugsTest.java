package depot.verify;

import static depot.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.SolidDiscs;
import depot.verify.ScaledDiscs.InvalidDiscException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/// The open bugs of the planner and the verifier. See "Known issues" in the README.
class PlannerKnownBugsTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  @Test
  void theVerifierKeepsFewOfTheDropsThatHaveYetToFillADisc() throws InvalidDiscException {
    var disc =
        new SolidDiscs(
            Points.of(PLANE, 0, 0), new double[] {2}, new double[] {0.002}, new long[] {1});
    var certificate =
        new Certificate(Points.of(PLANE), new long[0], 1, disc, Certificate.Centres.ANYWHERE);
    var check = new DiscSolidityCheck(new ScaledDiscs(certificate, 1), 1);
    var drops = new Points(PLANE, new SplittableRandom(1).doubles(200_000, -1, 1).toArray());

    check.accept(new ReferenceGeometry(PLANE).vectors(drops));

    expectFailure(
        "KL26",
        "the drops held",
        () -> assertThat(check.heldDrops()).as("the drops held").isLessThan(drops.size() / 2));
  }
}
