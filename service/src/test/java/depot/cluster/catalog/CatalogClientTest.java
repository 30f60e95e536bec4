package depot.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.rpc.GroupId;
import depot.cluster.rpc.JsonCodec;
import depot.cluster.rpc.Peers;
import depot.cluster.rpc.RpcEndpoint;
import depot.cluster.rpc.RpcException;
import depot.cluster.rpc.RpcTransport;
import depot.cluster.rpc.Timeouts;
import depot.geometry.Space;
import depot.raft.FenceCommand;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogClientTest {
  @TempDir Path directory;
  private final FakeNetwork network = new FakeNetwork(3, 1);

  @Test
  void theLeadersClockIsReadWithoutACommit() throws IOException {
    CatalogClient client = member("n0", Phase.FOLLOWING, 4);
    member("n1", Phase.WAITING, 3);
    member("n2", Phase.LEADING, 5);

    assertThat(client.leaderTime(Duration.ofMinutes(1)).map(LeaderTime::term)).contains(5L);
  }

  @Test
  void aFollowersClockIsNeverGiven() throws IOException {
    CatalogClient client = member("n0", Phase.FOLLOWING, 4);

    assertThat(client.leaderTime(Duration.ofMillis(300))).isEmpty();
  }

  /// As after a move that ended though it was called off, and a restart.
  @Test
  void aLeaderThatTheMapDoesNotListFindsItself() throws IOException {
    List<Member> listed = network.members().subList(0, 1);
    member("n0", Phase.OUTSIDE, 4, listed);
    CatalogClient client = member("n1", Phase.LEADING, 5, listed);

    assertThat(client.leaderTime(Duration.ofSeconds(30)).map(LeaderTime::term)).contains(5L);
  }

  @Test
  void theLeadersClockIsReadAroundACutLink() {
    CatalogClient client = cutOffFromTheLeader();

    assertThat(client.leaderTime(Duration.ofMinutes(1))).isPresent();
  }

  @Test
  void marksAndMovesAreRelayedAroundACutLink() {
    CatalogClient client = cutOffFromTheLeader();
    byte[] fences = JsonCodec.encode(new FenceTable.Commands(List.of()));
    var confirm = new MapChange.Confirm(GroupId.CATALOG, 1);

    assertThat(client.submit(FenceTable.NAME, fences, Duration.ofSeconds(30))).isPresent();
    assertThat(client.change(confirm, Duration.ofSeconds(30)))
        .isEqualTo(new CatalogClient.Outcome.Accepted());
  }

  @Test
  void aNodeThatTheLeaderCannotHearNeitherJoinsNorMarksOthersAway() {
    CatalogClient client = cutOffFromTheLeader();
    assertThat(client.leaderTime(Duration.ofMinutes(1))).isPresent();

    for (MapChange change :
        List.of(
            new MapChange.Join(network.members().getFirst()), new MapChange.MarkAway("n1", 1))) {
      assertThat(client.change(change, Duration.ofMillis(300)))
          .isEqualTo(new CatalogClient.Outcome.Unknown());
    }
    assertThat(network.sent).noneMatch(call -> call.method().equals("catalog.relay-submit"));
  }

  @Test
  void aStarvedLeaderThatAnswersPingsIsGivenTheTimeToCommit() {
    RpcTransport transport = network.transportOf("n1");
    var starved =
        new RpcTransport() {
          @Override
          public byte[] send(RpcEndpoint to, String method, byte[] request, Duration timeout)
              throws RpcException {
            return transport.send(to, method, request, timeout);
          }

          @Override
          public void handle(String method, Handler<byte[], byte[]> handler) {
            transport.handle(
                method,
                (request, deadline) -> {
                  Thread.sleep(method.equals("catalog.submit") ? 2_500 : 900);
                  return handler.answer(request, deadline);
                });
          }
        };
    var catalog = new CatalogOnNetwork(network, "n1", directory);
    catalog.join("n1", new Peers("n1", starved, _ -> Optional.empty(), () -> {}, System::nanoTime));
    Peers peers = network.peersOf("n0");
    var fences = new FenceClient(catalog.join("n0", peers));
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> {
          peers.detector().probe("n1");
          return peers.detector().stretch(Timeouts.CALL).toSeconds() >= 7;
        });

    assertThat(fences.submit(GroupId.of(0), new FenceCommand.Read())).isPresent();
  }

  @Test
  void aNodeOfACrowdThatKnowsTheLeaderCallsNoOtherMemberUntilThatFails() {
    var crowd = new FakeNetwork(120, 1);
    var catalog = new CatalogOnNetwork(crowd, "n1", directory);
    catalog.join("n1", crowd.peersOf("n1"));
    Peers peers = crowd.peersOf("n7");
    CatalogClient client = catalog.join("n7", peers);
    assertThat(client.leaderTime(Duration.ofMinutes(1))).isPresent();
    await().until(() -> peers.detector().hasFailed("n0"));
    crowd.sent.clear();

    await()
        .during(Duration.ofSeconds(2))
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.leaderTime(Duration.ofMinutes(1)).isPresent());
    assertThat(crowd.sent).allMatch(call -> call.to().equals("n1"));

    var later = new CatalogOnNetwork(crowd, "n2", directory);
    later.join("n1", crowd.peersOf("n1"));
    later.join("n2", crowd.peersOf("n2"));
    assertThat(client.leaderTime(Duration.ofMinutes(1))).isPresent();
  }

  private CatalogClient cutOffFromTheLeader() {
    var catalog = new CatalogOnNetwork(network, "n1", directory);
    catalog.join("n1", network.peersOf("n1"));
    catalog.join("n2", network.peersOf("n2"));
    network.cutLinks.add(Set.of("n0", "n1"));
    return catalog.join("n0", network.peersOf("n0"));
  }

  private CatalogClient member(String node, Phase phase, long term) throws IOException {
    return member(node, phase, term, network.members());
  }

  /// A member whose replica tells its status, and fails any other call.
  private CatalogClient member(String node, Phase phase, long term, List<Member> listed)
      throws IOException {
    Member self = network.topologyOf(node).self();
    var cache = new MapCache(self, network.transportOf(node), directory.resolve(node));
    var state = new CatalogState(Map.of(), cache::adopt);
    var config = new ClusterConfig(Space.GEO, 1, 3, 3);
    state.apply(CatalogState.founding(new MapChange.Found("identity", config, listed)));
    var status = new ReplicaStatus(phase, "", Optional.empty(), List.of(), term, 0, List.of());
    var replica =
        (Replica)
            Proxy.newProxyInstance(
                Replica.class.getClassLoader(),
                new Class<?>[] {Replica.class},
                (_, method, _) -> {
                  assertThat(method.getName()).isEqualTo("status");
                  return status;
                });
    return new CatalogClient(
        network.peersOf(node), cache, Member::endpoint, state, () -> Optional.of(replica));
  }
}
