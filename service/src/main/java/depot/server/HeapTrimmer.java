package depot.server;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.time.Duration;

/// Keeps the heap near what is live, by asking for the full collections that the JVM puts off.
///
/// A quiet node would never have one, and so would keep the heap of its last backfill or plan. And
/// the serial collector fills the whole of `-Xmx` with garbage before it has one, while a tight
/// limit would kill a node that is given more replicas, or an unusually large survey.
final class HeapTrimmer implements AutoCloseable {
  private static final Duration QUIET_SPELL = Duration.ofSeconds(10);
  private static final Duration MAX_CPU_WHEN_QUIET = QUIET_SPELL.dividedBy(5);
  private static final long MIN_GROWTH_BYTES = 4 << 20;

  /// One in each quiet spell: logs are trimmed, and let go of their cache, half a minute later.
  private static final int COLLECTIONS_AFTER_WORK = 5;

  private static final Duration MIN_GAP = Duration.ofMillis(100);
  private static final Duration MAX_GAP = Duration.ofSeconds(2);
  private static final long ALLOWED_GARBAGE_BYTES = 80 << 20;

  private final Runtime runtime = Runtime.getRuntime();
  private final Thread thread;
  private Duration cpuBefore = Duration.ZERO;
  private long quietHeapBytes;
  private long liveBytes;
  private int collectionsDue;

  /// @param underLoad whether to trim a busy node too; a planner is better left to its collector
  HeapTrimmer(boolean underLoad) {
    thread = Thread.ofPlatform().daemon().name("heap").start(() -> watch(underLoad));
  }

  /// Old garbage grows only in a collection, so this looks after each, and otherwise sleeps.
  private void watch(boolean underLoad) {
    try {
      while (true) {
        long endNanos = System.nanoTime() + QUIET_SPELL.toNanos();
        while (underLoad && System.nanoTime() - endNanos < 0) {
          awaitCollection();
          trimIfBloated();
          Thread.sleep(MIN_GAP);
        }
        Thread.sleep(Duration.ofNanos(endNanos - System.nanoTime()));
        trimIfQuiet();
      }
    } catch (InterruptedException closed) {
      // The node is stopping.
    }
  }

  private static void awaitCollection() throws InterruptedException {
    var collected = new ReferenceQueue<Object>();
    var bait = new WeakReference<>(new Object(), collected);
    try {
      collected.remove(MAX_GAP.toMillis());
    } finally {
      Reference.reachabilityFence(bait);
    }
  }

  private void trimIfQuiet() {
    Duration cpu =
        ProcessHandle.current().info().totalCpuDuration().orElse(cpuBefore.plus(QUIET_SPELL));
    boolean quiet = cpu.minus(cpuBefore).compareTo(MAX_CPU_WHEN_QUIET) < 0;
    cpuBefore = cpu;
    if (runtime.totalMemory() > quietHeapBytes + Math.max(MIN_GROWTH_BYTES, quietHeapBytes / 4)) {
      collectionsDue = COLLECTIONS_AFTER_WORK;
    }
    if (quiet && collectionsDue > 0) {
      collectionsDue--;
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
    thread.interrupt();
  }
}
