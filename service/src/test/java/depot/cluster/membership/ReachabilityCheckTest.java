package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogState;
import depot.cluster.rpc.GroupId;
import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// `n0` leads. A dead node of the [FakeNetwork] takes no calls, and can still make them.
class ReachabilityCheckTest {
  private final FakeNetwork network = new FakeNetwork(5, 1);
  private final ReplicaStatus catalog = leading("n1", "n2", "n3", "n4");
  private final ReachabilityCheck leader = start("n0", catalog);

  @Test
  void aLeaderLearnsThatNobodyCanCallItAndThatThisHasEnded() {
    startFollowers("n1", "n2", "n3", "n4");

    network.dead.add("n0");
    leader.round();
    assertThat(leader.betterLeaders(catalog)).containsExactly("n1", "n2", "n3", "n4");

    network.dead.clear();
    leader.round();
    assertThat(leader.betterLeaders(catalog)).isEmpty();
  }

  @Test
  void aFollowerBehindTheSameFirewallNeitherHidesItNorTakesOver() {
    network.peersOf("n1").serve(ReachabilityCheck.CALL_BACK, (_, _) -> true);
    startFollowers("n2", "n3", "n4");

    network.dead.add("n0");
    leader.round();
    leader.round();

    assertThat(leader.betterLeaders(catalog)).containsExactly("n2", "n3", "n4");
    assertThat(leader.betterLeaders(leading("n1", "n2"))).isEmpty();
  }

  /// The others are of an earlier release, and do not know the call.
  @Test
  void theWordOfOneFollowerIsNotEnough() {
    startFollowers("n1");

    network.dead.add("n0");
    leader.round();

    assertThat(leader.betterLeaders(catalog)).isEmpty();
  }

  private void startFollowers(String... nodes) {
    Stream.of(nodes)
        .forEach(node -> start(node, TestNode.leaderless(ReplicaStatus.Phase.FOLLOWING)));
  }

  private static ReplicaStatus leading(String... followers) {
    return new ReplicaStatus(
        ReplicaStatus.Phase.LEADING,
        "",
        Optional.empty(),
        List.of(),
        1,
        1,
        Stream.of(followers)
            .map(id -> new RaftMember(id, "nowhere:2"))
            .map(peer -> new ReplicaStatus.Follower(peer, 0, Duration.ZERO, false))
            .toList());
  }

  private ReachabilityCheck start(String node, ReplicaStatus status) {
    var replicas = new LocalReplicas(TestNode.hosting(() -> status));
    replicas.host(GroupId.of(0), List.of(), new CatalogState(Map.of(), _ -> {}));
    return new ReachabilityCheck(node, network.peersOf(node), replicas);
  }
}
