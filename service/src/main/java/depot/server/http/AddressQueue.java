package depot.server.http;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;

/// Steps of work, served round robin by their callers' addresses. It is not thread-safe.
final class AddressQueue {
  /// The address whose turn is next comes first.
  private final SequencedMap<String, SequencedSet<Runnable>> waiting = new LinkedHashMap<>();

  void add(String address, Runnable step) {
    waiting.computeIfAbsent(address, _ -> new LinkedHashSet<>()).add(step);
  }

  void remove(String address, Runnable step) {
    waiting.computeIfPresent(
        address, (_, steps) -> steps.remove(step) && steps.isEmpty() ? null : steps);
  }

  int addresses() {
    return waiting.size();
  }

  Optional<Runnable> poll() {
    Map.Entry<String, SequencedSet<Runnable>> first = waiting.pollFirstEntry();
    if (first == null) {
      return Optional.empty();
    }
    Runnable step = first.getValue().removeFirst();
    if (!first.getValue().isEmpty()) {
      waiting.putLast(first.getKey(), first.getValue());
    }
    return Optional.of(step);
  }
}
