package depot.cluster.jobs;

import depot.runtime.Timing;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/// Lets a planner rehearse only while no planner has a question.
public final class IdlePlanners {
  /// Work that ends soon after `stop` becomes true.
  public interface Rehearsal<T> {
    T run(BooleanSupplier stop) throws IOException;
  }

  private final PlannerClient planners;
  private final BooleanSupplier busyHere;

  /// @param busyHere whether this node is answering a question
  IdlePlanners(PlannerClient planners, BooleanSupplier busyHere) {
    this.planners = planners;
    this.busyHere = busyHere;
  }

  /// Waits until there is no question, and stops the work for the next one.
  public <T> T run(Rehearsal<T> work) throws IOException, InterruptedException {
    while (busyHere.getAsBoolean()
        || planners.planners().stream().anyMatch(it -> planners.hasOpenRequest(it, _ -> true))) {
      Thread.sleep(Timing.Planning.BUSY_SURVEY_DELAY);
    }
    try (var watch = new QuestionWatch(planners, busyHere, _ -> true)) {
      return work.run(watch::sawQuestion);
    }
  }
}
