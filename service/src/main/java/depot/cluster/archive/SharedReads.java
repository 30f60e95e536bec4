package depot.cluster.archive;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/// Lets callers that ask the same share one read. Each gets a read that began after its call, so
/// the answer is no staler than one of its own. Those who come during a read share the next.
final class SharedReads<K, V> {
  private final class Read {
    final CompletableFuture<V> result = new CompletableFuture<>();
    final CountDownLatch ended = new CountDownLatch(1);
    boolean hasBegun;
  }

  private final Duration maxWaitForLast;
  private final Map<K, Read> newest = new HashMap<>();

  /// @param maxWaitForLast after this a read begins beside the last, which may be stuck
  SharedReads(Duration maxWaitForLast) {
    this.maxWaitForLast = maxWaitForLast;
  }

  /// @param reader runs on a virtual thread, unless another caller's does so in its place
  synchronized Future<V> read(K key, Callable<V> reader) {
    Read last = newest.get(key);
    if (last != null && !last.hasBegun) {
      return last.result;
    }
    var next = new Read();
    newest.put(key, next);
    CountDownLatch turn = last == null ? new CountDownLatch(0) : last.ended;
    Thread.startVirtualThread(() -> run(key, next, turn, reader));
    return next.result;
  }

  private void run(K key, Read read, CountDownLatch turn, Callable<V> reader) {
    try {
      var _ = turn.await(maxWaitForLast.toNanos(), TimeUnit.NANOSECONDS);
      synchronized (this) {
        read.hasBegun = true;
      }
      read.result.complete(reader.call());
    } catch (Exception | Error failure) {
      read.result.completeExceptionally(failure);
    } finally {
      synchronized (this) {
        newest.remove(key, read);
      }
      read.ended.countDown();
    }
  }
}
