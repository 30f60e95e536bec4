package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Points;
import depot.plan.Question;
import depot.plan.Siting;
import depot.search.Deadline;
import depot.solver.greedy.FarthestFirst;
import depot.solver.greedy.Recentring;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/// The greedy methods run before any scheduler, and must notice by themselves that a question has
/// been withdrawn.
class WithdrawalTest {
  private static final Points DROPS = Workload.named("uniform-2d", 20_000, 1, 1).partition(0);

  private final AtomicInteger checks = new AtomicInteger();

  private boolean afterSomeChecks() {
    return checks.incrementAndGet() > 500;
  }

  @Test
  void farthestFirstStopsBetweenTwoPicks() {
    assertThatThrownBy(() ->
            FarthestFirst.traverse(
                DROPS, Points.of(DROPS.space()), 2_000, 0, this::afterSomeChecks))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void recentringStopsWithinAPass() {
    Points sites = FarthestFirst.traverse(DROPS, 2_000);

    assertThatThrownBy(
            () -> new Recentring(DROPS, Siting.ANYWHERE, this::afterSomeChecks).improve(sites))
        .isInstanceOf(CancellationException.class);
  }

  @Test
  void aFirstPlanThatIsWithdrawnWhileItIsSolvedIsNotPublished() {
    var planner =
        new Planner(Plans.drops(List.of(DROPS)), PlanPublisher.ALONE, InstantSource.system(), 1);

    PlanOutcome outcome =
        planner.answer(
            Question.of(2_000, 0),
            Deadline.after(0, () -> 0).orWhen(this::afterSomeChecks),
            null,
            _ -> {});

    assertThat(outcome)
        .isEqualTo(new PlanOutcome.Unavailable("the request was cancelled", List.of()));
  }
}
