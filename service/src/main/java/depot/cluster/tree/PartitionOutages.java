package depot.cluster.tree;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/// How long each partition has been missing this node's pins, so that of many partial plans during
/// one outage only the first waits to see whether it is brief.
final class PartitionOutages {
  /// With nobody asking for this long, a partition may have come and gone again.
  private static final long MEMORY_NANOS = Duration.ofSeconds(30).toNanos();

  private record Spell(long firstNanos, long lastNanos) {}

  private final Map<Integer, Spell> spells = new HashMap<>();

  synchronized void note(Set<Integer> asked, Set<Integer> pinned, long startNanos, long endNanos) {
    forgetBefore(startNanos);
    for (int partition : asked) {
      if (pinned.contains(partition)) {
        spells.remove(partition);
      } else {
        spells.merge(
            partition,
            new Spell(startNanos, endNanos),
            (earlier, _) -> new Spell(earlier.firstNanos(), endNanos));
      }
    }
  }

  synchronized Set<Integer> lasting(double seconds, long nowNanos) {
    forgetBefore(nowNanos);
    return spells.entrySet().stream()
        .filter(
            spell -> spell.getValue().lastNanos() - spell.getValue().firstNanos() >= seconds * 1e9)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private void forgetBefore(long nanos) {
    spells.values().removeIf(spell -> nanos - spell.lastNanos() > MEMORY_NANOS);
  }
}
