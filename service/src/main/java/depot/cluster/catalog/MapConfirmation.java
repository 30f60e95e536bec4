package depot.cluster.catalog;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/// Confirms a node's map with the catalog. Callers that arrive together share one commit.
final class MapConfirmation {
  private static final long PAUSE_AFTER_FAILURE_NANOS = Duration.ofSeconds(5).toNanos();

  private record Attempt(long number, boolean confirmed, long endNanos) {}

  private final BooleanSupplier commit;
  private final LongSupplier nanoClock;
  private final ReentrantLock lock = new ReentrantLock(true);
  private final AtomicLong begun = new AtomicLong();
  private volatile Attempt last = new Attempt(0, true, 0);

  MapConfirmation(BooleanSupplier commit, LongSupplier nanoClock) {
    this.commit = commit;
    this.nanoClock = nanoClock;
  }

  /// The result of an attempt that began after this call.
  boolean confirm() {
    long earlier = begun.get();
    lock.lock();
    try {
      if (last.number() <= earlier) {
        last = new Attempt(begun.incrementAndGet(), commit.getAsBoolean(), nanoClock.getAsLong());
      }
      return last.confirmed();
    } finally {
      lock.unlock();
    }
  }

  void confirmUnlessFailing() {
    Attempt seen = last;
    if (seen.confirmed() || nanoClock.getAsLong() - seen.endNanos() > PAUSE_AFTER_FAILURE_NANOS) {
      var _ = confirm();
    }
  }
}
