package depot.planner;

import static depot.planner.PartialCoverTest.solve;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KCenter;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Capacity;
import depot.plan.FormatLevel;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.SiteColumns;
import depot.plan.SiteLabel;
import depot.plan.Siting;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/// Under a capacity, a candidate takes one depot unless the question allows more.
class CandidateLimitTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  /// Three drops at the origin.
  private static final Points TOWN = Points.of(PLANE, 0, 0, 0, 0, 0, 0);

  private static final Points PLOTS = Points.of(PLANE, 0, 0, 10, 0, 20, 0);
  private static final Question THREE = Question.of(3, 0.1).withCandidates(PLOTS).withCapacity("1");

  @Test
  void theRadiusAndItsBoundFollowTheLimit() {
    for (double seconds : List.of(0.0, 0.1)) {
      for (int each = 1; each <= 3; each++) {
        Plan plan = solve(THREE.withSeconds(seconds).withPerCandidate(each), TOWN);

        assertThat(plan.radius()).isBetween(30.0 - 10 * each, 30.001 - 10 * each);
        assertThat(plan.factor()).isLessThan(seconds == 0 ? 3 : 1.05);
      }
    }
  }

  @Test
  void theLeastShortageAtACandidateIsProved() {
    var drops = List.of(new Drops(PLOTS.select(0), null, new long[] {100_000_001}));

    Plan plan = KCenter.of(drops).reproducible(1).solve(THREE.withCapacity("100000"));

    assertThat(KCenter.verify(plan, drops)).isEmpty();
    assertThat(plan.factor()).isLessThan(2.1);
  }

  @Test
  void candidatesThatCannotHoldTheWeightAreRefused() {
    for (Question goal : List.of(Question.of(9, 0), Question.fewestSites(100).withSeconds(0))) {
      Question question = goal.withCandidates(PLOTS.select(0, 1)).withCapacity("1");

      assertThatThrownBy(() -> solve(question, TOWN))
          .hasMessageContainingAll("all 2 depots is 2", "--per-candidate");
      assertThat(solve(question.withPerCandidate(2), TOWN).sites().size()).isEqualTo(3);
    }
    assertThatThrownBy(
            () -> solve(Question.fewestSites(15).withCandidates(PLOTS).withCapacity("1"), TOWN))
        .hasMessageContainingAll("within the radius", "--per-candidate");
  }

  @Test
  void eachRowAtOneAddressIsACandidate() {
    Plan plan = solve(units(Question.of(2, 0), "1", "2", "0.5"), TOWN);

    assertThat(plan.labels()).extracting(SiteLabel::id).containsExactly(8L, 7L);
    assertThat(plan.labels())
        .extracting(it -> it.columns().get("capacity"))
        .containsExactly("2", "1");
    assertThat(solve(units(Question.of(3, 0), "1", "1", "1"), TOWN).labels())
        .extracting(SiteLabel::id)
        .containsExactly(7L, 8L, 9L);
  }

  @Test
  void aCandidateThatIsAFixedDepotIsOpenAlready() {
    Question beside = THREE.withFixed(Points.of(PLANE, -0.0, 0));

    assertThat(solve(beside, TOWN).radius()).isBetween(20.0, 20.001);
    assertThat(solve(beside.withPerCandidate(2), TOWN).radius()).isBetween(10.0, 10.001);
    assertThat(solve(THREE.withFixed(PLOTS), TOWN).newSites().size()).isZero();

    Question units =
        units(Question.of(2, 0).withFixed(PLOTS.select(0)), "1", "1", "1").withCapacity("1");
    var unit8 = new SiteColumns(Map.of("id", List.of("8")));
    assertThat(
            solve(
                    units.withColumns(
                        new SiteColumns.Given(
                            unit8, units.columns().candidates(), SiteColumns.NONE)),
                    TOWN)
                .labels())
        .extracting(SiteLabel::id)
        .containsExactly(8L, 7L, 9L);
  }

  @Test
  void aCrowdedTownSpillsOverAndTheBoundKnowsIt() {
    Points drops = square(1, 1_000, 0, 1).concat(square(2, 3_000, 0.6, 0.62));
    Question question =
        Question.of(60, 2).withCandidates(square(3, 150, 0, 1)).withCapacity("1.2x");

    Plan plan = solve(question, drops);

    assertThat(plan.lowerBound())
        .isGreaterThan(solve(question.withPerCandidate(60), drops).radius());
    assertThat(plan.factor()).isLessThan(1.1);
  }

  @Test
  void verifyChecksTheLimitThatAPlanStates() {
    Plan stacked = solve(THREE.withPerCandidate(3), TOWN);
    Plan once = solve(THREE, TOWN);

    assertThat(KCenter.verify(stating(1, stacked, THREE), TOWN))
        .anyMatch(fault -> fault.contains("more depots at"));
    assertThat(KCenter.verify(stating(3, stacked, THREE), TOWN))
        .anyMatch(fault -> fault.contains("its question says 1"));
    assertThat(KCenter.verify(stating(0, stacked, THREE), TOWN))
        .as("as release 0.3.0 made it")
        .isEmpty();
    assertThat(KCenter.verify(stating(2, once, THREE.withPerCandidate(2)), TOWN))
        .anyMatch(fault -> fault.contains("is not proved"));
    assertThat(KCenter.verify(stating(0, once, THREE), TOWN))
        .anyMatch(fault -> fault.contains("is not proved"));
  }

  @Test
  void aLimitNeedsCandidatesACapacityAndLevel7() {
    assertThatThrownBy(() -> Question.sites(2).withPerCandidate(2))
        .hasMessageContaining("needs a capacity");
    assertThatThrownBy(() -> THREE.withPerCandidate(0)).hasMessageContaining("perCandidate");
    assertThatThrownBy(() -> solve(THREE.withPerCandidate(2).withSiting(Siting.ANYWHERE), TOWN))
        .hasMessageContaining("needs candidate sites");
    assertThat(THREE.withPerCandidate(2).withCapacity("2").formatLevel())
        .isEqualTo(FormatLevel.RELEASE_0_4);
    assertThat(THREE.withPerCandidate(1).formatLevel()).isEqualTo(FormatLevel.RELEASE_0_2);
  }

  /// Three rows at the origin, with the ids 7 to 9.
  private static Question units(Question goal, String... capacities) {
    var table =
        new SiteColumns(Map.of("id", List.of("7", "8", "9"), "capacity", List.of(capacities)));
    return goal.withCandidates(TOWN)
        .withColumns(new SiteColumns.Given(SiteColumns.NONE, table, SiteColumns.NONE))
        .withCapacity("column");
  }

  private static Plan stating(int perCandidate, Plan plan, Question question) {
    return plan.toBuilder()
        .question(question)
        .addDetails(List.of(new Capacity.Outcome(false, 1_000, 0, perCandidate)))
        .build();
  }

  private static Points square(int seed, int drops, double low, double high) {
    return new Points(PLANE, new SplittableRandom(seed).doubles(2L * drops, low, high).toArray());
  }
}
