package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import depot.query.LocalDropSource;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

/// A planner finishes a question with several values of k from a lost planner's drafts.
class CurveTakeoverTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final Points DROPS =
      new Points(PLANE, new SplittableRandom(1).doubles(4_000).toArray());
  private static final Question QUESTION =
      Question.sites(List.of(10, 20, 30)).withSeconds(0.3).withThreads(1);

  /// @param k 0 for the whole question
  private record Drafts(int k, Map<Integer, SearchDraft> left, Map<Integer, SearchDraft> offered)
      implements DraftHandover {
    @Override
    public Optional<SearchDraft> inherited() {
      return Optional.ofNullable(left.get(k));
    }

    @Override
    public void offer(SearchDraft draft) {
      offered.put(k, draft);
    }

    @Override
    public DraftHandover forK(int k) {
      return new Drafts(k, left, offered);
    }
  }

  @Test
  void theSuccessorKeepsWhatWasFoundAndSpendsItsTimeOnTheRest() {
    var drafts = new ConcurrentHashMap<Integer, SearchDraft>();
    var _ = plan(QUESTION.seconds(), new Drafts(0, Map.of(), drafts));
    assertThat(drafts).containsOnlyKeys(10, 20, 30);
    drafts.remove(30);
    var later = new ConcurrentHashMap<Integer, SearchDraft>();

    Plan plan = plan(QUESTION.seconds() / 3, new Drafts(0, drafts, later));

    assertThat(later).containsOnlyKeys(30);
    assertThat(KCenter.verify(plan, DROPS)).isEmpty();
    assertThat(plan.smallerPlans()).hasSize(2);
    for (Plan smaller : plan.smallerPlans()) {
      assertThat(drafts)
          .hasEntrySatisfying(
              smaller.question().k(),
              draft -> {
                assertThat(smaller.radius()).isLessThan(draft.radius() * (1 + 1e-6));
                assertThat(smaller.lowerBound())
                    .isGreaterThanOrEqualTo(draft.certificate().lowerBound());
              });
    }
  }

  private static Plan plan(double secondsLeft, DraftHandover handover) {
    var source =
        new LocalDropSource(
            PLANE,
            LocalPlanner.of(List.of(Drops.of(DROPS))).partitions(),
            ForkJoinPool.commonPool());
    var planner = new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 1);
    Deadline deadline = Deadline.after(secondsLeft, new WorkClock());
    return Plans.issued(planner.answer(QUESTION, deadline, null, _ -> {}, handover));
  }
}
