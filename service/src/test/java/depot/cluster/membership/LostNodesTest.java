package depot.cluster.membership;

import static depot.cluster.membership.ReplicaReconcilerTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.catalog.NodeState;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.raft.RaftMember;
import depot.raft.Replica;
import depot.raft.ReplicaStatus.Phase;
import depot.raft.Replication;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostNodesTest {
  /// On its old disk's map, the peer would find no witness but the former members.
  @Test
  void aPeerGetsTheMapBeforeTheDeclaration(@TempDir Path directory) {
    var network = new FakeNetwork(4, 1);
    List<Member> founders = network.members().subList(0, 3);
    CatalogMap old =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), founders).firstMap();
    CatalogMap current = new MapChange.Join(network.members().getLast()).applyTo(old);
    Replication replication = fake(Replication.class, (_, _, _) -> null);
    var n0 =
        new TestNode(network, founders.get(0), current, replication, Optional::empty, directory);
    var n1 = new TestNode(network, founders.get(1), old, replication, Optional::empty, directory);
    var _ = new LostNodes(n1.transport, n1.cache, n1.catalog, n1.replicas, n1.reports);

    new LostNodes(n0.transport, n0.cache, n0.catalog, n0.replicas, n0.reports).announce("n2");

    assertThat(n0.replicas.declaredLost()).containsExactly("n2");
    assertThat(n1.replicas.declaredLost()).containsExactly("n2");
    assertThat(n1.cache.map().epoch()).isEqualTo(current.epoch());
  }

  /// The catalog waits for n2, so it cannot record that n1 has moved.
  @Test
  void aPeerIsReachedAtTheAddressThatItHasAnnounced(@TempDir Path directory) {
    var network = new FakeNetwork(3, 1);
    List<Member> founders = network.members();
    CatalogMap map =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), founders).firstMap();
    Member recorded = founders.get(1);
    var moved = new Member("n1", "moved", 9, 10, recorded.machine(), recorded.roles(), List.of());
    network.formerEndpoints.add(recorded.endpoint());
    Replication replication = fake(Replication.class, (_, _, _) -> null);
    var n0 = new TestNode(network, founders.get(0), map, replication, Optional::empty, directory);
    var n1 = new TestNode(network, moved, map, replication, Optional::empty, directory);
    var _ = new LostNodes(n1.transport, n1.cache, n1.catalog, n1.replicas, n1.reports);
    var seeds = List.of(founders.getFirst().endpoint());
    new AddressAnnouncements(n1.transport, n1.cache, n1.replicas, seeds).announce();

    new LostNodes(n0.transport, n0.cache, n0.catalog, n0.replicas, n0.reports).announce("n2");

    assertThat(n1.replicas.declaredLost()).containsExactly("n2");
    assertThat(n0.reports.of(founders)).containsOnlyKeys("n0", "n1");
  }

  /// The catalog has no majority, so the map that comes with the declaration has the node as
  /// active.
  @Test
  void onlyALaterRecordWithdrawsADeclaration(@TempDir Path directory) throws IOException {
    var network = new FakeNetwork(3, 1);
    List<Member> founders = network.members();
    CatalogMap old =
        new MapChange.Found("identity", new ClusterConfig(Space.GEO, 1, 3, 3), founders).firstMap();
    CatalogMap current = new MapChange.MarkAway("n2", old.epoch()).applyTo(old);
    var withdrawn = new ArrayList<Object>();
    Replica replica = fake(Replica.class, (_, _, _) -> TestNode.leaderless(Phase.WAITING));
    Replication replication =
        fake(
            Replication.class,
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "stored" -> List.of();
                  case "withdrawLoss" -> withdrawn.add(arguments[0]);
                  default -> replica;
                });
    var n0 =
        new TestNode(network, founders.get(0), current, replication, Optional::empty, directory);
    var n1 = new TestNode(network, founders.get(1), old, replication, Optional::empty, directory);
    var _ = new LostNodes(n1.transport, n1.cache, n1.catalog, n1.replicas, n1.reports);
    var reconciler = new ReplicaReconciler(n1.parts, n1.partitions, n1.reports, Duration.ZERO);
    reconciler.hostAll();
    withdrawn.clear();

    new LostNodes(n0.transport, n0.cache, n0.catalog, n0.replicas, n0.reports).announce("n2");
    reconciler.hostAll();

    assertThat(withdrawn).isEmpty();
    assertThat(n1.replicas.declaredLost()).containsExactly("n2");

    n1.cache.adopt(new MapChange.Join(founders.get(2)).applyTo(current));
    reconciler.hostAll();

    assertThat(withdrawn).containsExactly("n2");
    assertThat(n1.replicas.declaredLost()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "n1 n3 n4, n1 n3 n4, n1 n3 n4",
    "n1 n3 n4, n1 n2 n5, n1 n3 n4 n2 n5",
    "n0 n1 n3, n1 n3 n4, n1 n3 n4",
    "n0 n1 n2, n1 n3 n4, n1 n3 n4"
  })
  void thoseThatHoldAGroupAnswerInPlaceOfTheLostNode(
      String replicas, String target, String expected) {
    List<NodeRecord> nodes =
        new FakeNetwork(6, 1)
            .members().stream()
                .map(node -> new NodeRecord(node, NodeState.ACTIVE, false, DiskLevel.AMPLE, 1))
                .toList();
    var group =
        new GroupAssignment(
            GroupId.of(0), List.of(replicas.split(" ")), List.of(target.split(" ")), true, 1);
    var config = new ClusterConfig(Space.GEO, 1, 3, 3);
    var map =
        CatalogMap.of(
            new CatalogMap.Update("identity", config, 1, 0, 1, nodes, List.of(group), null));

    assertThat(LostNodes.witnesses(map, GroupId.of(0), "n0"))
        .extracting(RaftMember::id)
        .containsExactly(expected.split(" "));
  }
}
