package depot.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/// How short of processor time this process is, by how late its virtual threads wake. Retries cost
/// nothing on an idle machine, and on a starved one they take the time that would end the failure.
///
/// It takes the median of recent lags, so a pause or a collection counts for nothing. It measures
/// only while it is being asked. See journal/bugs/retry-storm.md.
public final class Starvation {
  public static final Starvation OF_PROCESS = new Starvation();

  /// An idle machine takes a tenth of it.
  private static final Duration USUAL_LAG = Duration.ofMillis(1);

  private static final int MAX_FACTOR = 8;
  private static final int MIN_SAMPLES = 5;
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  private record Sample(long atNanos, long lagNanos) {}

  private final Supplier<Duration> nextLag;
  private final Executor background;
  private final LongSupplier nanoClock;

  /// They are taken one at a time, so there are 200 at most.
  private final Deque<Sample> samples = new ArrayDeque<>();

  private boolean measuring;
  private double factor = 1;

  private Starvation() {
    this(Starvation::measureLag, Thread::startVirtualThread, System::nanoTime);
  }

  Starvation(Supplier<Duration> nextLag, Executor background, LongSupplier nanoClock) {
    this.nextLag = nextLag;
    this.background = background;
    this.nanoClock = nanoClock;
  }

  /// Sleeps briefly, and returns how late this thread woke.
  public static Duration measureLag() {
    long startNanos = System.nanoTime();
    LockSupport.parkNanos(Timing.Http.LAG_CHECK_DELAY.toNanos());
    return Duration.ofNanos(System.nanoTime() - startNanos).minus(Timing.Http.LAG_CHECK_DELAY);
  }

  /// The usual pause, or up to eight times that.
  public synchronized Duration stretch(Duration usual) {
    if (!measuring) {
      measuring = true;
      updateFactor();
      background.execute(() -> add(nextLag.get()));
    }
    return Duration.ofNanos((long) (usual.toNanos() * factor));
  }

  public boolean isStarved() {
    return !stretch(USUAL_LAG).equals(USUAL_LAG);
  }

  private synchronized void add(Duration lag) {
    samples.addLast(new Sample(nanoClock.getAsLong(), lag.toNanos()));
    measuring = false;
  }

  private void updateFactor() {
    long now = nanoClock.getAsLong();
    samples.removeIf(sample -> now - sample.atNanos() > WINDOW_NANOS);
    long[] lags = samples.stream().mapToLong(Sample::lagNanos).sorted().toArray();
    factor =
        lags.length < MIN_SAMPLES
            ? 1
            : Math.clamp((double) lags[lags.length / 2] / USUAL_LAG.toNanos(), 1, MAX_FACTOR);
  }
}
