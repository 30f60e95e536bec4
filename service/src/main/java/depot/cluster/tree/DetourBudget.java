package depot.cluster.tree;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/// Limits the nodes that a relay calls outside the fixed routes, over all its operations.
///
/// A relay that lacks processor time finds all its children silent. To go round them all would cost
/// it hundreds of handshakes, and keep it too busy to hear them. What it may not send is left to
/// the root. See journal/bugs/relays-at-fifteen-hundred-nodes.md.
final class DetourBudget {
  /// The children of one relay, and some second choices.
  static final int MAX_NODES = 24;

  private static final Duration MEMORY = Duration.ofSeconds(10);

  private final LongSupplier nanoClock;
  private final Map<String, Long> lastCallNanos = new HashMap<>();

  DetourBudget(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  synchronized boolean tryCall(String node) {
    long now = nanoClock.getAsLong();
    lastCallNanos.values().removeIf(last -> now - last > MEMORY.toNanos());
    if (lastCallNanos.size() >= MAX_NODES && !lastCallNanos.containsKey(node)) {
      return false;
    }
    lastCallNanos.put(node, now);
    return true;
  }
}
