package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.CatalogState;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.raft.RaftMember;
import depot.raft.RaftReply;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaReconcilerTest {
  private static final GroupId GROUP = GroupId.CATALOG;

  /// The move to `n3` was called off, so the map does not list it. It has applied entry 20, in term
  /// 5. `n0` says that it leads, and that `n3` is no member. It may add `n3` just after that.
  @ParameterizedTest
  @CsvSource({
    "4, 20, false, false",
    "5, 19, false, false",
    "5, 20, false, true",
    "6, 30, false, true",
    "5, 20, true, false"
  })
  void onlyALeaderThatIsAsAdvancedReleasesAReplica(
      long term, long applied, boolean addsIt, boolean released, @TempDir Path directory)
      throws IOException {
    assertThat(isReleased(Phase.FOLLOWING, term, applied, addsIt, directory)).isEqualTo(released);
  }

  /// It stood for election while it was cut off, and nothing raises the group's term to its own.
  @Test
  void aReplicaThatIsOutsideIsReleasedThoughItsTermIsHigher(@TempDir Path directory)
      throws IOException {
    assertThat(isReleased(Phase.OUTSIDE, 4, 20, false, directory)).isTrue();
  }

  /// That member may be the only sound one that knows, and this node would not ask it.
  @Test
  void aReplicaIsKeptWhileTheGroupHasAMemberThatTheMapHasNotRecorded(@TempDir Path directory)
      throws IOException {
    List<RaftMember> unrecorded = List.of(new RaftMember("n4", "127.0.0.1:1"));

    assertThat(isReleased(Phase.FOLLOWING, 5, 20, false, unrecorded, directory)).isFalse();
  }

  /// With an older map, it would ask the former members whether their list is still in force.
  @Test
  void theMapIsSavedBeforeAReplicaIsDeleted(@TempDir Path directory) throws IOException {
    assertThat(isReleased(Phase.FOLLOWING, 5, 20, false, directory)).isTrue();

    assertThat(MapCache.read(directory.resolve("map"))).isPresent();
  }

  @Test
  void aDiskThatIsTooFullForTheMapIsStillFreed(@TempDir Path directory) throws IOException {
    Files.createDirectories(directory.resolve("map").resolve("obstacle"));

    assertThat(isReleased(Phase.FOLLOWING, 5, 20, false, directory)).isTrue();
  }

  /// A power cut could otherwise keep the deletion, and bring back the old map.
  @Test
  void theNameOfTheSavedMapIsSynced(@TempDir Path directory) throws IOException {
    Path events = directory.resolve("events.jfr");
    try (var recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      assertThat(isReleased(Phase.FOLLOWING, 5, 20, false, directory)).isTrue();
      recording.stop();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .contains(directory.toString());
  }

  /// It may be waiting for a dead node that only its old map listed.
  @Test
  void aHostedReplicaIsToldTheMembersOnALaterMap(@TempDir Path directory) throws IOException {
    var network = new FakeNetwork(4, 1);
    List<Member> founders = network.members().subList(0, 3);
    var found = new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), founders);
    var told = new CopyOnWriteArrayList<Object>();
    Replica replica =
        fake(
            Replica.class,
            (_, method, arguments) ->
                method.getName().equals("updateKnownMembers") && told.add(arguments[0]));
    Replication replication =
        fake(
            Replication.class,
            (_, method, _) -> method.getName().equals("stored") ? List.of() : replica);
    var n3 =
        new TestNode(
            network,
            network.members().getLast(),
            found.firstMap(),
            replication,
            Optional::empty,
            directory);
    n3.replicas.host(GROUP, List.of(), n3.state);

    new ReplicaReconciler(n3.parts, n3.partitions, n3.reports, Duration.ZERO).hostAll();

    assertThat(told).containsExactly(founders.stream().map(LocalReplicas::peer).toList());
  }

  /// `n3` was added to the group, the move was called off, and `n3` has lost its disk.
  @ParameterizedTest
  @CsvSource({"WAITING, true", "FOLLOWING, false"})
  void aNodeHostsAGroupThatWaitsForItThoughTheMapDoesNotListIt(
      Phase ofPeer, boolean hosts, @TempDir Path directory) {
    var network = new FakeNetwork(4, 1);
    List<Member> founders = network.members().subList(0, 3);
    CatalogMap map =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), founders).firstMap();
    Replication ofN0 = TestNode.hosting(() -> TestNode.leaderless(ofPeer));
    var n0 = new TestNode(network, founders.getFirst(), map, ofN0, Optional::empty, directory);
    n0.replicas.host(GROUP, List.of(), n0.state);
    Replica blank = fake(Replica.class, (_, _, _) -> TestNode.leaderless(Phase.WAITING));
    Replication ofN3 =
        fake(
            Replication.class,
            (_, method, _) ->
                method.getName().equals("takeAskedAbout") ? List.of("catalog") : blank);
    var n3 =
        new TestNode(network, network.members().getLast(), map, ofN3, Optional::empty, directory);

    new ReplicaReconciler(n3.parts, n3.partitions, n3.reports, Duration.ZERO).hostAwaited();

    assertThat(n3.replicas.get(GROUP).isPresent()).isEqualTo(hosts);
  }

  private static boolean isReleased(
      Phase ownPhase, long term, long applied, boolean addsIt, Path directory) throws IOException {
    return isReleased(ownPhase, term, applied, addsIt, List.of(), directory);
  }

  /// @param unrecorded further members that the leader has
  private static boolean isReleased(
      Phase ownPhase,
      long term,
      long applied,
      boolean addsIt,
      List<RaftMember> unrecorded,
      Path directory)
      throws IOException {
    var network = new FakeNetwork(4, 1);
    List<Member> founders = network.members().subList(0, 3);
    List<RaftMember> members =
        Stream.concat(founders.stream().map(LocalReplicas::peer), unrecorded.stream()).toList();
    var rpc = network.transportOf("n3");
    var cache = new MapCache(network.members().getLast(), rpc, directory.resolve("map"));
    var state = new CatalogState(Map.of(), cache::adopt);
    var config = new ClusterConfig(Space.GEO, 1, 3, 3);
    state.apply(CatalogState.founding(new MapChange.Found("identity", config, founders)));

    var ownMembers = new CopyOnWriteArrayList<>(members);
    Replica leader = replica(state, () -> status(Phase.LEADING, members, term, applied));
    var leadersRpc = network.peersOf("n0");
    var _ =
        new CatalogClient(leadersRpc, cache, Member::endpoint, state, () -> Optional.of(leader));
    leadersRpc.serve(
        NodeReporter.REPLICA_STATUS,
        (_, _) -> {
          if (addsIt) {
            ownMembers.addIfAbsent(LocalReplicas.peer(network.members().getLast()));
          }
          return new NodeReporter.OneReplica(Optional.of(leader.status()));
        });

    Replica own = replica(state, () -> status(ownPhase, ownMembers, 5, 20));
    var replicas = new LocalReplicas(fake(Replication.class, (_, _, _) -> own));
    replicas.host(GROUP, members, state);
    var peers = network.peersOf("n3");
    var parts =
        new MembershipTasks.Parts(
            rpc,
            peers,
            cache,
            replicas,
            state,
            new CatalogClient(peers, cache, Member::endpoint, state, Optional::empty),
            new AddressAnnouncements(rpc, cache, replicas, List.of()));
    var partitions = fake(PartitionLifecycle.class, (_, _, _) -> Optional.empty());
    var reporter =
        new NodeReporter(rpc, cache, parts.announcements(), replicas, partitions, directory);

    new ReplicaReconciler(parts, partitions, reporter, Duration.ZERO).removeReleased();

    return replicas.get(GROUP).isEmpty();
  }

  private static ReplicaStatus status(
      Phase phase, List<RaftMember> members, long term, long applied) {
    return new ReplicaStatus(phase, "", Optional.empty(), members, term, applied, List.of());
  }

  private static Replica replica(CatalogState state, Supplier<ReplicaStatus> status) {
    return fake(
        Replica.class,
        (_, method, arguments) ->
            method.getName().equals("submit")
                ? CompletableFuture.completedFuture(
                    new RaftReply.Done(state.apply((byte[]) arguments[0])))
                : status.get());
  }

  static <T> T fake(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
