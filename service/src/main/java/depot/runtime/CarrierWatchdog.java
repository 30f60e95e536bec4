package depot.runtime;

import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Adds carriers for as long as a virtual thread cannot get one.
///
/// In JDK 25 a virtual thread keeps its carrier while it waits for another thread to load or
/// initialise a class. That thread may wait for a lock whose next owner is a virtual thread with no
/// carrier. Once all the carriers wait for the class, nothing runs again: see
/// journal/frozen-start.md.
public final class CarrierWatchdog {
  private static final Logger log = LoggerFactory.getLogger(CarrierWatchdog.class);

  /// Twice a node's connections, each of which may bring a request that waits for the class.
  private static final int MAX_CARRIERS = 8192;

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final int usualCarriers = scheduler.getParallelism();
  private final AtomicBoolean probeRan = new AtomicBoolean();

  /// The watchdog could wait for the log's lock for ever, so another thread writes this.
  private final Runnable warning = this::warn;

  private CarrierWatchdog() {}

  /// Watches until the process ends.
  public static void start() {
    var watchdog = new CarrierWatchdog();
    // Nothing may be left to load once it is needed.
    watchdog.scheduler.setParallelism(watchdog.usualCarriers);
    Thread probe = Threads.virtual("carrier-probe").start(watchdog::answer);
    Threads.daemon("carrier-watchdog").start(() -> watchdog.watch(probe));
  }

  private void answer() {
    while (true) {
      probeRan.set(true);
      LockSupport.park();
    }
  }

  private void warn() {
    log.warn(
        "no carrier thread was free for {} s, so there are now {}",
        Timing.CARRIER_CHECK_PERIOD.toSeconds(),
        scheduler.getParallelism());
  }

  /// Each new carrier may go to another thread that waits for the class, so their number doubles.
  private void watch(Thread probe) {
    try {
      for (int carriers = usualCarriers; ; LockSupport.unpark(probe)) {
        Thread.sleep(Timing.CARRIER_CHECK_PERIOD);
        int before = carriers;
        carriers =
            Math.max(
                usualCarriers,
                probeRan.getAndSet(false) ? before / 2 : Math.min(2 * before, MAX_CARRIERS));
        if (carriers != before) {
          scheduler.setParallelism(carriers);
        }
        if (carriers > before) {
          Thread.startVirtualThread(warning);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
