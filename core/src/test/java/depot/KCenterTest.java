package depot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Siting;
import depot.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KCenterTest {
  private static final Workload COURIER = Workload.named("courier", 20_000, 2, 1);
  private static final Points[] DROPS = {COURIER.partition(0), COURIER.partition(1)};
  private static final KCenter SOLVER = KCenter.of(DROPS);

  static Stream<Question> questions() {
    Points depots = DROPS[0].select(1, 2, 3);
    Points candidates = DROPS[1].select(IntStream.range(0, 500).toArray());
    return Stream.of(
            Question.sites(20),
            Question.sites(20).withSiting(Siting.AT_DROPS),
            Question.sites(20).withFixed(depots).withCandidates(candidates),
            Question.sites(20).withScope(new Scope(List.of(1), List.of(), List.of())),
            Question.sites(20).withOneRound(true),
            Question.fewestSites(400_000),
            Question.score(depots))
        .map(question -> question.within(Duration.ofMillis(100)));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void everyKindOfQuestionGetsAPlanThatVerifies(Question question) {
    assertThat(KCenter.verify(SOLVER.solve(question), DROPS)).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("questions")
  void aSeedFixesThePlan(Question question) {
    Plan first = SOLVER.reproducible(7).solve(question);
    Plan second = KCenter.of(DROPS).reproducible(7).solve(question.withThreads(3));

    assertThat(second.sites()).isEqualTo(first.sites());
    assertThat(second.certificate()).usingRecursiveComparison().isEqualTo(first.certificate());
    assertThat(KCenter.verify(first, DROPS)).isEmpty();
  }

  /// A loop of a search that counted no work would never end.
  @Test
  void aFixedAmountOfWorkEndsOnDegenerateInput() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 40; trial++) {
      Points drops = Shapes.awkward(Shapes.anySpace(random), random.nextInt(1, 60), random);
      Question question =
          Question.of(random.nextInt(1, 12), 0.02)
              .withSiting(
                  List.of(Siting.ANYWHERE, Siting.AT_DROPS, new Siting.Among(drops))
                      .get(trial % 3));
      Plan plan = KCenter.of(drops).reproducible(trial).solve(question);
      assertThat(KCenter.verify(plan, drops)).as("trial %s", trial).isEmpty();
    }
  }

  @Test
  void aPlanCanStartFromAnEarlierOneAndReportsItsProgress() {
    var reports = new ConcurrentLinkedQueue<PlanProgress>();
    Question question = Question.of(20, 0.1);
    Plan earlier = KCenter.of(DROPS[0]).solve(question);

    Plan later = SOLVER.withProgress(reports::add).solve(question, earlier);

    assertThat(later.movement()).isNotNull();
    assertThat(reports).isNotEmpty();
    assertThat(KCenter.verify(later, DROPS)).isEmpty();
  }

  @Test
  void aPlanForOtherDropsDoesNotVerify() {
    Plan plan = SOLVER.solve(Question.of(20, 0));

    assertThat(KCenter.verify(plan, DROPS[0], DROPS[1].concat(Points.of(Space.GEO, 0, 0))))
        .anyMatch(fault -> fault.contains("from its nearest site"));
    assertThat(KCenter.verify(plan, DROPS[0])).isNotEmpty();
  }

  @Test
  void badInputIsExplained() {
    Points plane = Points.of(Space.EUCLIDEAN_2, 0, 0);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KCenter.of(Points.of(Space.GEO, 91, 0)))
        .withMessage("partition 0: lat 91.0 is outside ±90");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KCenter.of(DROPS[0], plane))
        .withMessageContaining("partition 1 is of space euclidean:2");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Question.score(Points.of(Space.GEO, Double.NaN, 0)))
        .withMessageContaining("not a finite number");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SOLVER.solve(Question.sites(1).withFixed(plane)))
        .withMessageContaining("of space geo");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KCenter.of(Points.of(Space.GEO)).solve(Question.sites(1)))
        .withMessageContaining("no drops");
  }
}
