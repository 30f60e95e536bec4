package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import depot.raft.RaftMember;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Follower;
import depot.raft.ReplicaStatus.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/// The catalog on n0, n1 and n2. Each test says what a node reports in each round.
class CopySurveyTest {
  private final List<Member> nodes = TestClusterMaps.nodes(3);
  private final CatalogMap map = TestClusterMaps.formed(nodes, 1);
  private final List<RaftMember> peers = nodes.stream().map(LocalReplicas::peer).toList();
  private final List<List<String>> rounds = new ArrayList<>();

  @Test
  void aNodeThatIsSlowToAnswerAndThatItsLeaderHearsIsAskedAgain() {
    ReplicaCopies copies =
        survey((node, round) ->
            switch (node) {
              case "n0" -> leading(1, Duration.ZERO, true);
              case "n2" -> round == 0 ? Optional.empty() : following(1, 100);
              default -> following(1, 100);
            });

    assertThat(copies.answering()).hasSize(3);
    assertThat(missing(copies)).isZero();
  }

  @Test
  void aNodeThatItsLeaderMissesTooIsAskedOnce() {
    ReplicaCopies copies =
        survey((node, _) ->
            switch (node) {
              case "n0" -> leading(1, Duration.ofMinutes(1), true);
              case "n2" -> Optional.empty();
              default -> following(1, 100);
            });

    assertThat(rounds).hasSize(1);
    assertThat(missing(copies)).isOne();
  }

  @Test
  void aLeaderThatIsSlowToAnswerIsAskedAgain() {
    ReplicaCopies copies =
        survey((node, round) ->
            !node.equals("n0")
                ? following(1, 100)
                : leading(1, Duration.ZERO, true).filter(_ -> round > 0));

    assertThat(copies.leader(GroupId.CATALOG)).contains("n0");
  }

  @Test
  void aGroupThatIsAskedDuringAHandoverHasALeader() {
    ReplicaCopies copies =
        survey((node, round) ->
            node.equals("n0") && round > 0 ? leading(1, Duration.ZERO, true) : following(1, 100));

    assertThat(copies.leader(GroupId.CATALOG)).contains("n0");
  }

  @Test
  void aFollowerThatIsSlowToApplyIsACopyOnlyIfTheLatestLeaderKnowsThatItHoldsAll() {
    assertThat(missingBesideASlowFollower(1, true)).isZero();
    assertThat(missingBesideASlowFollower(1, false)).isOne();
    assertThat(missingBesideASlowFollower(2, true)).isOne();
  }

  @Test
  void soIsOneThatKeepsUpWithTrafficAFewEntriesBehindButNotOneThatIsStuck() {
    assertThat(missingUnderTraffic(round -> 98 + 10 * round)).isZero();
    assertThat(missingUnderTraffic(_ -> 98)).isOne();
  }

  /// Ten entries are committed in each round, and n2 applies none.
  private long missingUnderTraffic(IntToLongFunction syncedInRound) {
    rounds.clear();
    return missing(
        survey((node, round) -> {
          if (!node.equals("n0")) {
            return following(1, node.equals("n2") ? 5 : 100);
          }
          Optional<Long> synced = Optional.of(syncedInRound.applyAsLong(round));
          List<Follower> followers =
              List.of(
                  new Follower(peers.get(1), 0, Duration.ZERO, false),
                  new Follower(peers.get(2), 2, Duration.ZERO, false, Optional.of(false), synced));
          return Optional.of(
              new ReplicaStatus(
                  Phase.LEADING,
                  "",
                  Optional.of(peers.getFirst()),
                  peers,
                  1,
                  100 + 10L * round,
                  followers));
        }));
  }

  private long missingBesideASlowFollower(long othersTerm, boolean holdsCommitted) {
    return missing(
        survey((node, _) ->
            node.equals("n0")
                ? leading(1, Duration.ZERO, holdsCommitted)
                : following(othersTerm, node.equals("n2") ? 5 : 100)));
  }

  private long missing(ReplicaCopies copies) {
    return copies.missing(map.assignment(GroupId.CATALOG).orElseThrow());
  }

  /// With what it knows of n2.
  private Optional<ReplicaStatus> leading(long term, Duration silence, boolean holdsCommitted) {
    List<Follower> followers =
        List.of(
            new Follower(
                peers.get(1), 0, Duration.ZERO, false, Optional.of(true), Optional.empty()),
            new Follower(
                peers.get(2), 0, silence, false, Optional.of(holdsCommitted), Optional.empty()));
    return Optional.of(
        new ReplicaStatus(
            Phase.LEADING, "", Optional.of(peers.getFirst()), peers, term, 100, followers));
  }

  private Optional<ReplicaStatus> following(long term, long applied) {
    return Optional.of(
        new ReplicaStatus(
            Phase.FOLLOWING, "", Optional.of(peers.getFirst()), peers, term, applied, List.of()));
  }

  private ReplicaCopies survey(BiFunction<String, Integer, Optional<ReplicaStatus>> answers) {
    return CopySurvey.of(
        map,
        (asked, _) -> {
          Map<String, NodeReport> reports = new HashMap<>();
          for (Member node : asked) {
            answers
                .apply(node.id(), rounds.size())
                .ifPresent(status -> reports.put(node.id(), reportOf(node, status)));
          }
          rounds.add(asked.stream().map(Member::id).toList());
          return reports;
        });
  }

  private static NodeReport reportOf(Member node, ReplicaStatus status) {
    return new NodeReport(
        node.machine(),
        Optional.empty(),
        Optional.empty(),
        0,
        0,
        List.of(new NodeReport.Held(GroupId.CATALOG, status, Optional.empty())),
        Optional.empty(),
        Optional.empty(),
        Optional.empty());
  }
}
