package depot.runtime;

import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/// Makes the service's pools and long-lived threads, each with a name for thread dumps.
///
/// Work that mostly waits runs on virtual threads. Work that computes or reads files for long runs
/// on platform threads, because a virtual thread is not preempted and would hold its carrier. A
/// single short task may just use [Thread#startVirtualThread]. Jetty, Netty and Ratis keep their
/// own threads.
public final class Threads {
  private Threads() {}

  public static Thread.Builder virtual(String name) {
    return Thread.ofVirtual().name(name);
  }

  /// A platform thread that does not keep the process alive.
  public static Thread.Builder daemon(String name) {
    return Thread.ofPlatform().daemon().name(name);
  }

  /// Runs each task on a new virtual thread.
  public static ExecutorService virtualPerTask(String name) {
    return Executors.newThreadPerTaskExecutor(virtual(name).factory());
  }

  /// Runs tasks in order, on one virtual thread.
  public static ExecutorService serial(String name) {
    return Executors.newSingleThreadExecutor(virtual(name).factory());
  }

  /// Starts a daemon thread whenever none is idle, so the callers must limit their tasks.
  public static ExecutorService cachedPool(String name) {
    return Executors.newCachedThreadPool(daemon(name).name(name + "-", 0).factory());
  }

  /// A fixed number of platform threads, which keep the process alive until the pool is closed.
  public static ExecutorService fixedPool(String name, int threads) {
    return Executors.newFixedThreadPool(
        threads, Thread.ofPlatform().daemon(false).name(name + "-", 0).factory());
  }

  /// Runs a task on a virtual thread, and waits for it no longer than the timeout. A task that is
  /// late goes on, since an interrupt would close any file that it is reading.
  ///
  /// @param failure the checked exception that the task may throw, besides an interruption
  public static <T, E extends Exception> Optional<T> awaitAtMost(
      Duration timeout, Class<E> failure, Callable<T> task) throws E, InterruptedException {
    var future = new FutureTask<>(task);
    Thread.startVirtualThread(future);
    try {
      return Optional.of(future.get(timeout.toNanos(), TimeUnit.NANOSECONDS));
    } catch (TimeoutException _) {
      return Optional.empty();
    } catch (ExecutionException e) {
      throw causeOf(e, failure);
    }
  }

  /// Runs tasks on so many virtual threads. The first failure interrupts the other tasks, and none
  /// outlives the call.
  ///
  /// @param failure the checked exception that a task may throw, besides an interruption
  public static <T, E extends Exception> void runAll(
      String name, int threads, Class<E> failure, Collection<Callable<T>> tasks)
      throws E, InterruptedException {
    try (var pool = Executors.newFixedThreadPool(threads, virtual(name).factory())) {
      var ended = new ExecutorCompletionService<T>(pool);
      try {
        for (var _ : tasks.stream().map(ended::submit).toList()) {
          ended.take().get();
        }
      } catch (ExecutionException e) {
        throw causeOf(e, failure);
      } finally {
        pool.shutdownNow();
      }
    }
  }

  /// A task's checked exception. Any other failure is thrown as it is.
  public static <E extends Exception> E causeOf(ExecutionException e, Class<E> failure)
      throws InterruptedException {
    return switch (Objects.requireNonNull(e.getCause())) {
      case RuntimeException unchecked -> throw unchecked;
      case Error error -> throw error;
      case InterruptedException interrupted -> throw interrupted;
      case Throwable checked -> failure.cast(checked);
    };
  }

  public static ForkJoinPool forkJoinPool(int threads) {
    return new ForkJoinPool(threads);
  }

  /// Runs a task when the process is told to end, and returns the hook so that it can be removed.
  public static Thread addShutdownHook(String name, Runnable task) {
    Thread hook = Thread.ofPlatform().name(name).unstarted(task);
    Runtime.getRuntime().addShutdownHook(hook);
    return hook;
  }
}
