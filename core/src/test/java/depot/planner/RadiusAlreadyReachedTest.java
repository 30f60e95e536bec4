package depot.planner;

import static depot.planner.PartialCoverTest.solve;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/// Fixed depots that reach a radius exactly need no further site.
class RadiusAlreadyReachedTest {
  private static final List<UnaryOperator<Question>> RULES =
      List.of(
          plain -> plain,
          plain -> plain.withCover(0.9),
          plain -> plain.withCapacity("1000000"),
          plain -> plain.withCapacity("2500"),
          plain -> plain.withCapacity("2500").withCover(0.9));

  @Test
  void aDropAtExactlyTheRadiusIsServed() {
    Points depot = Points.of(Space.EUCLIDEAN_2, 0, 0);
    Points drops = Points.of(Space.EUCLIDEAN_2, 300, 400, -500, 0);
    for (UnaryOperator<Question> rule : RULES) {
      Question question = rule.apply(Question.fewestSites(500).withSeconds(0).withFixed(depot));

      assertThat(solve(question, drops).k()).isZero();
      assertThat(solve(question.withCandidates(drops), drops).k()).isZero();
      assertThat(solve(question, drops.concat(Points.of(drops.space(), 9_000, 0))).k()).isOne();
    }
  }

  @Test
  void aFlowSplitsItsCellsUntilItKnows() {
    var ring = new Points.Builder(Space.EUCLIDEAN_2);
    for (int drop = 0; drop < 20_000; drop++) {
      ring.add(new double[] {500 * Math.cos(drop * 1e-5), 500 * Math.sin(drop * 1e-5)}, 0);
    }
    Question question =
        Question.fewestSites(500.0001).withFixed(Points.of(Space.EUCLIDEAN_2, 0, 0));

    assertThat(solve(question.withSeconds(0).withCapacity("20000"), ring.build()).k()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"GEO", "EUCLIDEAN_2"})
  void aPlanGivenBackWithItsOwnRadiusIsEnough(Space space) {
    var drops = new Points(space, new SplittableRandom(1).doubles(40_000, 10, 12).toArray());
    for (UnaryOperator<Question> rule : RULES) {
      Plan plan = solve(rule.apply(Question.of(10, 0.1)), drops);

      Plan again =
          solve(
              rule.apply(
                  Question.fewestSites(plan.radius()).withSeconds(0).withFixed(plan.sites())),
              drops);

      assertThat(again.k()).as("%s", plan.question().rules()).isZero();
    }
  }
}
