package depot.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Adds carriers for as long as all of them are blocked, and a virtual thread cannot get one.
///
/// In JDK 25 a virtual thread keeps its carrier while it waits for another thread to load or
/// initialise a class. That thread may wait for a lock whose next owner is a virtual thread with no
/// carrier. Once all the carriers wait for the class, nothing runs again: see
/// journal/bugs/frozen-start.md.
///
/// Carriers that are only busy get no others. Those would stay for as long as the load did, and
/// take the processors from the threads of replication.
public final class CarrierWatchdog {
  private static final Logger log = LoggerFactory.getLogger(CarrierWatchdog.class);

  /// Twice a node's connections, each of which may bring a request that waits for the class.
  private static final int MAX_CARRIERS = 8192;

  /// Enough to fill a queue of the scheduler, even one that has grown.
  private static final int MAX_IDLE_TASKS = 4096;

  /// Each has a chance at the queue in which the lock's next owner waits.
  private static final int DEMANDS_PER_CHECK = 4;

  /// The processor time that a blocked carrier may use between checks. Some wake once a second.
  private static final long MAX_BLOCKED_NANOS = 1_000_000;

  private static final String CARRIER_CLASS = "jdk.internal.misc.CarrierThread";

  private final VirtualThreadSchedulerMXBean scheduler =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final int usualCarriers = scheduler.getParallelism();
  private final AtomicBoolean probeRan = new AtomicBoolean();
  private final Thread probe = Threads.virtual("carrier-probe").unstarted(this::answer);

  /// These are linked now, since that takes locks too.
  private final Runnable idleTask = Thread::onSpinWait;

  private final Runnable demand = this::demandCarrier;
  private final Runnable warning = this::warn;

  private int limit = usualCarriers;
  private long usedNanos;

  CarrierWatchdog() {
    // Nothing may be left to load once it is needed.
    scheduler.setParallelism(limit);
    probe.start();
    usedNanos = timeOfCarriers();
  }

  /// Watches until the process ends.
  public static void start() {
    Threads.daemon("carrier-watchdog").start(new CarrierWatchdog()::watch);
  }

  private void answer() {
    while (true) {
      probeRan.set(true);
      LockSupport.park();
    }
  }

  private void watch() {
    try {
      while (true) {
        Thread.sleep(Timing.CARRIER_CHECK_PERIOD);
        check();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /// Each new carrier may go to another thread that waits for the class, so their limit doubles.
  void check() {
    if (probeRan.getAndSet(false)) {
      if (limit > usualCarriers) {
        limit = Math.max(usualCarriers, limit / 2);
        scheduler.setParallelism(limit);
      }
    } else if (!carriersHaveWorked()) {
      limit = Math.max(usualCarriers, Math.min(2 * limit, MAX_CARRIERS));
      scheduler.setParallelism(limit);
      for (int i = 0; i < DEMANDS_PER_CHECK; i++) {
        Threads.daemon("carrier-demand").start(demand);
      }
      // This thread could wait for the log's lock for ever.
      Thread.startVirtualThread(warning);
    }
    LockSupport.unpark(probe);
  }

  /// Since this was last asked. The sum falls when a carrier ends.
  private boolean carriersHaveWorked() {
    long before = usedNanos;
    usedNanos = timeOfCarriers();
    return Math.abs(usedNanos - before) > MAX_BLOCKED_NANOS * scheduler.getPoolSize();
  }

  private long timeOfCarriers() {
    ThreadGroup root = Thread.currentThread().getThreadGroup();
    while (root.getParent() != null) {
      root = root.getParent();
    }
    var all = new Thread[2 * root.activeCount()];
    long nanos = 0;
    for (int i = root.enumerate(all) - 1; i >= 0; i--) {
      if (all[i].getClass().getName().equals(CARRIER_CLASS)) {
        nanos += threads.getThreadCpuTime(all[i].threadId());
      }
    }
    return nanos;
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
        "every carrier thread was blocked for {} s, so more are allowed for a while",
        Timing.CARRIER_CHECK_PERIOD.toSeconds());
  }
}
