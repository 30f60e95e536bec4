package depot.client;

import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/// The nodes that a client knows of, and which to ask next.
final class NodeRotation {
  private static final int MAX_KNOWN = 10_000;
  private static final long SHUN_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long SILENT_SHUN_NANOS = Duration.ofSeconds(10).toNanos();

  private final LongSupplier nanoClock;
  private final RandomGenerator random;

  /// Those that the user gave come first. Each maps to when it may be trusted again.
  private final Map<URI, Long> trustedFromNanos = new LinkedHashMap<>();

  NodeRotation(List<URI> given, LongSupplier nanoClock, RandomGenerator random) {
    this.random = random;
    this.nanoClock = nanoClock;
    given.forEach(this::learn);
  }

  synchronized void learn(URI node) {
    if (trustedFromNanos.size() < MAX_KNOWN) {
      trustedFromNanos.putIfAbsent(node, nanoClock.getAsLong());
    }
  }

  /// Trying a silent node again costs a whole timeout, so it is left alone for longer.
  synchronized void shun(URI node, boolean silent) {
    long until = nanoClock.getAsLong() + (silent ? SILENT_SHUN_NANOS : SHUN_NANOS);
    trustedFromNanos.computeIfPresent(node, (_, from) -> from - until > 0 ? from : until);
  }

  /// The preferred node, or without one the first known, unless it has lately failed. Then any that
  /// has not, so that no one node takes over all its load; or else the one that failed longest ago.
  synchronized URI choose(Optional<URI> preferred) {
    preferred.ifPresent(this::learn);
    long now = nanoClock.getAsLong();
    if (preferred.isPresent() && trustedFromNanos.getOrDefault(preferred.get(), now) - now <= 0) {
      return preferred.get();
    }
    List<URI> trusted =
        trustedFromNanos.entrySet().stream()
            .filter(node -> node.getValue() - now <= 0)
            .map(Map.Entry::getKey)
            .toList();
    if (trusted.isEmpty()) {
      return Collections.min(
              trustedFromNanos.entrySet(), Comparator.comparingLong(node -> node.getValue() - now))
          .getKey();
    }
    return trusted.get(preferred.isPresent() ? random.nextInt(trusted.size()) : 0);
  }
}
