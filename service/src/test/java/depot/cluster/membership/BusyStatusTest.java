package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Follower;
import depot.raft.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/// What the status says of a partition on a, b and c, whose leader has not been seen last.
class BusyStatusTest {
  private static final GroupId PARTITION = GroupId.of(0);

  private final CatalogMap map = TestClusterMaps.formed(TestClusterMaps.nodes(50), 1);
  private final GroupAssignment group = map.assignment(PARTITION).orElseThrow();
  private final String a = group.replicas().get(0);
  private final String b = group.replicas().get(1);
  private final String c = group.replicas().get(2);

  @Test
  void aLeaderThatOnlyItsFollowersHearIsNoOutage() {
    for (Map<String, NodeReport> reports :
        List.of(Map.of(b, following(1, a), c, following(1, a)), Map.of(b, following(1, a)))) {
      ClusterStatus.Group partition = partitionAfter(List.of(reports));

      assertThat(partition.state()).isEqualTo("degraded");
      assertThat(partition.leader()).isEmpty();
      assertThat(partition.drops()).contains(7L);
    }
  }

  @Test
  void theProblemSaysThatItIsNotKnown() {
    assertThat(statusAfter(List.of(Map.of(b, following(1, a)))).problems())
        .anyMatch(it -> it.startsWith("partition 0 may have a leader, but none answered in time"))
        .noneMatch(it -> it.startsWith("partition 0 has no leader"));
  }

  @Test
  void aLoneFollowerIsAskedAgainAndThenShowsThatItsLeaderHasStopped() {
    var copies = new ReplicaCopies(map, Map.of(b, following(1, a)));

    assertThat(copies.unsettled(false)).map(Member::id).containsExactly(b);
    assertThat(stateAfter(Map.of(b, following(1, a)), Map.of(b, leaderless(1))))
        .isEqualTo("unavailable");
  }

  @Test
  void anElectionThatBeginsDuringTheSurveyIsNoOutageButOneThatLastsThroughItIs() {
    Map<String, NodeReport> led = Map.of(a, leading(1), b, following(1, a), c, following(1, a));
    Map<String, NodeReport> electing = Map.of(a, leaderless(2), b, leaderless(2));

    assertThat(stateAfter(led, electing)).isEqualTo("degraded");
    assertThat(stateAfter(electing, electing)).isEqualTo("unavailable");
  }

  @Test
  void aFollowersWordCountsOnlyIfNoReportIsOfALaterTermAndItsLeadersIsOlder() {
    assertThat(stateAfter(Map.of(a, leaderless(1)), Map.of(b, following(2, a))))
        .isEqualTo("degraded");
    assertThat(stateAfter(Map.of(a, leaderless(2)), Map.of(b, following(2, a))))
        .isEqualTo("unavailable");
    assertThat(stateAfter(Map.of(c, leaderless(3)), Map.of(b, following(2, a))))
        .isEqualTo("unavailable");
  }

  @Test
  void aLeaderThatAnswersLateAndIsStillApplyingItsLogIsAnOutage() {
    assertThat(stateAfter(Map.of(b, following(2, a), c, following(2, a)), Map.of(a, leaderless(2))))
        .isEqualTo("unavailable");
  }

  @Test
  void inACrowdSilentReplicasAreAnOutageOnlyIfOtherGroupsMissThemToo() {
    assertThat(stateBesideALeaderThatHeardThem(Duration.ZERO)).isEqualTo("degraded");
    assertThat(stateBesideALeaderThatHeardThem(Duration.ofMinutes(1))).isEqualTo("unavailable");
  }

  private String stateBesideALeaderThatHeardThem(Duration ago) {
    String other =
        map.assignment(GroupId.CATALOG).orElseThrow().replicas().stream()
            .filter(it -> !group.replicas().contains(it))
            .findFirst()
            .orElseThrow();
    List<Follower> followers =
        group.replicas().stream().map(it -> new Follower(peer(it), 0, ago, false)).toList();
    var status =
        new ReplicaStatus(Phase.LEADING, "", Optional.of(peer(other)), List.of(), 1, 9, followers);
    return partitionAfter(List.of(Map.of(other, report(GroupId.CATALOG, status)))).state();
  }

  private String stateAfter(Map<String, NodeReport> first, Map<String, NodeReport> second) {
    return partitionAfter(List.of(first, second)).state();
  }

  private ClusterStatus.Group partitionAfter(List<Map<String, NodeReport>> rounds) {
    return statusAfter(rounds).partitions().getFirst();
  }

  private ClusterStatus statusAfter(List<Map<String, NodeReport>> rounds) {
    var copies = new ReplicaCopies(map, rounds.getFirst());
    rounds.stream().skip(1).forEach(copies::update);
    return ClusterStatus.of(
        map,
        copies,
        Optional.empty(),
        ClusterStatus.Records.NOTHING_FOUND,
        Optional.empty(),
        _ -> "url");
  }

  private NodeReport leading(long term) {
    return report(Phase.LEADING, term, Optional.of(a));
  }

  private NodeReport following(long term, String leader) {
    return report(Phase.FOLLOWING, term, Optional.of(leader));
  }

  private NodeReport leaderless(long term) {
    return report(Phase.FOLLOWING, term, Optional.empty());
  }

  private NodeReport report(Phase phase, long term, Optional<String> leader) {
    List<RaftMember> members = group.replicas().stream().map(this::peer).toList();
    return report(
        PARTITION,
        new ReplicaStatus(phase, "", leader.map(this::peer), members, term, 9, List.of()));
  }

  private static NodeReport report(GroupId group, ReplicaStatus status) {
    Optional<PartitionLifecycle.Contents> contents =
        Optional.of(new PartitionLifecycle.Contents(7, 7, 7, List.of()))
            .filter(_ -> !group.isCatalog());
    return new NodeReport(
        "machine",
        Optional.empty(),
        Optional.empty(),
        0,
        0,
        List.of(new NodeReport.Held(group, status, contents)),
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }

  private RaftMember peer(String node) {
    return LocalReplicas.peer(map.requireNode(node).member());
  }
}
