package depot.cluster.partition;

import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/// Lets plans go before merges. A merge that gives way still works a tenth of the time, so plans
/// without end only slow it.
final class CompactionThrottle {
  /// Spans the gaps between one plan's visits.
  private static final long CLAIM_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int REST_FOR_EACH_UNIT_OF_WORK = 9;
  private static final long MAX_REST_NANOS = Duration.ofMillis(100).toNanos();

  private final LongSupplier nanoClock;
  private final LongConsumer rest;
  private volatile long claimEndNanos;

  /// @param rest sleeps for some nanoseconds
  CompactionThrottle(LongSupplier nanoClock, LongConsumer rest) {
    this.nanoClock = nanoClock;
    this.rest = rest;
    this.claimEndNanos = nanoClock.getAsLong();
  }

  void claim() {
    claimEndNanos = nanoClock.getAsLong() + CLAIM_NANOS;
  }

  /// For one merge to call every few milliseconds.
  Runnable giveWay() {
    return new Runnable() {
      private long resumedNanos = nanoClock.getAsLong();

      @Override
      public void run() {
        long now = nanoClock.getAsLong();
        if (claimEndNanos - now > 0) {
          long worked = now - resumedNanos;
          rest.accept(Math.min(REST_FOR_EACH_UNIT_OF_WORK * worked, MAX_REST_NANOS));
        }
        resumedNanos = nanoClock.getAsLong();
      }
    };
  }
}
