package depot.cluster.jobs;

import depot.runtime.Threads;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/// Tells background work that some planner has a question. Planners share the data nodes, and may
/// share a machine, so work on any of them would slow that question.
///
/// After a power cut every planner watches every other, and their polls could take the cores from
/// the work that they watch over. So polls are rarer the more planners there are, and the slower.
final class QuestionWatch implements BackgroundPlanner.Watch {
  /// More planners than this get no more polls in all.
  private static final int PLANNERS_AT_FULL_RATE = 3;

  private static final int PAUSE_PER_POLL_TIME = 20;

  private final BooleanSupplier busyHere;
  private volatile boolean closed;
  private volatile boolean seen;

  /// @param busyHere whether this node is answering a question. It is asked very often
  /// @param counts which questions on other planners do
  QuestionWatch(PlannerClient planners, BooleanSupplier busyHere, Predicate<OpenRequest> counts) {
    this.busyHere = busyHere;
    List<String> watched = planners.planners();
    for (String planner : watched) {
      Threads.virtual("question-watch")
          .start(() -> poll(() -> planners.hasOpenRequest(planner, counts), watched.size()));
    }
  }

  private void poll(BooleanSupplier hasQuestion, int plannerCount) {
    while (!closed && !seen) {
      long startNanos = System.nanoTime();
      note(hasQuestion.getAsBoolean());
      long pauseNanos =
          Math.clamp(
              PAUSE_PER_POLL_TIME * (System.nanoTime() - startNanos),
              Timing.Planning.QUESTION_WATCH_DELAY.toNanos(),
              Timing.Planning.BUSY_SURVEY_DELAY.toNanos());
      try {
        Thread.sleep(
            Duration.ofNanos(pauseNanos * Math.ceilDiv(plannerCount, PLANNERS_AT_FULL_RATE)));
      } catch (InterruptedException _) {
        return;
      }
    }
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
    closed = true;
  }
}
