package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.NodeRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/// Whether silence has ceased to mean death: many nodes that were reported silent have just joined
/// again, as when a whole cluster starts on slow machines. Copies would then only slow it further,
/// so nothing is replaced, rebalanced or deleted, as in the safe mode of HDFS. It goes by the map
/// alone, so every node comes to the same view with no call. For one thread.
final class SafeMode {
  /// Within one repair delay. No small cluster has so many, and a large one needs a share too.
  static final int MIN_RETURNS = 8;

  private static final int NODES_PER_RETURN = 20;

  /// Nodes that flap for ever must not keep a dead one from being replaced.
  static final int MAX_REPAIR_DELAYS = 10;

  private final long delayNanos;
  private final LongSupplier nanoClock;
  private final Map<String, Long> returnedAtNanos = new HashMap<>();
  private @Nullable CatalogMap seen;
  private Optional<Long> sinceNanos = Optional.empty();

  SafeMode(Duration repairDelay, LongSupplier nanoClock) {
    this.delayNanos = repairDelay.toNanos();
    this.nanoClock = nanoClock;
  }

  /// Call it in every round.
  boolean isOn(CatalogMap map) {
    long now = nanoClock.getAsLong();
    CatalogMap before = seen;
    if (before != null && before.epoch() < map.epoch()) {
      for (NodeRecord node : map.nodeRecords()) {
        if (node.epoch() > before.epoch()
            && before
                .nodeRecord(node.member().id())
                .filter(was -> hasReturned(was, node))
                .isPresent()) {
          returnedAtNanos.put(node.member().id(), now);
        }
      }
    }
    seen = map;
    returnedAtNanos.values().removeIf(at -> now - at > delayNanos);
    boolean many =
        returnedAtNanos.size()
            >= Math.max(MIN_RETURNS, map.nodeRecords().size() / NODES_PER_RETURN);
    sinceNanos = many ? sinceNanos.or(() -> Optional.of(now)) : Optional.empty();
    return sinceNanos.filter(since -> now - since < MAX_REPAIR_DELAYS * delayNanos).isPresent();
  }

  /// Gossip may skip the map in which it was away. Its record then differs only in its epoch.
  private static boolean hasReturned(NodeRecord was, NodeRecord now) {
    return now.usable()
        && was.standing() == now.standing()
        && (was.away() || (was.member().equals(now.member()) && was.disk() == now.disk()));
  }
}
