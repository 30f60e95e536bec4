package depot.cluster.jobs;

import depot.query.HeapBudget;
import depot.runtime.Threads;
import depot.search.Deadline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// What a search takes depends on the drops, so the budget has only an estimate. If the heap runs
/// out all the same, this evicts what is idle, or else ends the largest plan's search early. If it
/// runs out again, that plan is stopped.
final class HeapWatchdog {
  private static final Logger log = LoggerFactory.getLogger(HeapWatchdog.class);

  static final HeapWatchdog OF_PROCESS = new HeapWatchdog();

  private static final Duration CHECK_PAUSE = Duration.ofMillis(10);

  /// Evicting less than this part of the heap would only put the stop off, with no reserve left.
  private static final int MIN_RELIEF_DIVISOR = 8;

  /// See [HeapReserve].
  interface Reserve {
    /// Quick, and safe for threads.
    boolean isGone();

    void forget();

    /// Makes or keeps it, if the heap is filling.
    ///
    /// @param halved to leave a hurried plan room to finish
    void maintain(boolean halved);
  }

  /// One running plan.
  final class Watch implements AutoCloseable {
    private final long bytes;
    private final Deadline asked;
    private final Runnable onRestraint;
    private volatile boolean hurried;
    private volatile boolean stopped;
    private volatile long skippedNanos;

    private Watch(long bytes, Deadline asked, Runnable onRestraint) {
      this.onRestraint = onRestraint;
      this.bytes = bytes;
      this.asked = asked;
    }

    /// The plan's own, on a clock that skips what is left of the search once it is hurried.
    Deadline deadline() {
      return new Deadline(
              () -> asked.clock().getAsLong() + skippedNanos,
              asked.startNanos(),
              asked.endNanos(),
              asked.cancelled())
          .orWhen(() -> {
            relieve();
            return stopped;
          });
    }

    boolean isHurried() {
      return hurried;
    }

    private void restrain() {
      onRestraint.run();
      if (hurried) {
        stopped = true;
      } else {
        hurried = true;
        skippedNanos = Math.max(0, asked.endNanos() - asked.clock().getAsLong());
      }
      log.warn(
          "The heap has run out, so {}", stopped ? "a plan is stopped" : "a search ends early");
    }

    boolean isStopped() {
      return stopped;
    }

    @Override
    public void close() {
      synchronized (HeapWatchdog.this) {
        running.remove(this);
      }
    }
  }

  private final HeapBudget budget;
  private final Reserve reserve;
  private final List<Watch> running = new ArrayList<>();
  private boolean checking;

  private HeapWatchdog() {
    this(HeapBudget.OF_PROCESS, new HeapReserve());
  }

  HeapWatchdog(HeapBudget budget, Reserve reserve) {
    this.budget = budget;
    this.reserve = reserve;
  }

  synchronized Watch watch(long estimatedBytes, Deadline deadline, Runnable onRestraint) {
    var watch = new Watch(estimatedBytes, deadline, onRestraint);
    running.add(watch);
    if (!checking) {
      checking = true;
      Threads.daemon("heap-watchdog").start(this::checkWhilePlansRun);
    }
    return watch;
  }

  private void checkWhilePlansRun() {
    while (check()) {
      LockSupport.parkNanos(CHECK_PAUSE.toNanos());
    }
  }

  /// Says whether any plan is running.
  private synchronized boolean check() {
    relieve();
    checking = !running.isEmpty();
    if (checking) {
      reserve.maintain(running.stream().anyMatch(Watch::isHurried));
    } else {
      reserve.forget();
    }
    return checking;
  }

  /// The plans' own threads call it too. Between two full collections they can use up the freed
  /// reserve before the watchdog's thread gets a core.
  private void relieve() {
    if (!reserve.isGone()) {
      return;
    }
    synchronized (this) {
      if (reserve.isGone()) {
        reserve.forget();
        if (budget.evictAll() < budget.heapBytes() / MIN_RELIEF_DIVISOR
            && running.stream().noneMatch(Watch::isStopped)) {
          running.reversed().stream()
              .max(Comparator.comparingLong(watch -> watch.bytes))
              .ifPresent(Watch::restrain);
        }
      }
    }
  }
}
