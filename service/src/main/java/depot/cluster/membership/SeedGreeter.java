package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapCache;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/// Keeps a running node in touch with its seeds. Seeds that were all emptied so learn that their
/// cluster lives on, and a node whose map has only outdated addresses gets a newer one.
final class SeedGreeter {
  /// The catalog's members greet in every round, and about this many other nodes.
  private static final int GREETERS_PER_ROUND = 8;

  /// While no seed knows its cluster, a node greets at least once in about this many rounds, unless
  /// that would be more greetings than a small cluster has nodes.
  private static final int MAX_ROUNDS_UNCONFIRMED = 10;

  private final RpcTransport transport;
  private final MapCache cache;
  private final List<RpcEndpoint> seeds;
  private final RandomGenerator random;
  private volatile boolean confirmed;

  SeedGreeter(
      RpcTransport transport, MapCache cache, List<RpcEndpoint> seeds, RandomGenerator random) {
    this.transport = transport;
    this.cache = cache;
    this.seeds = seeds;
    this.random = random;
  }

  /// Returns at once, so that a silent seed does not delay the next greeting of the others.
  void round() {
    CatalogMap map = cache.map();
    int rounds = Math.ceilDiv(map.nodeRecords().size(), GREETERS_PER_ROUND);
    int roundsUnconfirmed =
        Math.max(
            MAX_ROUNDS_UNCONFIRMED, map.nodeRecords().size() / Timeouts.MAX_SMALL_CLUSTER_NODES);
    if (map.replicas(GroupAssignment.CATALOG).contains(cache.self())
        || random.nextInt(confirmed ? rounds : Math.min(rounds, roundsUnconfirmed)) == 0) {
      confirmed = false;
      seeds.forEach(seed -> Thread.startVirtualThread(() -> greet(seed)));
    }
  }

  void greet(RpcEndpoint seed) {
    transport
        .tryCall(seed, Bootstrap.HELLO, Bootstrap.Greeting.from(cache.self(), true), Timeouts.CALL)
        .filter(answer -> answer.belongsTo(UUID.fromString(cache.map().identity())))
        .ifPresent(answer -> {
          confirmed = true;
          if (answer.epoch() > cache.map().epoch()) {
            cache.exchange(seed);
          }
        });
  }
}
