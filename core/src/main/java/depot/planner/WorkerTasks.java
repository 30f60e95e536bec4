package depot.planner;

import depot.bound.raster.ShardRehearsal;
import depot.bound.raster.ShardTask;
import depot.geometry.Space;
import depot.plan.Question;
import depot.search.Deadline;
import depot.search.Worker;
import depot.search.schedule.Scheduler;
import depot.search.schedule.TaskHost;
import depot.search.schedule.WorkerTask;
import depot.solver.hull.PatchRehearsal;
import depot.solver.hull.PatchTask;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;

/// The parts of a plan's searches that other nodes can take. A task's first byte says which it is.
public final class WorkerTasks implements WorkerTask {
  /// With fewer sites, one planner anneals as many patches at once as there can be.
  private static final int MIN_SITES = 300;

  /// Beyond this many, the messages cost the planner more than the workers save.
  private static final int MAX_WORKERS = 72;

  private static final int ANNEALING_REHEARSALS = 2;
  private static final double ANNEALING_REHEARSAL_SECONDS = 3;

  private final WorkerTask shard = new ShardTask();
  private final WorkerTask patch;
  private WorkerTask current = shard;

  private WorkerTasks(LongSupplier nanoClock) {
    patch = new PatchTask(nanoClock);
  }

  /// The most workers that a question can use beside the planner's own threads, within its limit.
  public static int maxWorkers(Question question, int ownThreads) {
    if (question.kind() != Question.Kind.PLAN
        || question.seconds() == 0
        || question.k() < MIN_SITES) {
      return 0;
    }
    return question.threads() == 0
        ? MAX_WORKERS
        : Math.clamp((long) question.threads() - ownThreads, 0, MAX_WORKERS);
  }

  /// What answers the messages of one worker.
  public static TaskHost newHost(LongSupplier nanoClock) {
    return new TaskHost(new WorkerTasks(nanoClock));
  }

  @Override
  public ByteBuffer answer(boolean first, ByteBuffer message, Runnable checkpoint) {
    if (first) {
      current = message.get(message.position()) == PatchTask.KIND ? patch : shard;
    }
    return current.answer(first, message, checkpoint);
  }

  /// Runs both ends of both searches on synthetic drops, for about ten seconds on one thread, so
  /// that their code is compiled.
  ///
  /// @param checkpoint is run between small pieces of work, and may throw to end it
  public static void rehearse(Space space, LongSupplier nanoClock, Runnable checkpoint) {
    List<Worker> workers = List.of(newHost(nanoClock).onCallersThread(checkpoint));
    for (int seed = 0; seed < ANNEALING_REHEARSALS; seed++) {
      Deadline deadline = Deadline.after(ANNEALING_REHEARSAL_SECONDS, nanoClock);
      PatchRehearsal.run(space, new Scheduler(1, deadline, seed, () -> workers));
    }
    ShardRehearsal.run(space, checkpoint);
  }
}
