package depot.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// Finds a batch a node, and a connection to it. The leader is best, since a hop costs the cluster
/// as much again. Next comes a node that is answering and needs no handshake.
final class BatchDispatcher {
  /// How often a batch that has no connection yet looks for a better node.
  private static final Duration RECONSIDER_INTERVAL = Duration.ofMillis(200);

  /// A node that has answered nothing for this long is not worth queuing for.
  private static final Duration SILENCE = Duration.ofMillis(500);

  /// Batches with no known leader go to the first URL, and beyond this many at once to others too.
  private static final int MAX_DEMAND_AT_FIRST_URL = 32;

  /// Of a thousand leaders, one of so many has answered since a zone went.
  private static final int SAMPLED_NODES = 32;

  /// @param lease present for a batch, and granted
  record Target(URI node, Optional<ConnectionPool.Lease> lease) {}

  private final NodeRotation nodes;
  private final ConnectionPool pool;

  BatchDispatcher(NodeRotation nodes, ConnectionPool pool) {
    this.nodes = nodes;
    this.pool = pool;
  }

  /// @param leader is asked again during the wait, since other batches' replies may name one
  /// @param failed the nodes that have failed this batch
  /// @throws IOException if no connection came in that time
  Target acquire(Supplier<Optional<URI>> leader, Set<URI> failed, Duration timeout)
      throws IOException {
    long startNanos = System.nanoTime();
    Supplier<Optional<URI>> usableLeader =
        () -> leader.get().filter(it -> !failed.contains(it) && nodes.isUsable(it));
    URI node = usableLeader.get().orElseGet(() -> forwarder(leader.get(), failed));
    ConnectionPool.Lease lease = pool.request(node);
    try {
      while (!lease.await(RECONSIDER_INTERVAL)) {
        if (Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) > 0) {
          lease.withdraw();
          throw ClusterConnection.noReply(
              node, new HttpTimeoutException("all connections to it wait for replies"));
        }
        URI better = reconsider(node, usableLeader.get(), failed);
        if (!better.equals(node)) {
          lease.withdraw();
          node = better;
          lease = pool.request(node);
        }
      }
    } catch (InterruptedException interruption) {
      lease.withdraw();
      throw ClusterConnection.interrupted();
    }
    return new Target(node, Optional.of(lease));
  }

  /// Where a hedge can go at once.
  Optional<Target> tryOtherThan(URI silent) {
    List<URI> others = nodes.sample(SAMPLED_NODES, Set.of(silent));
    return ready(others)
        .or(() -> others.stream().findFirst())
        .flatMap(node -> pool.tryLease(node).map(lease -> new Target(node, Optional.of(lease))));
  }

  /// For a leader that is unknown, unconfirmed, or has failed.
  private URI forwarder(Optional<URI> leader, Set<URI> failed) {
    Optional<URI> first =
        failed.isEmpty() && leader.filter(nodes::isKnown).isEmpty()
            ? Optional.of(nodes.choose(Optional.empty(), failed))
                .filter(it -> pool.demandAt(it) < MAX_DEMAND_AT_FIRST_URL)
            : Optional.empty();
    if (first
        .filter(it -> pool.demandAt(it) == 0 || nodes.hasAnsweredWithin(it, SILENCE))
        .isPresent()) {
      return first.get();
    }
    List<URI> others = nodes.sample(SAMPLED_NODES, failed);
    return ready(others)
        .or(() -> first)
        .or(() -> others.stream().min(Comparator.comparingInt(pool::demandAt)))
        .orElseGet(() -> nodes.choose(leader, failed));
  }

  /// A leader that is answering is awaited, however long its queue.
  private URI reconsider(URI node, Optional<URI> leader, Set<URI> failed) {
    List<URI> others = nodes.sample(SAMPLED_NODES, failed);
    return leader
        .filter(it -> nodes.hasAnsweredWithin(it, SILENCE) || pool.hasIdleConnection(it))
        .or(() -> ready(others))
        .or(() ->
            Stream.concat(Stream.of(node), others.stream()).filter(nodes::isUsable).findFirst())
        .orElse(node);
  }

  /// Of those with an idle connection, the one that answered last: its zone is likely to be up.
  private Optional<URI> ready(List<URI> candidates) {
    return nodes.lastToAnswer(candidates.stream().filter(pool::hasIdleConnection).toList());
  }
}
