package depot.cluster.membership;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Work that is repeated on a thread of its own. A failure is logged, and the next round tries
/// again.
public final class PeriodicTask implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(PeriodicTask.class);

  /// A task pauses at least this long however often it is woken, so a burst of changes costs few
  /// rounds.
  private static final Duration MIN_REST = Duration.ofMillis(50);

  public interface Round {
    void run() throws Exception;
  }

  private final Semaphore woken = new Semaphore(0);
  private volatile boolean closed;

  public PeriodicTask(String name, Duration period, Round round) {
    Thread.ofVirtual().name(name).start(() -> repeat(name, period, round));
  }

  private void repeat(String name, Duration period, Round round) {
    String lastFailure = "";
    while (!closed) {
      try {
        round.run();
        lastFailure = "";
      } catch (Exception e) {
        if (!closed && !e.toString().equals(lastFailure)) {
          log.warn("{} failed, and will try again", name, e);
        }
        lastFailure = e.toString();
      }
      try {
        // On multiples of the period, so that a node's periodic tasks wake together.
        long restNanos = period.toNanos() - Math.floorMod(System.nanoTime(), period.toNanos());
        if (woken.tryAcquire(restNanos, TimeUnit.NANOSECONDS)) {
          Thread.sleep(MIN_REST);
          woken.drainPermits();
        }
      } catch (InterruptedException e) {
        return;
      }
    }
  }

  /// Starts the next round early.
  void wake() {
    woken.release();
  }

  @Override
  public void close() {
    closed = true;
    wake();
  }
}
