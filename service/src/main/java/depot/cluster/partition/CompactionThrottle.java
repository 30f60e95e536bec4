package depot.cluster.partition;

import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/// Gives plans priority over compaction. A throttled merge still works a tenth of the time, so a
/// steady stream of plans only slows it.
final class CompactionThrottle {
  /// How long a pin or query throttles merges. It spans the gaps between one plan's queries.
  private static final long THROTTLE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int SLEEP_TO_WORK_RATIO = 9;
  private static final long MAX_SLEEP_NANOS = Duration.ofMillis(100).toNanos();

  private final LongSupplier nanoClock;
  private final LongConsumer sleep;
  private volatile long throttleEndNanos;

  /// @param sleep sleeps for some nanoseconds
  CompactionThrottle(LongSupplier nanoClock, LongConsumer sleep) {
    this.nanoClock = nanoClock;
    this.sleep = sleep;
    this.throttleEndNanos = nanoClock.getAsLong();
  }

  void noteQuery() {
    throttleEndNanos = nanoClock.getAsLong() + THROTTLE_NANOS;
  }

  boolean isThrottling() {
    return throttleEndNanos - nanoClock.getAsLong() > 0;
  }

  /// A yield point, for one merge to call every few milliseconds.
  Runnable yieldPoint() {
    return new Runnable() {
      private long resumedNanos = nanoClock.getAsLong();

      @Override
      public void run() {
        long now = nanoClock.getAsLong();
        if (throttleEndNanos - now > 0) {
          long worked = now - resumedNanos;
          sleep.accept(Math.min(SLEEP_TO_WORK_RATIO * worked, MAX_SLEEP_NANOS));
        }
        resumedNanos = nanoClock.getAsLong();
      }
    };
  }
}
