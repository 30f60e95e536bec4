package depot.client;

import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/// The few nodes through which a batch goes if it cannot go to its leader: the first URLs that the
/// user gave. They soon have a connection to each leader, and know which have been replaced. Any
/// other node of a large cluster would need several handshakes for the one batch.
///
/// See journal/decisions/the-peak.md.
final class Gateways {
  private static final int MAX_GATEWAYS = 8;

  /// A gateway is used only this soon after an answer, since its zone may have gone with the
  /// leader's. It is the time after which a batch is hedged.
  private static final Duration MAX_SILENCE = Duration.ofMillis(300);

  /// Less, by a trip between zones and a handshake.
  private static final Duration PROBE_AFTER = Duration.ofMillis(150);

  /// One gateway gets this many batches at once, before the next gets any.
  private static final int BATCHES_PER_TURN = 32;

  /// A gateway may be a small machine, and other senders use it too.
  private static final int MAX_BATCHES = 2 * BATCHES_PER_TURN;

  private record Demand(URI node, int batches) {}

  private final List<URI> urls;
  private final NodeRotation nodes;
  private final ConnectionPool pool;
  private final Consumer<URI> probe;

  /// @param probe has a node answer something, and does not wait for that
  Gateways(NodeRotation nodes, ConnectionPool pool, Consumer<URI> probe) {
    this.urls = nodes.given().stream().limit(MAX_GATEWAYS).toList();
    this.nodes = nodes;
    this.pool = pool;
    this.probe = probe;
  }

  /// Those that are answering and have room, the best first. Silent ones are probed, for the
  /// batches that follow. Empty while the client knows no other nodes, as all batches then go to
  /// these anyway.
  List<URI> available(Set<URI> except) {
    if (nodes.count() <= urls.size()) {
      return List.of();
    }
    List<URI> usable =
        urls.stream().filter(it -> !except.contains(it) && nodes.isUsable(it)).toList();
    usable.stream().filter(it -> !nodes.hasAnsweredWithin(it, PROBE_AFTER)).forEach(probe);
    return usable.stream()
        .filter(this::isAnswering)
        .map(it -> new Demand(it, pool.demandAt(it)))
        .filter(it -> it.batches() < MAX_BATCHES)
        .sorted(Comparator.comparingInt(it -> it.batches() / BATCHES_PER_TURN))
        .map(Demand::node)
        .toList();
  }

  /// Whether the node is a gateway, and worth queuing for.
  boolean isAnswering(URI node) {
    return urls.contains(node) && nodes.hasAnsweredWithin(node, MAX_SILENCE);
  }
}
