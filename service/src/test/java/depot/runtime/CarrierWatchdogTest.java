package depot.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/// Isolated, since it takes every carrier. `PinnedCarriersTest` has those that are blocked.
@Isolated
class CarrierWatchdogTest {
  /// More than a millisecond's work on any processor.
  private static final long STEPS_PER_CARRIER = 3_000_000;

  @Test
  void carriersThatAreOnlyBusyGetNoOthers() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int carriers = scheduler.getParallelism();
    var watchdog = new CarrierWatchdog();
    var steps = new LongAdder();
    var ended = new AtomicBoolean();
    try {
      for (int i = 0; i < 2 * carriers; i++) {
        Thread.startVirtualThread(() -> {
          while (!ended.get()) {
            steps.increment();
          }
        });
      }
      for (int check = 0; check < 5; check++) {
        long target = steps.sum() + STEPS_PER_CARRIER * Math.max(carriers, scheduler.getPoolSize());
        await().atMost(Duration.ofMinutes(3)).until(() -> steps.sum() > target);

        watchdog.check();

        assertThat(scheduler.getParallelism()).isEqualTo(carriers);
      }
    } finally {
      ended.set(true);
      scheduler.setParallelism(carriers);
    }
  }
}
