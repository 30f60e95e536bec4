package depot.cluster.tree;

import depot.plan.Plan.NodeTime;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// A line for each node's part in each pin and query, from which `lab/fleet/report` tells where a
/// plan's time went. Times are in milliseconds, and each line is written as its part ends.
final class TimingLog {
  private static final Logger log = LoggerFactory.getLogger(TimingLog.class);
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final TreeRequest<?> request;
  private final long startNanos = System.nanoTime();

  TimingLog(TreeRequest<?> request) {
    this.request = request;
  }

  /// @param role `root` or `relay`
  void gathered(String role, TreeResponse<?> response) {
    if (isOn()) {
      log.debug(
          "{} {} took={} tasks={} answered={} bytes={} slowest={}",
          role,
          subject(),
          millisSince(startNanos),
          request.tasks().size(),
          response.shards().size(),
          response.bytesMoved(),
          response.slowest().map(NodeTime::node).orElse("none"));
    }
  }

  /// Does one shard's part. A virtual thread, as of a pin, reports no processor time.
  <T> T local(PartitionTask task, Callable<T> work) throws Exception {
    if (!isOn()) {
      return work.call();
    }
    long queuedMillis = millisSince(startNanos);
    long processorNanos = processorNanos();
    try {
      return work.call();
    } finally {
      log.debug(
          "local {} took={} queued={} processor={} drops={}",
          subject(),
          millisSince(startNanos),
          queuedMillis,
          (processorNanos() - processorNanos) / NANOS_PER_MILLI,
          task.entry().drops());
    }
  }

  private boolean isOn() {
    return log.isDebugEnabled() && request.operation().kind() != TreeOperation.Kind.KEEP_ALIVE;
  }

  private String subject() {
    Object what =
        request.operation() instanceof TreeOperation.Query<?> asked
            ? asked.query().type()
            : request.operation().kind();
    return "%x %s %s".formatted(request.owner().id(), request.owner().priority(), what);
  }

  private static long processorNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long millisSince(long nanos) {
    return (System.nanoTime() - nanos) / NANOS_PER_MILLI;
  }
}
