package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static depot.cluster.rpc.GroupId.CATALOG;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.catalog.NodeState;
import depot.cluster.catalog.PlacementPolicy;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Six nodes, of which the first five hold the catalog. `n0` leads, and every change of members
/// that it asks for succeeds.
class LeaderReconcilerTest {
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(10);

  private final FakeNetwork network = new FakeNetwork(6, 1);
  private final List<List<RaftMember>> askedFor = new CopyOnWriteArrayList<>();
  private final Map<String, Phase> phases = new ConcurrentHashMap<>();
  private final List<String> handedTo = new CopyOnWriteArrayList<>();
  private List<ReplicaStatus.Follower> followers = List.of();
  private @TempDir Path directory;
  private boolean unreachable;
  private MapCache cache;
  private CatalogState state;
  private CatalogClient catalog;

  @BeforeEach
  void found() {
    cache = cacheOf(network.members().getFirst());
    for (Member other : network.members().subList(1, 6)) {
      var _ = cacheOf(other);
      network
          .peersOf(other.id())
          .serve(
              NodeReporter.REPLICA_STATUS,
              (_, _) ->
                  new NodeReporter.OneReplica(
                      Optional.of(status(phases.getOrDefault(other.id(), Phase.OUTSIDE), ""))));
    }
    state = new CatalogState(Map.of(), cache::adopt);
    var config = new ClusterConfig(Space.GEO, 1, 3, 3);
    List<Member> founders = network.members().subList(0, 5);
    state.apply(CatalogState.founding(new MapChange.Found("identity", config, founders)));
    Replica leader = leaderOf("01234");
    catalog =
        new CatalogClient(
            network.peersOf("n0"), cache, Member::endpoint, state, () -> Optional.of(leader));
    change(new MapChange.Join(network.members().getLast()));
  }

  @Test
  void theCatalogIsHandedOnlyToAMemberThatIsReservedForIt() {
    nodes("1234").forEach(node -> phases.put(node, Phase.FOLLOWING));
    followers =
        peers("1234").stream()
            .map(peer -> new ReplicaStatus.Follower(peer, 0, Duration.ZERO, false))
            .toList();
    reconcile(GroupId.CATALOG.number(), "01234");
    assertThat(handedTo).isEmpty();

    change(
        new MapChange.Join(
            new Member("n2", "nowhere", 1, 2, "m2", List.of(NodeRole.CATALOG), List.of())));
    reconcile(GroupId.CATALOG.number(), "01234");

    assertThat(handedTo).containsExactly("n2");
  }

  @Test
  void aLeaderThatNobodyCanCallHandsOverTheCatalogAndItsPartitions() {
    place(0, "012");
    phases.put("n2", Phase.FOLLOWING);
    followers = List.of(new ReplicaStatus.Follower(peers("2").getFirst(), 0, Duration.ZERO, false));
    reconcile(0, "012");
    assertThat(handedTo).isEmpty();

    unreachable = true;
    reconcile(CATALOG.number(), "01234");
    reconcile(0, "012");

    assertThat(handedTo).containsExactly("n2", "n2");
  }

  /// Until the map has the new members, it sees no majority and repairs nothing.
  @Test
  void aRebuildIsRecordedThoughANewMemberHasDiedSince() {
    place(0, "012");
    place(0, "034");
    network.dead.addAll(nodes("124"));

    reconcile(0, "034");

    assertThat(assignment(0).replicas()).isEqualTo(nodes("034"));
  }

  /// The repair had ended in Raft when `n2` returned. Then `n2` and `n1` died.
  @Test
  void aCalledOffRepairIsTakenUpAgainIfTheMapSeesNoMajority() {
    place(0, "012");
    for (String node : nodes("12")) {
      network.dead.add(node);
      change(new MapChange.MarkAway(node, cache.map().requireNode(node).epoch()));
    }

    reconcile(0, "013");
    reconcile(0, "013");

    assertThat(assignment(0).replicas()).containsExactlyInAnyOrderElementsOf(nodes("013"));
    assertThat(PlacementPolicy.next(cache.map()))
        .anyMatch(step -> step.group().equals(GroupId.of(0)) && !step.target().contains("n1"));
  }

  /// Another move has begun meanwhile, which can never end without `n2`.
  @Test
  void aCalledOffRepairIsTakenUpAgainInPlaceOfALaterMove() {
    place(0, "012");
    place(0, "042");
    network.dead.add("n2");
    change(new MapChange.MarkAway("n2", cache.map().requireNode("n2").epoch()));

    reconcile(0, "013");
    reconcile(0, "013");

    assertThat(assignment(0).replicas()).isEqualTo(nodes("013"));
  }

  /// The map takes no lost node into a group, not even to record it.
  @Test
  void aCalledOffRepairIsTakenUpAgainThoughItsNewcomerIsLost() {
    place(0, "012");
    place(0, "042");
    markAway("23");
    change(MapChange.SetNodeState.on(cache.map(), "n3", NodeState.LOST));

    reconcile(0, "013");
    reconcile(0, "013");

    assertThat(assignment(0).replicas()).isEqualTo(nodes("014"));
  }

  /// The catalog calls off no move of a group that has no majority on the map.
  @Test
  void aCalledOffRepairIsTakenUpAgainIfTheNextNewcomerDiesToo() {
    place(0, "012");
    place(0, "014");
    markAway("124");

    reconcile(0, "013");
    reconcile(0, "013");

    assertThat(assignment(0).replicas()).containsExactlyInAnyOrderElementsOf(nodes("013"));
  }

  /// The newcomers of two moves may share a machine, and no group may move to such a list.
  @Test
  void aCalledOffRepairIsNotTakenUpWithTwoReplicasOnOneMachine() {
    Member n5 = cache.map().requireNode("n5").member();
    change(
        new MapChange.Join(
            new Member(
                n5.id(),
                n5.host(),
                n5.port(),
                n5.replicationPort(),
                cache.map().requireNode("n3").member().machine(),
                n5.zone(),
                n5.roles(),
                n5.homes(),
                n5.formatLevels())));
    place(0, "012");
    place(0, "052");
    markAway("12");

    reconcile(0, "0135");

    assertThat(assignment(0).target()).containsExactlyInAnyOrderElementsOf(nodes("013"));
  }

  /// Two moves were called off after Raft had added their newcomers. Three of the five are alive.
  @Test
  void aGroupOfFiveKeepsTheNewcomersThatItsMajorityNeeds() {
    place(0, "012");
    markAway("12");

    reconcile(0, "01234");

    assertThat(askedFor).isEmpty();
    assertThat(assignment(0).target()).containsExactlyInAnyOrderElementsOf(nodes("034"));

    reconcile(0, "01234");

    assertThat(askedFor).containsExactly(peers("034"));
    assertThat(assignment(0).replicas()).containsExactlyInAnyOrderElementsOf(nodes("034"));
  }

  @Test
  void itKeepsThemBeforeTheDeadAreMarkedAway() {
    place(0, "012");
    network.dead.addAll(nodes("12"));

    reconcile(0, "01234");

    assertThat(askedFor).isEmpty();

    network.dead.remove("n1");
    reconcile(0, "01234");

    assertThat(askedFor).containsExactly(peers("012"));
  }

  /// It is no follower, and may be in no other group.
  @Test
  void aNodeThatDiesAgainAfterItsRepairWasCalledOffIsReported() {
    place(0, "012");
    network.dead.add("n2");
    var clock = new AtomicLong();
    LeaderReconciler reconciler = reconciler(0, "013", clock::get);

    for (int seconds = 0; seconds <= 2 * REPAIR_DELAY.toSeconds(); seconds++) {
      clock.set(Duration.ofSeconds(seconds).toNanos());
      runRound(reconciler);
    }

    assertThat(cache.map().requireNode("n2").away()).isTrue();
  }

  @Test
  void noMemberIsGivenUpForANewcomerThatIsSilent() {
    place(0, "012");
    place(0, "013");
    network.dead.add("n3");

    reconcile(0, "0123");

    assertThat(askedFor).isEmpty();
  }

  /// Its node could otherwise be removed, and leave the catalog with two copies.
  @Test
  void aMemberThatTheCatalogStillNeedsIsNotRecordedAsGone() {
    place(CATALOG.number(), "0134");
    network.dead.addAll(nodes("34"));

    reconcile(CATALOG.number(), "012");

    assertThat(askedFor.getFirst()).isEqualTo(peers("012"));
    assertThat(assignment(CATALOG.number()).replicas()).contains("n2");
  }

  /// The move must end, or the other silent members would never be replaced.
  @Test
  void aMemberThatIsAwayIsRecordedAsGoneThoughItIsStillListed() {
    change(new MapChange.MarkAway("n2", cache.map().requireNode("n2").epoch()));
    place(CATALOG.number(), "0134");
    network.dead.addAll(nodes("234"));

    reconcile(CATALOG.number(), "012");

    assertThat(assignment(CATALOG.number()).replicas()).isEqualTo(nodes("0134"));
  }

  /// Members are added in turn, so one that can never run would keep out all that follow it.
  @Test
  void aDroppedMemberWhoseDiskHasFailedDoesNotKeepOthersOut() {
    phases.put("n3", Phase.FAILED);

    reconcile(CATALOG.number(), "012");

    assertThat(askedFor.getFirst()).isEqualTo(peers("0124"));
  }

  private void reconcile(int group, String members) {
    runRound(reconciler(group, members, () -> 0));
  }

  private LeaderReconciler reconciler(int group, String members, LongSupplier clock) {
    Replica leader = leaderOf(members);
    var replicas =
        new LocalReplicas(
            fake(
                Replication.class,
                (_, method, _) -> method.getName().equals("host") ? leader : Duration.ZERO));
    replicas.host(GroupId.of(group), peers(members), state);
    var partitions = fake(PartitionLifecycle.class, (_, _, _) -> Optional.empty());
    var reporter =
        new NodeReporter(
            network.transportOf("n0"),
            cache,
            new AddressAnnouncements(network.transportOf("n0"), cache, replicas, List.of()),
            replicas,
            partitions,
            directory);
    return new LeaderReconciler(
        cache,
        catalog,
        replicas,
        reporter,
        _ -> nodes(unreachable ? "1234" : ""),
        REPAIR_DELAY,
        clock);
  }

  private static void runRound(LeaderReconciler reconciler) {
    reconciler.reconcile();
    await().pollInterval(Duration.ofMillis(10)).until(reconciler::isIdle);
  }

  @SuppressWarnings("unchecked")
  private Replica leaderOf(String members) {
    return fake(
        Replica.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "submit" ->
                  completedFuture(new RaftReply.Done(state.apply((byte[]) arguments[0])));
              case "changeMembers" -> {
                askedFor.add((List<RaftMember>) arguments[0]);
                yield completedFuture(new RaftReply.Done(new byte[0]));
              }
              case "transferLeadership" -> {
                handedTo.add((String) arguments[0]);
                yield completedFuture(new RaftReply.Done(new byte[0]));
              }
              default -> status(Phase.LEADING, members);
            });
  }

  private ReplicaStatus status(Phase phase, String members) {
    return new ReplicaStatus(phase, "", Optional.empty(), peers(members), 1, 1, followers);
  }

  private MapCache cacheOf(Member node) {
    return new MapCache(node, network.transportOf(node.id()), directory.resolve(node.id()));
  }

  private void place(int group, String target) {
    long epoch = cache.map().assignment(GroupId.of(group)).map(GroupAssignment::epoch).orElse(0L);
    var step = new MapChange.PlaceGroups.Step(GroupId.of(group), epoch, nodes(target));
    change(new MapChange.PlaceGroups(List.of(step)));
    change(new MapChange.Founded(List.of(GroupId.of(group))));
  }

  private void markAway(String digits) {
    for (String node : nodes(digits)) {
      network.dead.add(node);
      change(new MapChange.MarkAway(node, cache.map().requireNode(node).epoch()));
    }
  }

  private void change(MapChange change) {
    assertThat(catalog.change(change, Duration.ofMinutes(1)))
        .isInstanceOf(CatalogClient.Outcome.Accepted.class);
  }

  private GroupAssignment assignment(int group) {
    return cache.map().assignment(GroupId.of(group)).orElseThrow();
  }

  private List<RaftMember> peers(String digits) {
    return LocalReplicas.peers(cache.map(), nodes(digits));
  }

  private static List<String> nodes(String digits) {
    return digits.chars().mapToObj(digit -> "n" + (char) digit).toList();
  }
}
