package depot.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.search.Deadline;
import depot.solver.greedy.FarthestFirst;
import depot.verify.Verifier;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Plans that start from given sites, or limit how many move. Every plan is verified.
class MoveLimitTest {
  private static final Points DROPS = Workload.named("courier", 20_000, 1, 1).partition(0);
  private static final Points GREEDY = FarthestFirst.traverse(DROPS, 100);
  private static final Question HUNDRED = Question.of(100, 1).withThreads(1);
  private static final Points THREE_AT_SEA = Points.of(Space.GEO, 30, -50, 10, -30, 0, -150);

  @Test
  void moreMovesBuyAShorterRadius() {
    List<Plan> plans =
        Stream.of(0, 30, 100)
            .map(moves -> plan(drops(), HUNDRED.withFrom(GREEDY).withMaxMoved(moves), null))
            .toList();

    assertThat(moved(plans.get(0))).isZero();
    assertThat(moved(plans.get(1))).isBetween(1, 30);
    assertThat(plans.get(1).radius()).isLessThan(0.95 * plans.get(0).radius());
    assertThat(plans.get(2).radius()).isLessThan(0.95 * plans.get(1).radius());
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void newPlacesTakeTheMovesOrTheQuestionIsRefused(double seconds) {
    GrowingDrops drops = drops();
    Plan earlier = plan(drops, HUNDRED, null);
    drops.save(THREE_AT_SEA);
    Question question = HUNDRED.withSeconds(seconds);

    assertThat(moved(plan(drops, question.withMaxMoved(3), earlier))).isEqualTo(3);
    assertThat(ask(drops, question.withMaxMoved(2), earlier))
        .isInstanceOf(PlanOutcome.Unanswerable.class);
  }

  /// A repair that moves every site needs no packing here, but the sites that stay do.
  @Test
  void farDropsDoNotCostTheBoundThatLetsTheOtherSitesStay() {
    Points square = Workload.named("uniform-2d", 3_000, 1, 20).partition(0);
    var drops = new GrowingDrops(square, Segment.of(square), 0);
    Question question = Question.of(50, 0).withThreads(1).withSiting(Siting.AT_DROPS);
    Plan earlier = plan(drops, question, null);
    drops.save(Points.of(square.space(), 100, 100, 200, 100, 300, 100));

    assertThat(moved(plan(drops, question.withMaxMoved(3), earlier))).isEqualTo(3);
  }

  @Test
  void dropsThatArriveAfterTheMovesAreSpentStillGetTheirSites() {
    GrowingDrops drops = drops();
    Points poor = plan(drops, HUNDRED.withSeconds(0.1), null).sites();
    drops.saveDuringNextSearch(THREE_AT_SEA);

    assertThat(moved(plan(drops, HUNDRED.withFrom(poor).withMaxMoved(4), null))).isBetween(3, 4);
  }

  static Stream<Question> otherQuestions() {
    return Stream.of(
        Question.of(60, 0.5),
        Question.of(150, 0.5),
        Question.of(150, 0),
        Question.of(100, 0.5).withSiting(Siting.AT_DROPS),
        Question.of(100, 0.5).withCandidates(FarthestFirst.traverse(DROPS, 1_000)),
        Question.of(5, 0.5).withFixed(GREEDY));
  }

  @ParameterizedTest
  @MethodSource("otherQuestions")
  void theGivenSitesNeedNotSuitTheQuestion(Question question) {
    Points from =
        question.fixed() != null ? GREEDY : Workload.named("courier", 100, 1, 2).partition(0);

    Plan plan = plan(drops(), question.withThreads(1).withFrom(from), null);

    assertThat(plan.factor())
        .isLessThan(question.seconds() > 0 ? 1.2 : question.guaranteedFactor());
    assertThat(requireNonNull(plan.movement()).fromPlan()).isZero();
  }

  @Test
  void aLimitWithNothingToStartFromIsRefused() {
    assertThat(ask(drops(), HUNDRED.withMaxMoved(5), null))
        .isInstanceOf(PlanOutcome.Unanswerable.class);
  }

  @Test
  void theVerifierRejectsAPlanThatMovesTooMany() {
    Plan plan = plan(drops(), HUNDRED.withFrom(GREEDY), null);
    var forged =
        plan.toBuilder()
            .question(plan.question().withMaxMoved(5))
            .movement(null)
            .leastSites(0)
            .build();

    assertThat(faults(forged, drops())).singleElement().asString().contains("at most 5 may");
  }

  private static int moved(Plan plan) {
    return requireNonNull(plan.movement()).moved();
  }

  private static GrowingDrops drops() {
    return new GrowingDrops(DROPS, Segment.of(DROPS), 0.001);
  }

  private static PlanOutcome ask(GrowingDrops drops, Question question, @Nullable Plan earlier) {
    return new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1)
        .answer(question, Deadline.after(question.seconds(), drops.clock), earlier, _ -> {});
  }

  private static Plan plan(GrowingDrops drops, Question question, @Nullable Plan earlier) {
    Plan plan = Plans.issued(ask(drops, question, earlier));
    assertThat(faults(plan, drops)).isEmpty();
    return plan;
  }

  private static List<String> faults(Plan plan, GrowingDrops drops) {
    var verifier = new Verifier(plan);
    drops.batches().forEach(batch -> verifier.accept(0, batch));
    return verifier.finish(Set.of(0), 2).faults();
  }
}
