package depot.cluster.backup;

import depot.runtime.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Work that outlasts a call. The caller repeats its request, which starts the work if this process
/// does not know it, as after a restart or on another node.
final class PolledTasks {
  private static final Logger log = LoggerFactory.getLogger(PolledTasks.class);

  interface Work {
    TaskState run(Task task) throws IOException, InterruptedException;
  }

  static final class Task {
    private final CountDownLatch ended = new CountDownLatch(1);
    private volatile TaskState state =
        TaskState.of(TaskState.Phase.RUNNING, "waiting for its turn");
    private volatile long polledNanos = System.nanoTime();

    void report(String activity) {
      state = TaskState.of(TaskState.Phase.RUNNING, activity);
    }

    /// Reports how many of some things are done, each time that the result is run.
    Runnable counter(int total, String things) {
      var done = new AtomicInteger();
      Runnable step = () -> report("%s of %s %s".formatted(done.getAndIncrement(), total, things));
      step.run();
      return step;
    }

    /// Pauses, and says whether its caller has polled it meanwhile.
    boolean awaitNextPoll() throws InterruptedException {
      Thread.sleep(BackupTiming.RETRY_PAUSE);
      return wasPolledWithin(BackupTiming.RETRY_PAUSE);
    }

    private boolean wasPolledWithin(Duration time) {
      return System.nanoTime() - polledNanos < time.toNanos();
    }

    /// @throws CancellationException if its caller has gone
    void requireCaller() {
      if (!wasPolledWithin(BackupTiming.ABANDON_AFTER)) {
        throw new CancellationException("nobody waits for it any more");
      }
    }
  }

  private final Map<Object, Task> tasks = new ConcurrentHashMap<>();
  private final String name;
  private final Semaphore turns;

  PolledTasks(String name, int atOnce) {
    this.name = name;
    this.turns = new Semaphore(atOnce, true);
  }

  /// Waits briefly for the end. A failure is reported once, and the same request then starts anew.
  TaskState poll(Object request, Work work) throws InterruptedException {
    tasks
        .values()
        .removeIf(
            old -> old.ended.getCount() == 0 && !old.wasPolledWithin(BackupTiming.RESULT_LIFETIME));
    Task task = tasks.computeIfAbsent(request, _ -> start(work));
    task.polledNanos = System.nanoTime();
    var _ = task.ended.await(BackupTiming.LONG_POLL.toNanos(), TimeUnit.NANOSECONDS);
    TaskState state = task.state;
    if (state.phase() != TaskState.Phase.RUNNING && state.phase() != TaskState.Phase.DONE) {
      tasks.remove(request, task);
    }
    return state;
  }

  private Task start(Work work) {
    var task = new Task();
    Threads.daemon(name)
        .start(() -> {
          turns.acquireUninterruptibly();
          try {
            task.state = outcomeOf(work, task);
          } finally {
            turns.release();
            task.ended.countDown();
          }
        });
    return task;
  }

  private TaskState outcomeOf(Work work, Task task) {
    try {
      return work.run(task);
    } catch (BackupRefusedException e) {
      return TaskState.of(TaskState.Phase.REFUSED, reasonOf(e));
    } catch (IOException | UncheckedIOException | InterruptedException | CancellationException e) {
      return TaskState.of(TaskState.Phase.FAILED, reasonOf(e));
    } catch (RuntimeException | Error e) {
      log.error("A {} failed", name, e);
      return TaskState.of(TaskState.Phase.FAILED, e.toString());
    }
  }

  static String reasonOf(Throwable failure) {
    return failure instanceof UncheckedIOException
        ? reasonOf(Objects.requireNonNull(failure.getCause()))
        : String.valueOf(failure.getMessage());
  }
}
