package depot.solver;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/// A fixed number of threads, the caller's among them, that share out the turns of a loop.
final class Crew implements AutoCloseable {
  private static final int BATCHES_FOR_A_THREAD = 32;

  private final int size;
  private final ExecutorService others =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("solver-", 0).daemon().factory());

  Crew(int size) {
    this.size = size;
  }

  int size() {
    return size;
  }

  /// Runs the task for every index below `count`, and returns when all have ended.
  void forEach(int count, IntConsumer task) {
    int batch = Math.max(1, count / (size * BATCHES_FOR_A_THREAD));
    var next = new AtomicInteger();
    Runnable share =
        () -> {
          for (int from = next.getAndAdd(batch); from < count; from = next.getAndAdd(batch)) {
            for (int index = from; index < Math.min(count, from + batch); index++) {
              task.accept(index);
            }
          }
        };
    var shares = new ArrayList<CompletableFuture<Void>>();
    for (int thread = 1; thread < Math.min(size, count); thread++) {
      shares.add(CompletableFuture.runAsync(share, others));
    }
    share.run();
    shares.forEach(CompletableFuture::join);
  }

  /// The results of the task for every index below `count`, in order.
  <T> List<T> map(int count, IntFunction<T> task) {
    var results = new ArrayList<T>(Collections.nCopies(count, null));
    forEach(count, index -> results.set(index, task.apply(index)));
    return results;
  }

  /// Starts a task that mostly waits, on a thread that does not count towards the size.
  <T> CompletableFuture<T> inBackground(java.util.function.Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, others);
  }

  /// Does not wait for background tasks: the caller has a deadline to keep.
  @Override
  public void close() {
    others.shutdown();
  }
}
