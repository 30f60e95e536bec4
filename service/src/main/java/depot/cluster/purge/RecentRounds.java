package depot.cluster.purge;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/// What a node keeps for each of the last few rounds of purges. Not thread-safe.
final class RecentRounds<T> {
  private static final int MAX_ROUNDS = 4;

  private final SequencedMap<String, T> byKey = new LinkedHashMap<>(MAX_ROUNDS, 1, true);
  private final Consumer<T> onEviction;

  RecentRounds(Consumer<T> onEviction) {
    this.onEviction = onEviction;
  }

  T get(String key, Supplier<T> first) {
    T round = byKey.computeIfAbsent(key, _ -> first.get());
    if (byKey.size() > MAX_ROUNDS) {
      onEviction.accept(byKey.pollFirstEntry().getValue());
    }
    return round;
  }
}
