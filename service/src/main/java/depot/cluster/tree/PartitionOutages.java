package depot.cluster.tree;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/// How long each partition has failed to answer this node's pins, so that of many partial plans
/// during one outage only the first waits to see whether it is brief.
final class PartitionOutages {
  /// An outage is forgotten after this long without a plan's pin, and is then no longer probed.
  private static final long FORGET_AFTER_NANOS = Duration.ofSeconds(30).toNanos();

  private record Outage(long firstNanos, long lastNanos) {}

  private final Map<Integer, Outage> outages = new HashMap<>();

  synchronized void note(Set<Integer> asked, Set<Integer> pinned, long startNanos, long endNanos) {
    forgetBefore(startNanos);
    for (int partition : asked) {
      if (pinned.contains(partition)) {
        outages.remove(partition);
      } else {
        outages.merge(
            partition,
            new Outage(startNanos, endNanos),
            (earlier, _) -> new Outage(earlier.firstNanos(), endNanos));
      }
    }
  }

  /// Notes partitions that have answered a probe. A probe that fails keeps no outage remembered.
  synchronized void end(Set<Integer> pinned) {
    outages.keySet().removeAll(pinned);
  }

  /// The partitions whose outage has lasted at least this long.
  synchronized Set<Integer> lasting(double seconds, long nowNanos) {
    forgetBefore(nowNanos);
    return outages.entrySet().stream()
        .filter(outage ->
            outage.getValue().lastNanos() - outage.getValue().firstNanos() >= seconds * 1e9)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private void forgetBefore(long nanos) {
    outages.values().removeIf(outage -> nanos - outage.lastNanos() > FORGET_AFTER_NANOS);
  }
}
