package depot.server;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/// Gives the heap of a backfill or a plan back to the system once the node is quiet. Only a full
/// collection does that, and a quiet node would never have one.
final class IdleHeap implements AutoCloseable {
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final Duration MOST_CPU_WHEN_QUIET = PERIOD.dividedBy(5);
  private static final long LEAST_GROWTH_BYTES = 4 << 20;

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("idle-heap").factory());
  private Duration cpuBefore = Duration.ZERO;
  private long trimmedBytes;

  IdleHeap() {
    var _ =
        timer.scheduleWithFixedDelay(
            this::trim, PERIOD.toMillis(), PERIOD.toMillis(), TimeUnit.MILLISECONDS);
  }

  private void trim() {
    Runtime runtime = Runtime.getRuntime();
    Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(cpuBefore.plus(PERIOD));
    boolean quiet = cpu.minus(cpuBefore).compareTo(MOST_CPU_WHEN_QUIET) < 0;
    cpuBefore = cpu;
    if (quiet
        && runtime.totalMemory() > trimmedBytes + Math.max(LEAST_GROWTH_BYTES, trimmedBytes / 4)) {
      System.gc();
      trimmedBytes = runtime.totalMemory();
    }
  }

  @Override
  public void close() {
    timer.shutdown();
  }
}
