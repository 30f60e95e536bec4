package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapCache;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/// Keeps a running node in touch with its seeds. Seeds that were all emptied so learn that their
/// cluster lives on, and a node whose map has only outdated addresses gets a newer one.
///
/// A founding needs every seed, so one that knows the cluster shows that none is under way. A
/// starved node therefore greets such seeds in turn, and all at once only if that one fails.
final class SeedGreeter {
  /// The catalog's members greet in every round, and about this many other nodes.
  private static final int GREETERS_PER_ROUND = 8;

  /// While no seed knows its cluster, a node greets at least once in about this many rounds.
  private static final int MAX_ROUNDS_UNCONFIRMED = 10;

  private final RpcTransport transport;
  private final MapCache cache;
  private final List<RpcEndpoint> seeds;
  private final RandomGenerator random;
  private final BooleanSupplier starved;
  private final Executor background;
  private volatile boolean confirmed;

  /// The seeds that answered their latest greeting with a map of this cluster, the earliest first.
  private final Set<RpcEndpoint> withMap = new CopyOnWriteArraySet<>();

  SeedGreeter(
      RpcTransport transport,
      MapCache cache,
      List<RpcEndpoint> seeds,
      RandomGenerator random,
      BooleanSupplier starved,
      Executor background) {
    this.transport = transport;
    this.cache = cache;
    this.seeds = seeds;
    this.random = random;
    this.starved = starved;
    this.background = background;
  }

  /// Returns at once, so that a silent seed does not delay the next greeting of the others.
  void round() {
    CatalogMap map = cache.map();
    int rounds = Math.ceilDiv(map.nodeRecords().size(), GREETERS_PER_ROUND);
    if (map.replicas(GroupId.CATALOG).contains(cache.self())
        || random.nextInt(confirmed ? rounds : Math.min(rounds, MAX_ROUNDS_UNCONFIRMED)) == 0) {
      boolean inTurn = confirmed && starved.getAsBoolean();
      confirmed = false;
      if (inTurn) {
        List<RpcEndpoint> known = List.copyOf(withMap);
        greetAll(seeds.stream().filter(seed -> !known.contains(seed)).toList());
        background.execute(() -> {
          if (!known.isEmpty() && !greet(known.getFirst())) {
            greetAll(known.subList(1, known.size()));
          }
        });
      } else {
        greetAll(seeds);
      }
    }
  }

  private void greetAll(List<RpcEndpoint> chosen) {
    chosen.forEach(seed -> background.execute(() -> greet(seed)));
  }

  /// Returns whether the seed has a map of this cluster.
  boolean greet(RpcEndpoint seed) {
    withMap.remove(seed);
    Optional<BootstrapMessage> answer =
        transport
            .tryCall(
                seed, Bootstrap.HELLO, Bootstrap.Greeting.from(cache.self(), true), Timeouts.CALL)
            .filter(it -> it.belongsTo(UUID.fromString(cache.map().identity())));
    if (answer.isEmpty()) {
      return false;
    }
    boolean hasMap = answer.get().map().isPresent();
    if (hasMap) {
      withMap.add(seed);
    }
    confirmed = true;
    if (answer.get().epoch() > cache.map().epoch()) {
      cache.exchange(seed);
    }
    return hasMap;
  }
}
