package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeState;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Space;
import depot.raft.RaftMember;
import depot.raft.Replication;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// What nodes tell each other as they start. `n0` is the seed, and `n3` has joined.
class BootstrapTest {
  private final FakeNetwork network = new FakeNetwork(4, 1);
  private final UUID cluster = new UUID(1, 2);
  private final Member seed = network.members().getFirst();
  private final Member joiner = network.members().getLast();
  private final CatalogMap map =
      new MapChange.Join(joiner)
          .applyTo(
              new MapChange.Found(
                      cluster.toString(),
                      new ClusterConfig(Space.GEO, 1, 3, 3),
                      network.members().subList(0, 3))
                  .firstMap());
  private final List<RaftMember> located = new ArrayList<>();
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"ACTIVE, true", "REMOVED, false", "LOST, false"})
  void aMapListsOnlyACallerThatIsStillAMember(NodeState standing, boolean listed)
      throws RpcException {
    answerGreetings(seed, MapChange.SetNodeState.on(map, "n3", standing).applyTo(map));

    BootstrapMessage answer =
        network
            .transportOf("n3")
            .call(
                seed.endpoint(),
                Bootstrap.HELLO,
                Bootstrap.Greeting.from(joiner, false),
                Timeouts.CALL);

    assertThat(answer.map().orElseThrow().listsCaller()).isEqualTo(listed);
  }

  /// The catalog never recorded the new address, so no change of the map ends the notice.
  @Test
  void aNodeThatReturnsToItsRecordedAddressIsReachedThere() {
    var moved = new Member("n3", "elsewhere", 1, 2, "m3", joiner.roles(), List.of());
    AddressAnnouncements onSeed = announcements(seed);
    answerGreetings(moved, map);
    announcements(moved).announce();
    onSeed.dropOutdatedNotice();
    assertThat(onSeed.endpoint(joiner)).isEqualTo(moved.endpoint());

    answerGreetings(joiner, map);
    announcements(joiner).announce();
    onSeed.announce();
    onSeed.dropOutdatedNotice();

    assertThat(onSeed.endpoint(joiner)).isEqualTo(joiner.endpoint());
    assertThat(located.getLast()).isEqualTo(LocalReplicas.peer(joiner));
  }

  @Test
  void aNodeDoesNotStartBesideOneThatServesBelowLevel4() {
    answerGreetings(earlier(seed), mapAtLevel3());

    assertThatIllegalArgumentException()
        .isThrownBy(answerGreetings(joiner, mapAtLevel3())::identify)
        .withMessageContainingAll("format level 3", seed.endpoint().address(), "Stop every node");
  }

  @Test
  void norBesideOneOfTheFirstRelease() {
    List<Member> founders =
        network.members().stream()
            .map(node -> UpgradeWhileFormingTest.earlier(node, FormatLevels.FULLER_RECORDS))
            .toList();
    CatalogMap old = new MapChange.Found(cluster.toString(), map.config(), founders).firstMap();
    answerGreetings(UpgradeWhileFormingTest.earlier(seed, FormatLevels.FULLER_RECORDS), old);

    assertThatIllegalArgumentException()
        .isThrownBy(answerGreetings(joiner, old)::identify)
        .withMessageContainingAll("format level 4", "before 0.3.0", "Stop every node");
  }

  @Test
  void suchANodeStopsNoOtherOnceTheLevelHasRisen() throws InterruptedException {
    answerGreetings(earlier(seed), mapAtLevel3());

    assertThat(answerGreetings(joiner, map).identify()).isEqualTo(cluster);
  }

  /// Between its polls of all the seeds, a node that is no seed asks one of them in each round.
  @Test
  void aSeedThatMissesItsOwnGreetingGoesOnPollingEverySeed() throws InterruptedException {
    List<RpcEndpoint> seeds = network.members().stream().limit(3).map(Member::endpoint).toList();
    var bootstrap =
        new Bootstrap(
            network.transportOf("n0"),
            seed,
            seeds,
            Optional.of(map.config()),
            Optional.empty(),
            Optional.empty(),
            false);
    Thread thread = Thread.startVirtualThread(new FutureTask<>(bootstrap::identify));
    try {
      await().until(() -> !network.answered.isEmpty());
      network.dead.add("n0");
      await().until(() -> network.sent.size() >= 3 * (network.answered.size() + 12));
    } finally {
      thread.interrupt();
      thread.join();
    }

    assertThat(
            network.sent.stream()
                .map(FakeNetwork.Sent::to)
                .gather(Gatherers.windowFixed(3))
                .limit(network.answered.size() + 11))
        .allSatisfy(round -> assertThat(round).containsExactlyInAnyOrder("n0", "n1", "n2"));
  }

  private CatalogMap mapAtLevel3() {
    List<Member> founders = network.members().stream().map(BootstrapTest::earlier).toList();
    return new MapChange.Found(cluster.toString(), map.config(), founders).firstMap();
  }

  private static Member earlier(Member node) {
    return UpgradeWhileFormingTest.earlier(node, FormatLevels.STRICT_ENTRIES);
  }

  private Bootstrap answerGreetings(Member node, CatalogMap stored) {
    return new Bootstrap(
        network.transportOf(node.id()),
        node,
        List.of(seed.endpoint()),
        Optional.empty(),
        Optional.of(cluster),
        Optional.of(stored),
        false);
  }

  private AddressAnnouncements announcements(Member node) {
    var transport = network.transportOf(node.id());
    var cache = new MapCache(node, transport, directory.resolve(node.id()));
    cache.adopt(map);
    var replication =
        (Replication)
            Proxy.newProxyInstance(
                Replication.class.getClassLoader(),
                new Class<?>[] {Replication.class},
                (_, _, arguments) -> located.add((RaftMember) arguments[0]));
    return new AddressAnnouncements(
        transport, cache, new LocalReplicas(replication), List.of(seed.endpoint()));
  }
}
