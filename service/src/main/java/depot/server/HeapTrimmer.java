package depot.server;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/// Keeps the heap near what is live, by asking for the full collections that the JVM puts off.
///
/// A quiet node would never have one, and so would keep the heap of its last backfill or plan. And
/// the serial collector fills the whole of `-Xmx` with garbage before it has one, while a tight
/// limit would kill a node that is given more replicas, or an unusually large survey.
final class HeapTrimmer implements AutoCloseable {
  private static final Duration QUIET_SPELL = Duration.ofSeconds(10);
  private static final Duration MOST_CPU_WHEN_QUIET = QUIET_SPELL.dividedBy(5);
  private static final long LEAST_GROWTH_BYTES = 4 << 20;
  private static final Duration GARBAGE_CHECKS = Duration.ofMillis(100);
  private static final long ALLOWED_GARBAGE_BYTES = 80 << 20;

  private final Runtime runtime = Runtime.getRuntime();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("heap").factory());
  private Duration cpuBefore = Duration.ZERO;
  private long quietHeapBytes;
  private long liveBytes;

  /// @param underLoad whether to trim a busy node too; a planner is better left to its collector
  HeapTrimmer(boolean underLoad) {
    every(QUIET_SPELL, this::trimIfQuiet);
    if (underLoad) {
      every(GARBAGE_CHECKS, this::trimIfBloated);
    }
  }

  private void every(Duration period, Runnable check) {
    var _ =
        timer.scheduleWithFixedDelay(
            check, period.toMillis(), period.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void trimIfQuiet() {
    Duration cpu =
        ProcessHandle.current().info().totalCpuDuration().orElse(cpuBefore.plus(QUIET_SPELL));
    boolean quiet = cpu.minus(cpuBefore).compareTo(MOST_CPU_WHEN_QUIET) < 0;
    cpuBefore = cpu;
    if (quiet
        && runtime.totalMemory()
            > quietHeapBytes + Math.max(LEAST_GROWTH_BYTES, quietHeapBytes / 4)) {
      collect();
      quietHeapBytes = runtime.totalMemory();
    }
  }

  /// A collection costs in proportion to what is live, so the garbage allowed grows with that.
  private void trimIfBloated() {
    if (usedBytes() - liveBytes > Math.max(ALLOWED_GARBAGE_BYTES, liveBytes)) {
      collect();
    }
  }

  private void collect() {
    System.gc();
    liveBytes = usedBytes();
  }

  private long usedBytes() {
    return runtime.totalMemory() - runtime.freeMemory();
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
