package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.RpcEndpoint;
import depot.geometry.Space;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `n3` is a member of the catalog, and has been answered by its seeds, `n0` to `n2`.
class SeedGreeterTest {
  private static final UUID CLUSTER = new UUID(1, 2);

  private final FakeNetwork network = new FakeNetwork(6, 1);
  private final List<Member> seeds = network.members().subList(0, 3);
  private final List<RpcEndpoint> endpoints = seeds.stream().map(Member::endpoint).toList();
  private boolean starved = true;
  private SeedGreeter greeter;

  @BeforeEach
  void greetOnce(@TempDir Path directory) {
    List<Member> members = network.members().subList(3, 6);
    CatalogMap map =
        new MapChange.Found(CLUSTER.toString(), new ClusterConfig(Space.GEO, 1, 3, 3), members)
            .firstMap();
    seeds.forEach(seed -> start(seed, Optional.of(map)));
    var cache =
        new MapCache(members.getFirst(), network.transportOf("n3"), directory.resolve("map"));
    cache.adopt(map);
    greeter =
        new SeedGreeter(
            network.transportOf("n3"),
            cache,
            endpoints,
            new Random(1),
            () -> starved,
            Runnable::run);
    assertThat(round()).containsExactly("n0", "n1", "n2");
  }

  @Test
  void onlyAStarvedNodeGreetsThemInTurn() {
    for (String seed : List.of("n0", "n1", "n2", "n0")) {
      assertThat(round()).containsExactly(seed);
    }

    starved = false;

    assertThat(round()).containsExactly("n0", "n1", "n2");
  }

  @Test
  void seedsThatWereAllEmptiedAreAllGreetedInEveryRound() {
    seeds.forEach(seed -> start(seed, Optional.empty()));

    assertThat(round()).containsExactly("n0", "n1", "n2");
    assertThat(round()).containsExactly("n0", "n1", "n2");
  }

  @Test
  void aSilentSeedIsGreetedInEveryRound() {
    network.dead.add("n0");

    assertThat(round()).containsExactly("n0", "n1", "n2");
    assertThat(round()).containsExactly("n0", "n1");
    assertThat(round()).containsExactly("n0", "n2");
  }

  private List<String> round() {
    network.sent.clear();
    greeter.round();
    return network.sent.stream().map(FakeNetwork.Sent::to).toList();
  }

  private void start(Member seed, Optional<CatalogMap> stored) {
    var _ =
        new Bootstrap(
            network.transportOf(seed.id()),
            seed,
            endpoints,
            Optional.empty(),
            stored.map(_ -> CLUSTER),
            stored,
            false);
  }
}
