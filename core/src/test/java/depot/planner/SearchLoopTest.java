package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.query.LocalDropSource;
import depot.roads.RandomRoads;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/// What the loop does for every engine alike, on one thread and a clock of work.
class SearchLoopTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final ByRoad roads = ByRoad.on(RandomRoads.grid(30, 0, random));
  private final Points drops = RandomRoads.places(2_000, 30, random);

  private final List<UnaryOperator<Question>> rules =
      List.of(
          plain -> plain,
          plain -> plain.withCover(0.95),
          plain -> plain.withCapacity("150"),
          plain -> plain.withRoads(roads));

  private record Handover(Optional<SearchDraft> inherited, List<SearchDraft> sent)
      implements DraftHandover {
    @Override
    public void offer(SearchDraft draft) {
      sent.add(draft);
    }
  }

  @Test
  void aPlannerWithNoTimeLeftFinishesALostOnesPlan() {
    for (UnaryOperator<Question> rule : rules) {
      Question question = rule.apply(Question.of(20, 0.5).withThreads(1));
      var first = new Handover(Optional.empty(), new ArrayList<>());
      Plan whole = answer(question, question.seconds(), first);

      Plan finished =
          answer(question, 0, new Handover(Optional.of(first.sent.getLast()), new ArrayList<>()));

      assertThat(finished.factor()).as("%s", question.rules()).isLessThan(1.02 * whole.factor());
    }
  }

  @Test
  void theFewestSitesOnlyFallAndTheirSearchEndsAtTheFactorThatWasAsked() {
    for (UnaryOperator<Question> rule : rules) {
      double radius = rule.equals(rules.getLast()) ? 200 : 400;
      Question question = rule.apply(Question.fewestSites(radius).withSeconds(0.5));

      List<PlanProgress> whole = progress(question);

      assertThat(whole)
          .as("%s", question.rules())
          .extracting(PlanProgress::sites)
          .isSortedAccordingTo(Comparator.reverseOrder());
      assertThat(progress(question.withFactor(100)))
          .as("%s", question.rules())
          .hasSizeLessThan(whole.size());
    }
  }

  private List<PlanProgress> progress(Question question) {
    var reports = new ArrayList<PlanProgress>();
    var _ = KCenter.of(drops).reproducible(1).withProgress(reports::add).solve(question);
    return reports;
  }

  private Plan answer(Question question, double secondsLeft, DraftHandover handover) {
    var source =
        new LocalDropSource(
            drops.space(),
            LocalPlanner.of(List.of(Drops.of(drops))).partitions(),
            ForkJoinPool.commonPool());
    Plan plan =
        Plans.issued(
            new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 1)
                .answer(
                    question,
                    Deadline.after(secondsLeft, new WorkClock()),
                    null,
                    _ -> {},
                    handover));
    assertThat(KCenter.verify(plan, drops)).isEmpty();
    return plan;
  }
}
