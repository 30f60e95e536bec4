package depot.cluster.jobs;

import depot.runtime.PeriodicTask;
import depot.runtime.Threads;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/// Tells background work that some planner has a question. Planners share the data nodes, and may
/// share a machine, so work on any of them would slow that question.
final class QuestionWatch implements BackgroundPlanner.Watch {
  private final BooleanSupplier busyHere;
  private final List<PeriodicTask> polls;
  private volatile boolean seen;

  /// @param busyHere whether this node is answering a question. It is asked very often
  /// @param counts which questions on other planners do
  QuestionWatch(PlannerClient planners, BooleanSupplier busyHere, Predicate<OpenRequest> counts) {
    this.busyHere = busyHere;
    this.polls =
        planners.planners().stream()
            .map(planner ->
                PeriodicTask.withFixedDelay(
                    Threads.virtual("question-watch"),
                    Duration.ZERO,
                    Timing.Planning.QUESTION_WATCH_DELAY,
                    () -> note(planners.hasOpenRequest(planner, counts))))
            .toList();
  }

  @Override
  public boolean sawQuestion() {
    note(busyHere.getAsBoolean());
    return seen;
  }

  private void note(boolean busy) {
    if (busy) {
      seen = true;
    }
  }

  @Override
  public void close() {
    polls.forEach(PeriodicTask::close);
  }
}
