package depot.cluster.archive;

import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/// The [PlanChain]'s promises that a name's latest plan will stay so for a moment, in which nodes
/// answer look-ups without asking. Times are of the chain's own clock, which may lag but never
/// leads. See journal/decisions/look-ups.md.
final class NameLeases {
  /// The longest that a new plan of that name, or a deletion, is held back.
  static final Duration TERM = Duration.ofMillis(500);

  /// After holding a change back, no lease is granted until it is made, or for this long. So a plan
  /// whose cut grew too old while it waited does not wait again.
  static final Duration BAR = PlanChain.MAX_CUT_AGE.multipliedBy(3);

  /// @param endsAtNanos of the last lease
  record State(long endsAtNanos, long barredUntilNanos) {}

  private static final State NONE = new State(0, 0);

  private final SortedMap<String, State> byName;

  NameLeases(@Nullable Map<String, State> stored) {
    byName = new TreeMap<>(stored == null ? Map.of() : Map.copyOf(stored));
  }

  /// Null if there is nothing to store, as before format level 7.
  @Nullable Map<String, State> stored() {
    return byName.isEmpty() ? null : byName;
  }

  boolean grant(String name, long nowNanos) {
    byName.values().removeIf(it -> Math.max(it.endsAtNanos, it.barredUntilNanos) <= nowNanos);
    boolean isFree = byName.getOrDefault(name, NONE).barredUntilNanos <= nowNanos;
    if (isFree) {
      byName.put(name, new State(nowNanos + TERM.toNanos(), 0));
    }
    return isFree;
  }

  /// Whether a change of the name's latest plan must wait. If so, its lease is not renewed.
  boolean holdBack(String name, long nowNanos) {
    long endsAtNanos = byName.getOrDefault(name, NONE).endsAtNanos;
    if (endsAtNanos > nowNanos) {
      byName.put(name, new State(endsAtNanos, nowNanos + BAR.toNanos()));
    }
    return endsAtNanos > nowNanos;
  }

  /// The name's latest plan has changed, so it had no lease.
  void changed(String name) {
    byName.remove(name);
  }
}
