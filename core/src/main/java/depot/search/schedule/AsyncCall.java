package depot.search.schedule;

import depot.search.Deadline;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/// A call that may go through the cluster, such as an audit. The search works on while it runs, and
/// abandons it at the deadline. Made by [Scheduler#start], and read by [Scheduler#await].
public final class AsyncCall<T> {
  /// A deadline can be cancelled at any moment, so a wait polls it.
  private static final double POLL_SECONDS = 0.02;

  private final FutureTask<T> task;

  AsyncCall(Callable<T> call, Executor executor) {
    task = new FutureTask<>(call);
    executor.execute(task);
  }

  public boolean isDone() {
    return task.isDone();
  }

  Optional<T> await(Deadline deadline) {
    do {
      try {
        double seconds = Math.min(POLL_SECONDS, deadline.secondsLeft());
        return Optional.of(task.get((long) (seconds * 1e9), TimeUnit.NANOSECONDS));
      } catch (TimeoutException _) {
        // Poll the deadline again.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("interrupted while waiting for a net or an audit");
      } catch (ExecutionException failure) {
        throw failure.getCause() instanceof RuntimeException cause
            ? cause
            : new IllegalStateException(failure.getCause());
      }
    } while (!deadline.passed());
    return Optional.empty();
  }
}
