package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.NodeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/// Decides when a peer has been silent for long enough that its leader asks for a replacement.
final class ReplacementTimer {
  /// This last part of the repair delay must pass while this node is observing the peer, and while
  /// the peer's record is unchanged. A leader that resumes after a pause finds every peer silent,
  /// and a peer that has just rejoined has not yet had time to answer.
  static final Duration MIN_OBSERVED_SILENCE = Duration.ofSeconds(3);

  private record Suspicion(long recordEpoch, long sinceNanos) {}

  private final Duration repairDelay;
  private final LongSupplier nanoClock;
  private final SafeMode safeMode;
  private Map<String, Suspicion> suspicions = Map.of();

  ReplacementTimer(Duration repairDelay, LongSupplier nanoClock) {
    this.repairDelay = repairDelay;
    this.nanoClock = nanoClock;
    this.safeMode = new SafeMode(repairDelay, nanoClock);
  }

  /// The reports that are due, given how long each peer has been silent.
  List<MapChange.MarkAway> review(CatalogMap map, Map<String, Duration> silences) {
    long now = nanoClock.getAsLong();
    var next = new HashMap<String, Suspicion>();
    var due = new ArrayList<MapChange.MarkAway>();
    silences.forEach((node, silence) -> {
      Optional<NodeRecord> record = map.nodeRecord(node).filter(known -> !known.away());
      if (record.isEmpty() || silence.compareTo(threshold()) < 0) {
        return;
      }
      long epoch = record.get().epoch();
      Suspicion old = suspicions.get(node);
      Suspicion held = old != null && old.recordEpoch() == epoch ? old : new Suspicion(epoch, now);
      next.put(node, held);
      if (now - held.sinceNanos() >= MIN_OBSERVED_SILENCE.toNanos()) {
        due.add(new MapChange.MarkAway(node, epoch));
      }
    });
    suspicions = next;
    return safeMode.isOn(map) ? List.of() : due;
  }

  /// Never so short that the gap between two heartbeats would count.
  private Duration threshold() {
    return Duration.ofMillis(Math.max(repairDelay.minus(MIN_OBSERVED_SILENCE).toMillis(), 2000));
  }
}
