package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.FenceClient;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// `n0` leads the catalog. `n7` has no leader, and has not heard `n5` and `n6`, its peers, for many
/// repair delays.
class SlowStartsTest {
  private static final Duration DELAY = Duration.ofHours(1);
  private static final GroupId GROUP = GroupId.of(0);

  private final FakeNetwork network = new FakeNetwork(8, 1);
  private final Map<String, TestNode> nodes = new HashMap<>();
  private final Map<String, SlowStartInquiry> inquiries = new HashMap<>();
  private final Map<String, SecondOpinion> opinions = new HashMap<>();
  private final Set<String> slow = new HashSet<>();
  private final AtomicLong nanos = new AtomicLong();
  private Phase ownPhase = Phase.WAITING;

  @BeforeEach
  void form(@TempDir Path directory) {
    List<Member> founders = network.members().subList(0, 3);
    var found = new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), founders);
    Replica leader =
        fake(
            Replica.class,
            (_, method, arguments) ->
                method.getName().equals("submit")
                    ? CompletableFuture.completedFuture(
                        new RaftReply.Done(node("n0").state.apply((byte[]) arguments[0])))
                    : TestNode.leaderless(Phase.LEADING));
    for (Member member : network.members()) {
      String id = member.id();
      var node =
          new TestNode(
              network,
              member,
              found.firstMap(),
              TestNode.hosting(() -> TestNode.leaderless(Phase.WAITING)),
              () -> Optional.of(leader).filter(_ -> id.equals("n0")),
              directory);
      nodes.put(id, node);
      SlowStarts starts = node.reports.slowStarts();
      opinions.put(id, new SecondOpinion(node.transport, node.cache, starts, () -> false));
      inquiries.put(
          id,
          new SlowStartInquiry(
              node.transport,
              node.cache,
              starts,
              node.catalog::likelyLeader,
              () -> slow.contains(id),
              DELAY,
              Runnable::run));
    }
    node("n0").state.apply(CatalogState.founding(found));
    network.members().forEach(it -> node("n0").catalog.change(new MapChange.Join(it), DELAY));
    var step = new MapChange.PlaceGroups.Step(GROUP, 0, List.of("n5", "n6", "n7"));
    node("n0").catalog.change(new MapChange.PlaceGroups(List.of(step)), DELAY);
    nodes.values().forEach(node -> node.cache.adopt(map()));
  }

  @Test
  void peersThatAreSlowToStartAreNeitherReportedNorRebuiltAround() {
    slow.addAll(List.of("n5", "n6"));

    missPeers();

    assertThat(away()).isEmpty();
    assertThat(target()).containsExactly("n5", "n6", "n7");
    assertThat(network.sent)
        .filteredOn(call -> call.to().equals("n5"))
        .as("only the catalog's leader asks, and once")
        .containsExactly(new FakeNetwork.Sent("n0", "n5", "node.starts-slowly"));
  }

  @Test
  void aDeadPeerIsReportedBesideASlowOne() {
    slow.addAll(List.of("n5", "n6"));
    network.dead.add("n6");

    missPeers();

    assertThat(away()).containsExactly("n6");
    assertThat(target()).containsExactly("n5", "n6", "n7");
  }

  /// As behind a firewall that closes only the replication port.
  @Test
  void peersThatAnswerButAreNotStartingAreReplaced() {
    missPeers();

    assertThat(away()).containsExactly("n5", "n6");
    assertThat(target()).contains("n7").doesNotContain("n5", "n6");
  }

  @Test
  void aNodeThatHasYetToFindItsLeadersTakesAHeldPortForAPeerThatStarts() {
    network.paused.add("n5");
    network.dead.add("n6");
    SecondOpinion opinion = requireNonNull(opinions.get("n7"));

    node("n7").reports.slowStarts().noteOwnStart(true);

    assertThat(opinion.confirmsSilent("n5")).isFalse();
    assertThat(opinion.confirmsSilent("n6")).isTrue();
  }

  @Test
  void aLeaderCountsASilenceAgainOnceTheNodesWordHasExpired() {
    var starts = new SlowStarts(nanos::get);
    Map<String, Duration> silences = Map.of("n4", Duration.ZERO, "n5", DELAY.dividedBy(2));
    assertThat(starts.withoutSpared(map(), silences, DELAY)).isEqualTo(silences);
    assertThat(starts.takeDoubted()).containsExactly("n5");

    starts.spareFor("n5", DELAY);
    assertThat(starts.withoutSpared(map(), silences, DELAY)).containsOnlyKeys("n4");

    nanos.addAndGet(DELAY.toNanos());
    assertThat(starts.withoutSpared(map(), silences, DELAY)).isEqualTo(silences);
  }

  @Test
  void aStartEndsOnceItsPartitionsHaveBeenLedForARepairDelay() {
    OwnStart start = ownStart(List.of(GROUP), true);
    assertThat(start.watch()).isTrue();
    ownPhase = Phase.LEADING;
    assertThat(start.watch()).isFalse();
    assertThat(isSlowAfter(DELAY, start)).isTrue();
    assertThat(isSlowAfter(Duration.ofSeconds(1), start)).isFalse();

    ownPhase = Phase.FOLLOWING;
    assertThat(isSlowAfter(Duration.ZERO, start)).as("it never begins again").isFalse();
  }

  @Test
  void noNodeIsSparedForEverOrWithAFailedDiskOrWithCoresToSpare() {
    assertThat(isSlowAfter(Duration.ZERO, ownStart(List.of(GROUP), false))).isFalse();
    assertThat(isSlowAfter(Duration.ZERO, ownStart(List.of(), true))).isFalse();

    OwnStart endless = ownStart(List.of(GROUP), true);
    assertThat(isSlowAfter(DELAY.multipliedBy(SafeMode.MAX_REPAIR_DELAYS), endless)).isTrue();
    assertThat(isSlowAfter(Duration.ofSeconds(1), endless)).isFalse();

    OwnStart failing = ownStart(List.of(GROUP), true);
    ownPhase = Phase.FAILED;
    assertThat(isSlowAfter(Duration.ZERO, failing)).isFalse();
    ownPhase = Phase.WAITING;
    assertThat(isSlowAfter(Duration.ZERO, failing)).isFalse();
  }

  private OwnStart ownStart(List<GroupId> stored, boolean starved) {
    Replica replica = fake(Replica.class, (_, _, _) -> TestNode.leaderless(ownPhase));
    return new OwnStart(stored, _ -> Optional.of(replica), () -> starved, DELAY, nanos::get);
  }

  private boolean isSlowAfter(Duration time, OwnStart start) {
    nanos.addAndGet(time.toNanos());
    var _ = start.watch();
    return start.isSlow();
  }

  private void missPeers() {
    TestNode survivor = node("n7");
    var fences =
        new PartitionFences(
            GROUP,
            new FenceClient(survivor.catalog),
            survivor.cache,
            survivor.catalog,
            requireNonNull(opinions.get("n7")),
            DELAY,
            _ -> false);
    for (Duration silence : List.of(Duration.ZERO, DELAY.multipliedBy(5), DELAY.multipliedBy(6))) {
      var _ = fences.membersToRebuildWith(List.of("n5", "n6"), silence);
      requireNonNull(inquiries.get("n7")).round();
    }
  }

  private List<String> away() {
    return map().nodeRecords().stream()
        .filter(NodeRecord::away)
        .map(it -> it.member().id())
        .toList();
  }

  private List<String> target() {
    return map().assignment(GROUP).orElseThrow().target();
  }

  private CatalogMap map() {
    return node("n0").cache.map();
  }

  private TestNode node(String id) {
    return requireNonNull(nodes.get(id));
  }
}
