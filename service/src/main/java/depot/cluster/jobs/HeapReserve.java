package depot.cluster.jobs;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/// Tells when the heap has run out, while there is still room to stop a plan.
///
/// The reserve is softly referenced, so the JVM frees it in place of throwing an
/// [OutOfMemoryError]. It frees none sooner, since every check counts as a use.
final class HeapReserve implements HeapWatchdog.Reserve {
  private static final int HEAP_DIVISOR = 8;
  private static final long MAX_BYTES = 256 << 20;

  /// Small enough for a collector to move, and to fill its regions with.
  private static final int CHUNK_BYTES = 60 << 10;

  /// No reserve is held while the old generation has less than this share of the heap.
  private static final double MIN_OLD_SHARE = 0.3;

  private final long heapBytes = Runtime.getRuntime().maxMemory();
  private final List<SoftReference<byte[]>> chunks = new ArrayList<>();

  /// The JVM frees it together with the chunks. Null while there are none.
  private volatile @Nullable SoftReference<Object> sentinel;

  @Override
  public boolean isGone() {
    SoftReference<Object> held = sentinel;
    return held != null && held.refersTo(null);
  }

  @Override
  public void forget() {
    sentinel = null;
    chunks.clear();
  }

  @Override
  public void maintain(boolean halved) {
    SoftReference<Object> held = sentinel;
    if (held != null && (held.get() == null || chunks.stream().anyMatch(it -> it.get() == null))) {
      held.clear();
      return;
    }
    if (!isFilling()) {
      forget();
      return;
    }
    if (sentinel == null) {
      sentinel = new SoftReference<>(new Object());
    }
    int divisor = halved ? 2 * HEAP_DIVISOR : HEAP_DIVISOR;
    while (!isGone()
        && (long) chunks.size() * CHUNK_BYTES < Math.min(MAX_BYTES, heapBytes / divisor)) {
      chunks.add(new SoftReference<>(new byte[CHUNK_BYTES]));
    }
  }

  /// Of the heap's pools, only the old generation has a usage threshold.
  private boolean isFilling() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory() > MIN_OLD_SHARE * heapBytes
        && ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .filter(MemoryPoolMXBean::isUsageThresholdSupported)
            .anyMatch(pool -> pool.getUsage().getUsed() > MIN_OLD_SHARE * heapBytes);
  }
}
