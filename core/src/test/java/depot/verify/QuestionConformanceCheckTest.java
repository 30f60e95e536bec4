package depot.verify;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Each claim is true at its limit, and rejected just past it. All points are on a line.
class QuestionConformanceCheckTest {
  @Test
  void noRowMayBeNearerThanTheBoundToAFixedDepot() {
    Points sites = line(-3, 5);
    Question question = question(1, 0, Siting.ANYWHERE, line(-3));

    assertThat(faults(question, sites, proof(3, 0, 10), 0)).isEmpty();
    assertThat(faults(question, sites, proof(3.001, 0, 10), 0))
        .singleElement()
        .asString()
        .contains("from a fixed depot");
    assertThat(faults(question, line(-2, 5), proof(3, 0, 10), 0))
        .singleElement()
        .asString()
        .contains("do not begin with");
  }

  @Test
  void onlyBallsAroundCandidatesCount() {
    Question question = question(1, 0, new Siting.Among(line(2, 20)), null);

    assertThat(faults(question, line(2), proof(8, 0, 10), 0)).isEmpty();
    assertThat(faults(question, line(2), proof(8.001, 0, 10), 0))
        .singleElement()
        .asString()
        .contains("not proved");
    assertThat(faults(question, line(3), proof(8, 0, 10), 0))
        .singleElement()
        .asString()
        .contains("not a candidate");
  }

  @Test
  void theBallsOfARadiusAreClosed() {
    Question question = question(0, 5, Siting.ANYWHERE, null);

    assertThat(faults(question, line(0, 10), proof(0, 0, 10.001), 2)).isEmpty();
    assertThat(faults(question, line(0, 10), proof(0, 0, 10), 2))
        .singleElement()
        .asString()
        .contains("not proved");
    assertThat(faults(question, line(0, 10), proof(0, 0, 10.001), 3)).isNotEmpty();
    assertThat(faults(question, line(0), proof(0), 1)).isNotEmpty();
    assertThat(faults(question(0, 0.9, Siting.ANYWHERE, null), line(0), proof(0, 0), 1))
        .singleElement()
        .asString()
        .contains("was asked for");
    assertThat(faults(question(0, 5, Siting.ANYWHERE, line(5)), line(5, 0), proof(0, 0), 1))
        .singleElement()
        .asString()
        .contains("from a fixed depot");
  }

  @Test
  void aScoreAddsNoSite() {
    assertThat(faults(question(0, 0, Siting.ANYWHERE, line(1)), line(1, 2), proof(0), 0))
        .isNotEmpty();
  }

  private static List<String> faults(
      Question question, Points sites, Certificate proof, int least) {
    var plan = Plan.builder(question, sites, 1).id(1).certificate(proof).leastSites(least).build();
    var faults = new VerificationErrors();
    new QuestionConformanceCheck(plan).report(faults);
    Verifier.certificateCheck(plan).objections(1).forEach(it -> faults.require(false, "%s", it));
    return faults.lines();
  }

  private static Question question(int k, double radius, Siting siting, @Nullable Points fixed) {
    return (k > 0
            ? Question.sites(k)
            : radius > 0 ? Question.fewestSites(radius) : Question.score(requireNonNull(fixed)))
        .withSeconds(0)
        .withSiting(siting)
        .withFixed(fixed);
  }

  private static Certificate proof(double bound, double... rows) {
    return new Certificate(line(rows), Arrays.stream(rows).mapToLong(_ -> 1).toArray(), bound);
  }

  private static Points line(double... xs) {
    return new Points(
        Space.EUCLIDEAN_2, Arrays.stream(xs).flatMap(x -> DoubleStream.of(x, 0)).toArray());
  }
}
