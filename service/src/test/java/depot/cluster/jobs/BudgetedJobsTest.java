package depot.cluster.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.archive.Requester;
import depot.plan.Question;
import depot.planner.DraftHandover;
import depot.query.HeapBudget;
import depot.search.Deadline;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class BudgetedJobsTest {
  private static final long MIB = 1 << 20;
  private static final RequestState END = new RequestState.Withdrawn();

  private final HeapBudget budget = new HeapBudget(96 * MIB);
  private final AtomicBoolean ranOut = new AtomicBoolean();
  private final List<String> warnings = new CopyOnWriteArrayList<>();

  /// The threads that get a core in time to see that.
  private volatile Predicate<Thread> awake = _ -> true;

  private final class Reserve implements HeapWatchdog.Reserve {
    @Override
    public boolean isGone() {
      return ranOut.get() && awake.test(Thread.currentThread());
    }

    @Override
    public void forget() {
      ranOut.set(false);
    }

    @Override
    public void maintain(boolean halved) {}
  }

  @Test
  void aQuestionThatCannotFitIsRefusedWithTheHeapThatItNeeds() {
    assertThat(ask(100_000, _ -> {}))
        .isInstanceOf(RequestState.Unanswerable.class)
        .asString()
        .contains("at least 131 MB", "has 96 MB");
  }

  @Test
  void whatIsIdleGivesWayOnlyToAPlanThatNeedsItsRoom() {
    var idle = budget.keep(30 * MIB, "a map");
    assertThat(ask(10, _ -> {})).isEqualTo(END);
    assertThat(idle.isGone()).isFalse();
    assertThat(ask(60_000, _ -> assertThat(idle.isGone()).isTrue())).isEqualTo(END);
  }

  @Test
  void whenTheHeapRunsOutWhatIsIdleGoesFirstAndThenThePlan() {
    var idle = budget.keep(30 * MIB, "a map");
    RequestState end =
        ask(
            10,
            deadline -> {
              ranOut.set(true);
              while (!idle.isGone() && !deadline.passed()) {
                LockSupport.parkNanos(1_000_000);
              }
              assertThat(deadline.passed()).isFalse();
              ranOut.set(true);
              while (!deadline.passed()) {
                LockSupport.parkNanos(1_000_000);
              }
              assertThat(deadline.cancelled().getAsBoolean()).as("stopped, not hurried").isFalse();
              ranOut.set(true);
              await().atMost(Duration.ofMinutes(1)).until(deadline.cancelled()::getAsBoolean);
            });
    assertThat(end)
        .isInstanceOf(RequestState.Unanswerable.class)
        .asString()
        .contains("96 MB", "stopped");
    assertThat(warnings).as("when it was hurried, and stopped").containsExactly("r", "r");
  }

  @Test
  void aPlanSeesThatTheHeapHasRunOutThoughTheWatchdogIsStarved() {
    awake = Thread.currentThread()::equals;
    RequestState end =
        ask(
            10,
            deadline -> {
              ranOut.set(true);
              assertThat(deadline.passed()).isTrue();
              assertThat(deadline.cancelled().getAsBoolean()).isFalse();
              ranOut.set(true);
              assertThat(deadline.cancelled().getAsBoolean()).isTrue();
            });
    assertThat(end).isInstanceOf(RequestState.Unanswerable.class);
  }

  private RequestState ask(int k, Consumer<Deadline> search) {
    var jobs =
        new BudgetedJobs(
            budget,
            new HeapWatchdog(budget, new Reserve()),
            (_, _, _, _) -> {
              throw new AssertionError("no map is named");
            },
            (_, _, _, deadline, _, _, _) ->
                () -> {
                  search.accept(deadline);
                  return Optional.of(END).filter(_ -> !deadline.cancelled().getAsBoolean());
                });
    jobs.onFullHeap(warnings::add);
    RequestState end;
    try (var attempts =
        jobs.begin(
            "r",
            Requester.USER,
            Question.sites(k),
            Deadline.after(20, System::nanoTime),
            48 * MIB,
            _ -> {},
            DraftHandover.NONE)) {
      end = attempts.next().orElseThrow();
    }
    assertThat(budget.availableBytes()).isEqualTo(budget.capacityBytes());
    return end;
  }
}
