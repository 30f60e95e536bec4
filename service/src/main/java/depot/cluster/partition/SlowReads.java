package depot.cluster.partition;

import depot.runtime.Threads;
import depot.runtime.Timing;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/// Lets a replica's read outlast its caller, who waits only for [Timing#CLIENT_READ]. A repeat
/// joins the read or finds its result, so an export finishes however slow each page is.
final class SlowReads<K, V> {
  private static final int MAX_READS = 16;

  /// A quicker read has reached its caller, even on the replica that was asked last.
  private static final Duration SLOW_AFTER = Timing.CLIENT_READ.dividedBy(2);

  /// Longer than a client pauses between its attempts.
  private static final Duration RESULT_LIFETIME = Duration.ofSeconds(10);

  private final SequencedMap<K, Future<Optional<V>>> reads = new LinkedHashMap<>();

  /// @param read gives the same for the same key, unless it is empty
  Optional<V> get(K key, Callable<Optional<V>> read) {
    try {
      return begin(key, read).get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(e.getCause());
    }
  }

  private synchronized Future<Optional<V>> begin(K key, Callable<Optional<V>> read) {
    Future<Optional<V>> earlier = reads.get(key);
    if (earlier != null && (!earlier.isDone() || hasResult(earlier))) {
      return earlier;
    }
    var task = new FutureTask<>(read);
    reads.putLast(key, task);
    if (reads.size() > MAX_READS) {
      reads.pollFirstEntry();
    }
    Threads.virtual("read").start(() -> run(key, task));
    return task;
  }

  private void run(K key, FutureTask<Optional<V>> task) {
    long beganAtNanos = System.nanoTime();
    task.run();
    try {
      if (hasResult(task) && System.nanoTime() - beganAtNanos > SLOW_AFTER.toNanos()) {
        Thread.sleep(RESULT_LIFETIME);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    synchronized (this) {
      reads.remove(key, task);
    }
  }

  private boolean hasResult(Future<Optional<V>> read) {
    return read.state() == Future.State.SUCCESS && read.resultNow().isPresent();
  }
}
