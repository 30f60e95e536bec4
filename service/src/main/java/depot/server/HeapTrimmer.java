package depot.server;

import depot.runtime.PlanActivity;
import depot.runtime.Threads;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.time.Duration;

/// Keeps the heap close to the size of the live data, by requesting the full collections that the
/// JVM postpones.
///
/// An idle node would never run one, and so would keep the heap of its last backfill or plan. The
/// serial collector also fills the whole of `-Xmx` with garbage before it runs one, while a tight
/// `-Xmx` would kill a node that is given more replicas, or an unusually large query.
final class HeapTrimmer implements AutoCloseable {
  private static final Duration IDLE_PERIOD = Duration.ofSeconds(10);
  private static final Duration MAX_CPU_WHEN_IDLE = IDLE_PERIOD.dividedBy(5);
  private static final long MIN_GROWTH_BYTES = 4 << 20;

  private static final Duration MIN_CHECK_INTERVAL = Duration.ofMillis(100);
  private static final Duration MAX_CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final long ALLOWED_GARBAGE_BYTES = 80 << 20;

  /// The difference lasts for over a minute of plans, so a single one meets no such collection.
  private static final long ALLOWED_GARBAGE_BYTES_DURING_PLANS = 160 << 20;

  private final Runtime runtime = Runtime.getRuntime();
  private final IdleCollectionPolicy policy = new IdleCollectionPolicy();
  private final Thread thread;
  private Duration cpuBefore = Duration.ZERO;
  private long idleHeapBytes;
  private long liveBytes;
  private long planActivityBefore;
  private boolean plannedLately;

  /// @param whileBusy whether to trim a busy node too; a planner is better left to its collector
  HeapTrimmer(boolean whileBusy) {
    thread = Threads.daemon("heap").start(() -> watch(whileBusy));
  }

  /// The old generation grows only during a collection, so this checks after each one, and
  /// otherwise sleeps.
  private void watch(boolean whileBusy) {
    try {
      while (true) {
        long endNanos = System.nanoTime() + IDLE_PERIOD.toNanos();
        while (whileBusy && System.nanoTime() - endNanos < 0) {
          awaitCollection();
          trimIfBloated();
          Thread.sleep(MIN_CHECK_INTERVAL);
        }
        Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
        trimIfIdle();
      }
    } catch (InterruptedException closed) {
      // The node is stopping.
    }
  }

  private static void awaitCollection() throws InterruptedException {
    var collected = new ReferenceQueue<Object>();
    var sentinel = new WeakReference<>(new Object(), collected);
    try {
      collected.remove(MAX_CHECK_INTERVAL.toMillis());
    } finally {
      Reference.reachabilityFence(sentinel);
    }
  }

  private void trimIfIdle() {
    Duration cpu =
        ProcessHandle.current().info().totalCpuDuration().orElse(cpuBefore.plus(IDLE_PERIOD));
    boolean idle = cpu.minus(cpuBefore).compareTo(MAX_CPU_WHEN_IDLE) < 0;
    cpuBefore = cpu;
    boolean grown =
        runtime.totalMemory() > idleHeapBytes + Math.max(MIN_GROWTH_BYTES, idleHeapBytes / 4);
    long planActivity = PlanActivity.count();
    plannedLately = planActivity != planActivityBefore;
    planActivityBefore = planActivity;
    if (policy.collectsAfter(grown, idle, plannedLately)) {
      collect();
      idleHeapBytes = runtime.totalMemory();
    }
  }

  /// A collection costs in proportion to what is live, so the garbage allowed grows with that.
  private void trimIfBloated() {
    boolean planning = plannedLately || PlanActivity.count() != planActivityBefore;
    long allowed = planning ? ALLOWED_GARBAGE_BYTES_DURING_PLANS : ALLOWED_GARBAGE_BYTES;
    if (usedBytes() - liveBytes > Math.max(allowed, liveBytes)) {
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
    thread.interrupt();
  }
}
