package depot.search;

import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/// A call that may take a trip through the cluster, made on a thread of its own so that the search
/// can work meanwhile, and can keep its deadline by walking away.
public final class Background<T> {
  private static final double POLL_SECONDS = 0.02;

  private final FutureTask<T> task;

  public Background(Callable<T> call) {
    task = new FutureTask<>(call);
    Thread.ofPlatform().daemon().name("search-call").start(task);
  }

  public boolean isDone() {
    return task.isDone();
  }

  /// The result, unless the deadline comes first. Throws what the call threw.
  public Optional<T> await(Deadline deadline) {
    do {
      try {
        double seconds = Math.min(POLL_SECONDS, deadline.secondsLeft());
        return Optional.of(task.get((long) (seconds * 1e9), TimeUnit.NANOSECONDS));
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
