package depot.planner;

import depot.bound.raster.ShardRehearsal;
import depot.bound.raster.ShardTask;
import depot.geometry.Space;
import depot.plan.Question;
import depot.search.schedule.RasterLpSchedule;
import depot.search.schedule.TaskHost;
import depot.search.schedule.WorkerGroup;

/// The parts of a plan's searches that other nodes can take.
public final class WorkerTasks {
  private WorkerTasks() {}

  /// The most workers that a question can use beside the planner's own threads, within its limit.
  public static int maxWorkers(Question question, int ownThreads) {
    if (question.kind() != Question.Kind.PLAN || question.seconds() == 0) {
      return 0;
    }
    int limit = question.threads() == 0 ? Integer.MAX_VALUE : question.threads();
    return WorkerGroup.usefulWorkers(
        Math.min(limit, RasterLpSchedule.maxShards(question.k())) - ownThreads, ownThreads);
  }

  /// What answers the messages of one worker.
  public static TaskHost newHost() {
    return new TaskHost(new ShardTask());
  }

  /// Runs both ends of a shared search on synthetic drops, for a few seconds on one thread, so that
  /// their code is compiled.
  ///
  /// @param checkpoint is run between small pieces of work, and may throw to end it
  public static void rehearse(Space space, Runnable checkpoint) {
    ShardRehearsal.run(space, checkpoint);
  }
}
