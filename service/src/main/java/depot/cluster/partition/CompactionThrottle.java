package depot.cluster.partition;

import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/// Gives plans priority over compaction. A throttled merge still works a tenth of the time, so a
/// steady stream of plans only slows it. For the first half minute of questions it all but stops:
/// the nodes of a small machine have up to nine such threads, whose tenths would fill its core.
final class CompactionThrottle {
  /// How long a pin or query throttles merges. It spans the gaps between one plan's queries.
  private static final long THROTTLE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int SLEEP_TO_WORK_RATIO = 9;
  private static final long MAX_SLEEP_NANOS = Duration.ofMillis(100).toNanos();

  private static final long PAUSE_NANOS = Duration.ofSeconds(30).toNanos();

  /// How long a question's query pauses merges. A node shares its core with others, whose queries
  /// it does not see.
  private static final long QUESTION_NANOS = Duration.ofSeconds(4).toNanos();

  private static final int PAUSED_SLEEP_TO_WORK_RATIO = 99;
  private static final long MAX_PAUSED_SLEEP_NANOS = Duration.ofMillis(500).toNanos();

  private final LongSupplier nanoClock;
  private final LongConsumer sleep;
  private volatile long throttleEndNanos;
  private volatile long questionEndNanos;
  private volatile long pauseEndNanos;

  /// @param sleep sleeps for some nanoseconds
  CompactionThrottle(LongSupplier nanoClock, LongConsumer sleep) {
    this.nanoClock = nanoClock;
    this.sleep = sleep;
    this.throttleEndNanos = nanoClock.getAsLong();
    this.questionEndNanos = throttleEndNanos;
  }

  void noteQuery() {
    throttleEndNanos = nanoClock.getAsLong() + THROTTLE_NANOS;
  }

  /// For a heavy query that a user waits for.
  void noteQuestion() {
    long now = nanoClock.getAsLong();
    if (now - questionEndNanos >= 0) {
      pauseEndNanos = now + PAUSE_NANOS;
    }
    questionEndNanos = now + QUESTION_NANOS;
    noteQuery();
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
        long worked = now - resumedNanos;
        if (questionEndNanos - now > 0 && pauseEndNanos - now > 0) {
          sleep.accept(Math.min(PAUSED_SLEEP_TO_WORK_RATIO * worked, MAX_PAUSED_SLEEP_NANOS));
        } else if (throttleEndNanos - now > 0) {
          sleep.accept(Math.min(SLEEP_TO_WORK_RATIO * worked, MAX_SLEEP_NANOS));
        }
        resumedNanos = nanoClock.getAsLong();
      }
    };
  }
}
