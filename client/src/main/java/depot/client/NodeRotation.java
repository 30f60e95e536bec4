package depot.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/// The nodes that a client knows of, and which to ask next.
final class NodeRotation {
  private static final int MAX_NODES = 10_000;
  private static final long AVOID_AFTER_ERROR_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long AVOID_AFTER_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long SAVING_NANOS = Duration.ofMillis(500).toNanos();

  private final LongSupplier nanoClock;
  private final RandomGenerator random;

  /// Those that the user gave come first. Each maps to when it may be tried again.
  private final Map<URI, Long> avoidUntilNanos = new LinkedHashMap<>();

  /// The same nodes, to draw from.
  private final List<URI> known = new ArrayList<>();

  private final Map<URI, Long> savedAtNanos = new ConcurrentHashMap<>();
  private final Map<URI, Long> answeredAtNanos = new ConcurrentHashMap<>();

  /// The addresses that came from a node and not from the user, each with when it may be probed
  /// again. Such an address is used only while it is confirmed, which puts it among the others.
  private final Map<URI, Long> toldAddresses = new HashMap<>();

  NodeRotation(List<URI> given, LongSupplier nanoClock, RandomGenerator random) {
    this.random = random;
    this.nanoClock = nanoClock;
    given.forEach(this::add);
  }

  synchronized void add(URI node) {
    if (known.size() < MAX_NODES
        && avoidUntilNanos.putIfAbsent(node, nanoClock.getAsLong()) == null) {
      known.add(node);
    }
  }

  /// Notes an address that a node has named, and returns whether it is due to be probed.
  synchronized boolean tell(URI node) {
    long now = nanoClock.getAsLong();
    if (avoidUntilNanos.containsKey(node) || toldAddresses.getOrDefault(node, now) - now > 0) {
      return false;
    }
    toldAddresses.put(node, now + PROBE_INTERVAL_NANOS);
    return true;
  }

  private boolean wasTold(URI node) {
    return toldAddresses.containsKey(node);
  }

  /// Avoids an address that leads to another cluster. One that a node named must be confirmed anew.
  synchronized void markForeign(URI node) {
    if (wasTold(node)) {
      avoidUntilNanos.remove(node);
      known.remove(node);
    }
    markFailed(node, true);
  }

  /// Retrying a node that timed out may cost another timeout, so it is avoided for longer.
  synchronized void markFailed(URI node, boolean timedOut) {
    long until =
        nanoClock.getAsLong() + (timedOut ? AVOID_AFTER_TIMEOUT_NANOS : AVOID_AFTER_ERROR_NANOS);
    avoidUntilNanos.computeIfPresent(node, (_, from) -> from - until > 0 ? from : until);
  }

  void noteAnswer(URI node) {
    answeredAtNanos.put(node, nanoClock.getAsLong());
  }

  boolean hasAnsweredWithin(URI node, Duration time) {
    Long atNanos = answeredAtNanos.get(node);
    return atNanos != null && nanoClock.getAsLong() - atNanos < time.toNanos();
  }

  void noteSaved(URI node) {
    savedAtNanos.put(node, nanoClock.getAsLong());
  }

  /// Whether it has just acknowledged a batch. The failure of another is then no reason to send all
  /// its shards' batches through other nodes, which would add to an overload.
  boolean isSaving(URI node) {
    Long atNanos = savedAtNanos.get(node);
    return atNanos != null && nanoClock.getAsLong() - atNanos < SAVING_NANOS;
  }

  Optional<URI> lastToAnswer(List<URI> candidates) {
    long now = nanoClock.getAsLong();
    return candidates.stream()
        .filter(answeredAtNanos::containsKey)
        .min(Comparator.comparingLong(node -> now - answeredAtNanos.getOrDefault(node, now)));
  }

  /// Whether the user gave it, or it has been confirmed.
  synchronized boolean isKnown(URI node) {
    return avoidUntilNanos.containsKey(node);
  }

  /// Whether it is known, and has not failed recently.
  synchronized boolean isUsable(URI node) {
    Long untilNanos = avoidUntilNanos.get(node);
    return untilNanos != null && untilNanos - nanoClock.getAsLong() <= 0;
  }

  /// Up to so many usable nodes, from a random place on.
  synchronized List<URI> sample(int count, Set<URI> except) {
    var sample = new ArrayList<URI>();
    int first = random.nextInt(known.size());
    for (int i = 0; i < known.size() && sample.size() < count; i++) {
      URI node = known.get((first + i) % known.size());
      if (isUsable(node) && !except.contains(node)) {
        sample.add(node);
      }
    }
    return sample;
  }

  private Stream<URI> usable(long nowNanos) {
    return avoidUntilNanos.entrySet().stream()
        .filter(node -> node.getValue() - nowNanos <= 0)
        .map(Map.Entry::getKey);
  }

  /// The preferred node, or without one the first known, unless it has failed recently. Then any
  /// that has not, so that no one node takes over all its traffic; or else the one that failed
  /// longest ago.
  ///
  /// @param failed the nodes that have failed this request. They lose their precedence: its pauses
  ///   grow so long that two dead ones would take turns for ever
  synchronized URI choose(Optional<URI> wanted, Set<URI> failed) {
    Optional<URI> preferred = wanted.filter(it -> avoidUntilNanos.containsKey(it) || !wasTold(it));
    preferred.ifPresent(this::add);
    long now = nanoClock.getAsLong();
    if (preferred.isPresent() && avoidUntilNanos.getOrDefault(preferred.get(), now) - now <= 0) {
      return preferred.get();
    }
    return usable(now)
        .filter(node -> preferred.isEmpty() && !failed.contains(node))
        .findFirst()
        .or(() -> sample(1, Set.of()).stream().findFirst())
        .orElseGet(() ->
            Collections.min(
                    avoidUntilNanos.entrySet(),
                    Comparator.comparingLong(node -> node.getValue() - now))
                .getKey());
  }
}
