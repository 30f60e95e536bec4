package depot.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogClient.Answer;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.RpcMethod;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Space;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The catalog is on `n0` to `n4`, of which the first three are reserved for it. `n5` calls it.
class CatalogBackOffTest {
  /// So many that no pause ends during a test.
  private static final int COUNTLESS_NODES = 100_000_000;

  private static final Duration LONG = Duration.ofMinutes(1);
  private static final Duration SEVERAL_ROUNDS = Duration.ofSeconds(1);

  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(6, 1);
  private final Random random = new Random(1);
  private volatile Optional<String> leader = Optional.empty();
  private long nanos;

  @ParameterizedTest
  @ValueSource(ints = {300, 3_000})
  void aCatalogThatIsDownGetsAsManyRoundsFromAnyNumberOfNodes(int nodes) {
    List<CatalogBackOff> all = Stream.generate(() -> backOff(nodes)).limit(nodes).toList();
    int seconds = 60;

    long rounds = 0;
    for (; nanos < seconds * 1e9; nanos += 20_000_000) {
      rounds += all.stream().filter(CatalogBackOff::tryRound).count();
    }

    assertThat(rounds / seconds).isBetween(400L, 600L);
  }

  @Test
  void aLeaderThatDoesNotHandOverIsCalledInTheEnd() {
    CatalogBackOff backOff = backOff(3_000);
    assertThat(backOff.hasKeptTheLead("n3")).isFalse();

    nanos += Duration.ofSeconds(10).toNanos();

    assertThat(backOff.hasKeptTheLead("n3")).isTrue();
    assertThat(backOff.hasKeptTheLead("n4")).isFalse();
  }

  @Test
  void allOfANodesCallsShareOneRoundOfTheReservedMembers() {
    CatalogClient client = clientThatKnowsTheLeader(COUNTLESS_NODES);
    leader = Optional.empty();

    assertThat(client.leaderTime(SEVERAL_ROUNDS)).isEmpty();
    assertThat(client.leaderTime(SEVERAL_ROUNDS)).isEmpty();

    assertThat(called()).containsExactly("n2", "n0", "n1");
  }

  @Test
  void inASmallClusterEveryMemberIsAskedAgainAndAgain() {
    CatalogClient client = clientThatKnowsTheLeader(Timeouts.MAX_SMALL_CLUSTER_NODES);
    leader = Optional.empty();

    assertThat(client.leaderTime(SEVERAL_ROUNDS)).isEmpty();
    leader = Optional.of("n4");

    assertThat(called()).contains("n3", "n4");
    assertThat(client.leaderTime(LONG)).isPresent();
  }

  @Test
  void aLeaderThatAnswersIsCalledWithNoPause() {
    CatalogClient client = clientThatKnowsTheLeader(COUNTLESS_NODES);
    leader = Optional.of("n1");

    IntStream.range(0, 3).forEach(_ -> assertThat(client.leaderTime(LONG)).isPresent());

    assertThat(called()).containsExactly("n2", "n1", "n1", "n1");
  }

  @Test
  void aLeaderThatShouldHandOverIsLeftAlone() {
    CatalogClient client = clientThatKnowsTheLeader(COUNTLESS_NODES);
    leader = Optional.of("n3");

    assertThat(client.leaderTime(SEVERAL_ROUNDS)).isEmpty();

    assertThat(called()).containsExactly("n2", "n0", "n1");
  }

  private CatalogBackOff backOff(int nodes) {
    return new CatalogBackOff(() -> Timeouts.callSpacing(nodes), () -> nanos, random);
  }

  private List<String> called() {
    return network.sent.stream().map(FakeNetwork.Sent::to).toList();
  }

  private CatalogClient clientThatKnowsTheLeader(int nodes) {
    List<Member> members = IntStream.range(0, 5).mapToObj(this::member).toList();
    var cache =
        new MapCache(
            network.members().getLast(), network.transportOf("n5"), directory.resolve("map"));
    var config = new ClusterConfig(Space.GEO, 1, 3, nodes);
    cache.adopt(new MapChange.Found("identity", config, members).firstMap());
    var state = new CatalogState(Map.of(), cache::adopt);
    var client =
        new CatalogClient(network.peersOf("n5"), cache, Member::endpoint, state, Optional::empty);
    leader = Optional.of("n2");
    assertThat(client.leaderTime(LONG)).isPresent();
    network.sent.clear();
    return client;
  }

  private Member member(int number) {
    String id = "n" + number;
    byte[] time = JsonCodec.encode(LeaderTime.NONE);
    network
        .peersOf(id)
        .serve(
            RpcMethod.of("catalog.read-clock", Answer.class),
            (_, _) -> new Answer(leader.filter(id::equals).map(_ -> time), leader));
    NodeRole role = number < 3 ? NodeRole.CATALOG : NodeRole.DATA;
    return new Member(id, "nowhere", 1, 2, "m" + number, List.of(role), List.of());
  }
}
