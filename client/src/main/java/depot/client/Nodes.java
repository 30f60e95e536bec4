package depot.client;

import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/// The nodes that a client knows of, and which to ask next.
final class Nodes {
  private static final int MOST_KNOWN = 10_000;
  private static final long SHUN_NANOS = Duration.ofSeconds(3).toNanos();

  private final LongSupplier nanoClock;

  /// Those that the user gave come first. Each maps to when it may be trusted again.
  private final Map<URI, Long> trustedFromNanos = new LinkedHashMap<>();

  Nodes(List<URI> given, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    given.forEach(this::learn);
  }

  synchronized void learn(URI node) {
    if (trustedFromNanos.size() < MOST_KNOWN) {
      trustedFromNanos.putIfAbsent(node, nanoClock.getAsLong());
    }
  }

  synchronized void shun(URI node) {
    trustedFromNanos.replace(node, nanoClock.getAsLong() + SHUN_NANOS);
  }

  /// The preferred node if it has not lately failed, else the first known one that has not, else
  /// the one that failed longest ago.
  synchronized URI choose(Optional<URI> preferred) {
    preferred.ifPresent(this::learn);
    long now = nanoClock.getAsLong();
    return preferred
        .filter(node -> trustedFromNanos.getOrDefault(node, now) - now <= 0)
        .orElseGet(() ->
            trustedFromNanos.entrySet().stream()
                .min(Comparator.comparingLong(node -> Math.max(0, node.getValue() - now)))
                .orElseThrow()
                .getKey());
  }
}
