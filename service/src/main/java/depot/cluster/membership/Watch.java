package depot.cluster.membership;

import depot.cluster.catalog.Atlas;
import depot.cluster.catalog.Change;
import depot.cluster.catalog.Enrolment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/// Decides when a leader has missed a peer for long enough to ask for its replacement.
final class Watch {
  /// The last of the delay must pass while this node looks on, and the peer's record stays the
  /// same. A leader that wakes from a pause finds everyone silent, and a peer that has just joined
  /// again has not yet had time to answer.
  static final Duration WITNESSED = Duration.ofSeconds(3);

  private record Suspicion(long recordEpoch, long sinceNanos) {}

  private final Duration repairDelay;
  private final LongSupplier nanoClock;
  private Map<String, Suspicion> suspicions = Map.of();

  Watch(Duration repairDelay, LongSupplier nanoClock) {
    this.repairDelay = repairDelay;
    this.nanoClock = nanoClock;
  }

  /// The reports that are due, given how long each peer has been silent.
  List<Change.Away> review(Atlas map, Map<String, Duration> silences) {
    long now = nanoClock.getAsLong();
    var next = new HashMap<String, Suspicion>();
    var due = new ArrayList<Change.Away>();
    silences.forEach((node, silence) -> {
      Optional<Enrolment> record = map.enrolment(node).filter(known -> !known.away());
      if (record.isEmpty() || silence.compareTo(threshold()) < 0) {
        return;
      }
      long epoch = record.get().epoch();
      Suspicion old = suspicions.get(node);
      Suspicion held = old != null && old.recordEpoch() == epoch ? old : new Suspicion(epoch, now);
      next.put(node, held);
      if (now - held.sinceNanos() >= WITNESSED.toNanos()) {
        due.add(new Change.Away(node, epoch));
      }
    });
    suspicions = next;
    return due;
  }

  /// Never so short that the gap between two heartbeats would count.
  private Duration threshold() {
    return Duration.ofMillis(Math.max(repairDelay.minus(WITNESSED).toMillis(), 2000));
  }
}
