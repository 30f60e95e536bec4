package depot.solver;

import depot.search.SharedLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/// A fixed number of threads, the caller's among them, that share out the turns of a loop.
final class Crew implements AutoCloseable {
  private static final int BATCHES_FOR_A_THREAD = 32;

  private final int size;
  private final ExecutorService others =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("solver-", 0).daemon().factory());
  private final AtomicReference<Throwable> failure = new AtomicReference<>();

  Crew(int size) {
    this.size = size;
  }

  int size() {
    return size;
  }

  /// Whether a task has thrown. Long tasks should then end, so that the caller hears of it.
  boolean hasFailed() {
    return failure.get() != null;
  }

  /// Runs the task for every index below `count`, and returns when all have ended. Throws what the
  /// first task to fail threw.
  void forEach(int count, IntConsumer task) {
    var loop = new SharedLoop(count, size * BATCHES_FOR_A_THREAD);
    var shares = new ArrayList<CompletableFuture<Void>>();
    for (int thread = 1; thread < Math.min(size, count); thread++) {
      shares.add(CompletableFuture.runAsync(() -> take(loop, task), others));
    }
    take(loop, task);
    shares.forEach(CompletableFuture::join);
    if (failure.get() instanceof Error error) {
      throw error;
    }
    if (failure.get() instanceof RuntimeException exception) {
      throw exception;
    }
  }

  private void take(SharedLoop loop, IntConsumer task) {
    try {
      loop.take(task);
    } catch (RuntimeException | Error thrown) {
      failure.compareAndSet(null, thrown);
    }
  }

  /// The results of the task for every index below `count`, in order.
  <T> List<T> map(int count, IntFunction<T> task) {
    var results = new ArrayList<T>(Collections.nCopies(count, null));
    forEach(count, index -> results.set(index, task.apply(index)));
    return results;
  }

  @Override
  public void close() {
    others.shutdown();
  }
}
