package depot.cluster.membership;

import depot.cluster.catalog.Assignment;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.Change;
import depot.cluster.catalog.Charter;
import depot.cluster.catalog.Codec;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.replication.Replica;
import depot.cluster.wire.Endpoint;
import depot.cluster.wire.Wire;
import depot.cluster.wire.WireException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// How a node without a map finds its cluster.
///
/// It asks the seeds. If any has a map, the cluster exists, and the node takes that. Only if every
/// seed answers and none has one do the seeds found the catalog. So a seed with an emptied disk
/// joins the live cluster, or waits, and the same command serves for the first start and all
/// others.
public final class Bootstrap {
  private static final Logger log = LoggerFactory.getLogger(Bootstrap.class);
  private static final String METHOD = "node.hello";
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final int ROUNDS_BETWEEN_ROLL_CALLS = 10;

  /// @param epoch of the node's map; 0 if it has none
  record Hello(Member member, Optional<Charter> charter, long epoch) {}

  private final Wire wire;
  private final MapCache cache;
  private final LocalReplicas replicas;
  private final CatalogState catalog;
  private final List<Endpoint> seeds;
  private final Optional<Charter> charter;
  private boolean isSeed;
  private volatile String waitingFor = "starting";

  /// @param charter what to found, if it comes to that
  public Bootstrap(
      Wire wire,
      MapCache cache,
      LocalReplicas replicas,
      CatalogState catalog,
      List<Endpoint> seeds,
      Optional<Charter> charter) {
    this.wire = wire;
    this.cache = cache;
    this.replicas = replicas;
    this.catalog = catalog;
    this.seeds = seeds;
    this.charter = charter;
    wire.handle(
        METHOD,
        _ ->
            Codec.encode(
                new Hello(
                    cache.self(), charter, cache.known().map(map -> map.epoch()).orElse(0L))));
  }

  /// Why [#findCluster] has not returned.
  public String waitingFor() {
    return waitingFor;
  }

  /// Returns once this node has a map, however long that takes.
  ///
  /// @throws IllegalArgumentException if this node must not serve in the cluster that it found
  public void findCluster() throws InterruptedException {
    for (int round = 0; cache.known().isEmpty(); round++) {
      String reason =
          isSeed || round % ROUNDS_BETWEEN_ROLL_CALLS == 0 ? askAllSeeds() : askOneSeed();
      if (cache.known().isEmpty()) {
        if (!reason.equals(waitingFor)) {
          log.info("{}", reason);
        }
        waitingFor = reason;
        Thread.sleep(isSeed ? 100 : Math.min(100 + 50L * round, 5000));
      }
    }
    Charter actual = cache.map().charter();
    if (charter.filter(given -> !actual.admits(given)).isPresent()) {
      throw new IllegalArgumentException(
          "the cluster has %s, but this node was given %s".formatted(actual, charter.get()));
    }
    refuseTwin();
  }

  /// A node may move to a new address, but two that run under one name would share a vote.
  private void refuseTwin() {
    Member self = cache.self();
    Optional<Member> twin =
        cache
            .map()
            .member(self.id())
            .flatMap(known -> hello(new Endpoint(Endpoint.ANY_NODE, known.host(), known.port())))
            .map(Hello::member)
            .filter(other -> other.id().equals(self.id()) && !other.equals(self));
    if (twin.isPresent()) {
      throw new IllegalArgumentException(
          "a node named %s is already running at %s"
              .formatted(self.id(), wire.url(twin.get().endpoint())));
    }
  }

  /// Thousands of nodes may be waiting, and must leave the seeds time to found the cluster.
  private String askOneSeed() {
    cache.exchange(seeds.get(ThreadLocalRandom.current().nextInt(seeds.size())));
    return waitingFor;
  }

  /// Returns what is still lacking.
  private String askAllSeeds() {
    List<Optional<Hello>> answers = Fanout.map(seeds, this::hello);
    List<Hello> hellos = answers.stream().flatMap(Optional::stream).toList();
    isSeed = hellos.stream().map(Hello::member).anyMatch(cache.self()::equals);
    Optional<Hello> newest = hellos.stream().max(Comparator.comparingLong(Hello::epoch));
    if (newest.isPresent() && newest.get().epoch() > 0) {
      cache.exchange(newest.get().member().endpoint());
      return "fetching the map from " + newest.get().member().id();
    }
    var silent = new ArrayList<String>();
    for (int i = 0; i < seeds.size(); i++) {
      if (answers.get(i).isEmpty()) {
        silent.add(seeds.get(i).host() + ":" + seeds.get(i).port());
      }
    }
    return silent.isEmpty()
        ? found(hellos)
        : "waiting for the seeds %s to answer, with the same cluster name, secret and TLS"
            .formatted(silent);
  }

  private String found(List<Hello> hellos) {
    List<Member> founders =
        hellos.stream().map(Hello::member).sorted(Comparator.comparing(Member::id)).toList();
    if (!isSeed) {
      return "waiting for the seeds to found the cluster";
    }
    if (charter.isEmpty() || !hellos.stream().allMatch(seed -> seed.charter().equals(charter))) {
      return "to found a cluster, every seed needs the same --space, --partitions and --nodes";
    }
    if (founders.size() < charter.get().replicas()
        || founders.stream().map(Member::machine).distinct().count() < founders.size()
        || founders.stream().map(Member::id).distinct().count() < founders.size()) {
      return "to found a cluster, give at least %s seeds, each with its own name and machine"
          .formatted(charter.get().replicas());
    }
    if (replicas.get(Assignment.CATALOG).isEmpty()) {
      replicas.host(
          Assignment.CATALOG, founders.stream().map(LocalReplicas::peer).toList(), catalog);
    }
    Replica replica = replicas.get(Assignment.CATALOG).orElseThrow();
    var found = new Change.Found(UUID.randomUUID().toString(), charter.get(), founders);
    // Only the leader's has an effect, and the map that results ends the wait.
    replica.submit(CatalogState.founding(found), PATIENCE).join();
    return "founding the cluster with the other seeds";
  }

  private Optional<Hello> hello(Endpoint node) {
    try {
      return Optional.of(Codec.decode(wire.call(node, METHOD, new byte[0], PATIENCE), Hello.class));
    } catch (WireException e) {
      log.debug("no hello: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
