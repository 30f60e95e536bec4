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

  /// Enough to fill a queue of the scheduler, even one that has grown.
  private static final int MAX_IDLE_TASKS = 4096;

  /// Each has a chance at the queue in which the lock's next owner waits.
  private static final int DEMANDS_PER_CHECK = 4;

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final int usualCarriers = scheduler.getParallelism();
  private final AtomicBoolean probeRan = new AtomicBoolean();

  /// These are linked now, since that takes locks too.
  private final Runnable idleTask = Thread::onSpinWait;

  private final Runnable demand = this::demandCarrier;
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

  /// Each new carrier may go to another thread that waits for the class, so their limit doubles.
  private void watch(Thread probe) {
    try {
      for (int limit = usualCarriers; ; LockSupport.unpark(probe)) {
        Thread.sleep(Timing.CARRIER_CHECK_PERIOD);
        if (!probeRan.getAndSet(false)) {
          limit = Math.max(usualCarriers, Math.min(2 * limit, MAX_CARRIERS));
          scheduler.setParallelism(limit);
          for (int i = 0; i < DEMANDS_PER_CHECK; i++) {
            Threads.daemon("carrier-demand").start(demand);
          }
          // This thread could wait for the log's lock for ever.
          Thread.startVirtualThread(warning);
        } else if (limit > usualCarriers) {
          limit = Math.max(usualCarriers, limit / 2);
          scheduler.setParallelism(limit);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /// A higher limit alone starts no carrier. The scheduler does that only when a task joins an
  /// empty queue or fills one, and it picks the queue by the submitting thread.
  private void demandCarrier() {
    int before = scheduler.getMountedVirtualThreadCount();
    for (int i = 0; i < MAX_IDLE_TASKS && scheduler.getMountedVirtualThreadCount() <= before; i++) {
      Thread.startVirtualThread(idleTask);
    }
  }

  private void warn() {
    log.warn(
        "no carrier thread was free for {} s, so more are allowed for a while",
        Timing.CARRIER_CHECK_PERIOD.toSeconds());
  }
}
