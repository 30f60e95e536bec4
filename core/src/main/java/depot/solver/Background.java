package depot.solver;

import depot.search.Deadline;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/// A call that may take a trip through the cluster, made on a thread of its own so that the search
/// can work meanwhile, and can keep its deadline by walking away.
final class Background<T> {
  private static final int POLL_MILLIS = 20;

  private final FutureTask<T> task;

  Background(Callable<T> call) {
    task = new FutureTask<>(call);
    Thread.ofPlatform().daemon().name("solver-call").start(task);
  }

  boolean isDone() {
    return task.isDone();
  }

  /// The result, unless the deadline comes first. Throws what the call threw.
  Optional<T> await(Deadline deadline) {
    do {
      try {
        return Optional.of(task.get(POLL_MILLIS, TimeUnit.MILLISECONDS));
      } catch (TimeoutException _) {
        // A deadline can be cancelled at any moment, so it is polled.
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new CancellationException("interrupted while waiting for the drops");
      } catch (ExecutionException failure) {
        throw failure.getCause() instanceof RuntimeException cause
            ? cause
            : new IllegalStateException(failure.getCause());
      }
    } while (!deadline.passed());
    return Optional.empty();
  }
}
