package depot.runtime;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Work that is repeated on a thread of its own. A failure is logged, and the next round tries
/// again.
public final class PeriodicTask implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(PeriodicTask.class);

  /// A task pauses at least this long however often it is woken, so a burst of changes costs few
  /// rounds.
  private static final Duration MIN_PAUSE = Duration.ofMillis(50);

  public interface Round {
    void run() throws Exception;
  }

  private final Semaphore woken = new Semaphore(0);
  private final Thread thread;
  private volatile boolean closed;

  /// Runs a round now, on a virtual thread, and then on multiples of the period, so that a node's
  /// tasks wake together.
  public PeriodicTask(String name, Duration period, Round round) {
    this(name, () -> period, round);
  }

  /// The same for a period that may change.
  public PeriodicTask(String name, Supplier<Duration> period, Round round) {
    this(Threads.virtual(name), Duration.ZERO, () -> nanosToNextMultiple(period.get()), round);
  }

  private static long nanosToNextMultiple(Duration period) {
    return period.toNanos() - Math.floorMod(System.nanoTime(), period.toNanos());
  }

  /// Runs a round after `firstDelay`, and then `delay` after the end of each.
  public static PeriodicTask withFixedDelay(
      Thread.Builder thread, Duration firstDelay, Duration delay, Round round) {
    return new PeriodicTask(thread, firstDelay, delay::toNanos, round);
  }

  private PeriodicTask(
      Thread.Builder builder, Duration firstDelay, LongSupplier delayNanos, Round round) {
    thread = builder.start(() -> repeat(firstDelay, delayNanos, round));
  }

  private void repeat(Duration firstDelay, LongSupplier delayNanos, Round round) {
    String lastFailure = "";
    boolean interrupted = firstDelay.isPositive() && !pause(firstDelay.toNanos());
    while (!interrupted && !closed) {
      try {
        round.run();
        lastFailure = "";
      } catch (Exception | Error e) {
        // An error too, as when no thread can be started: nothing else would restart this task.
        if (!closed && !e.toString().equals(lastFailure)) {
          log.warn("{} failed, and will try again", Thread.currentThread().getName(), e);
        }
        lastFailure = e.toString();
      }
      interrupted = !pause(delayNanos.getAsLong());
    }
  }

  /// @return false if the thread was interrupted
  private boolean pause(long nanos) {
    try {
      if (woken.tryAcquire(nanos, TimeUnit.NANOSECONDS)) {
        Thread.sleep(MIN_PAUSE);
        woken.drainPermits();
      }
      return true;
    } catch (InterruptedException e) {
      return false;
    }
  }

  /// Starts the next round early.
  public void wake() {
    woken.release();
  }

  /// Starts no more rounds. One that is running may finish.
  @Override
  public void close() {
    closed = true;
    wake();
  }

  /// Starts no more rounds, and interrupts one that is running. An interrupt closes any file
  /// channel that the round is using.
  public void closeNow() {
    close();
    thread.interrupt();
  }
}
