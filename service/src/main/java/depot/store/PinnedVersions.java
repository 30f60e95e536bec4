package depot.store;

import depot.runtime.PlanActivity;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/// The versions that must stay readable, and when each was last used.
///
/// All the versions inside one run's range need the same files, so one pin stands for them all. The
/// number of pins thus follows the flushes, however often planners ask.
final class PinnedVersions {
  private final NavigableMap<Long, Long> usedAtMillis = new TreeMap<>();
  private final int maxPins;
  private long latestMillis;

  /// The times are moved so that the latest is now, since the clock that gave them, on this machine
  /// or another, may have been wrong.
  PinnedVersions(int maxPins, SortedMap<Long, Long> usedAtMillis, long nowMillis) {
    long latest = usedAtMillis.values().stream().reduce(Long.MIN_VALUE, Math::max);
    usedAtMillis.forEach((pin, usedAt) -> this.usedAtMillis.put(pin, usedAt - latest + nowMillis));
    this.maxPins = maxPins;
    this.latestMillis = nowMillis;
  }

  /// Pins a version, or renews its pin.
  ///
  /// @param reach the last version up to this one at which a run ends
  void use(long version, long reach, long nowMillis) {
    PlanActivity.note();
    Long sibling = usedAtMillis.floorKey(version);
    long pin = sibling != null && sibling > reach ? sibling : version;
    if (!usedAtMillis.containsKey(pin) && usedAtMillis.size() >= maxPins) {
      usedAtMillis.remove(leastRecentlyUsed().getKey());
    }
    // A clock that has jumped back must not make the newest pin look the stalest.
    latestMillis = Math.max(latestMillis + 1, nowMillis);
    usedAtMillis.put(pin, latestMillis);
  }

  boolean anyInside(VersionRange range) {
    return !usedAtMillis.subMap(range.from(), false, range.to(), false).isEmpty();
  }

  void dropBefore(long version) {
    usedAtMillis.headMap(version).clear();
  }

  /// Drops the stalest pin if it was last used before this time.
  boolean dropOneUnusedSince(long millis) {
    if (usedAtMillis.isEmpty() || leastRecentlyUsed().getValue() >= millis) {
      return false;
    }
    usedAtMillis.remove(leastRecentlyUsed().getKey());
    return true;
  }

  /// Drops the oldest pin before a version that was last used before this time, if there is one.
  boolean dropOneBefore(long version, long millis) {
    Optional<Long> stale =
        usedAtMillis.headMap(version).entrySet().stream()
            .filter(pin -> pin.getValue() < millis)
            .map(Map.Entry::getKey)
            .findFirst();
    stale.ifPresent(usedAtMillis::remove);
    return stale.isPresent();
  }

  SortedMap<Long, Long> usedAtMillis() {
    return Collections.unmodifiableSortedMap(usedAtMillis);
  }

  private Map.Entry<Long, Long> leastRecentlyUsed() {
    return Collections.min(usedAtMillis.entrySet(), Map.Entry.comparingByValue());
  }
}
