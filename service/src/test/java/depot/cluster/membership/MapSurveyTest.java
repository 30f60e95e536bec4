package depot.cluster.membership;

import static depot.cluster.rpc.GroupId.CATALOG;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeState;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import depot.raft.RaftMember;
import depot.raft.RecordedMembers;
import depot.raft.ReplicaStatus.Phase;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Four machines after a power cut. On n0's map, the catalog is on n0, n1 and n2, and does not run.
class MapSurveyTest {
  private final FakeNetwork network = new FakeNetwork(4, 1);
  private final List<TestNode> nodes = new ArrayList<>();
  private final List<String> declaredLost = new CopyOnWriteArrayList<>();
  private CatalogMap old;
  private MapSurvey survey;

  @BeforeEach
  void start(@TempDir Path directory) {
    List<Member> members = network.members();
    var config = new ClusterConfig(Space.GEO, 1, 3, 3);
    old =
        new MapChange.Join(members.getLast())
            .applyTo(new MapChange.Found("identity", config, members.subList(0, 3)).firstMap());
    for (Member member : members) {
      var replication = TestNode.hosting(() -> TestNode.leaderless(Phase.WAITING));
      nodes.add(new TestNode(network, member, old, replication, Optional::empty, directory));
    }
    TestNode self = nodes.getFirst();
    survey = new MapSurvey(self.cache, self.parts.announcements(), () -> declaredLost);
    network.dead.addAll(List.of("n2", "n3"));
  }

  @Test
  void theFourthNodeIsAwaitedAndItsNewerMapCounts() {
    var step = new MapChange.PlaceGroups.Step(CATALOG, 1, List.of("n0", "n1", "n3"));
    CatalogMap moving = new MapChange.PlaceGroups(List.of(step)).applyTo(old);
    nodes.getLast().cache.adopt(new MapChange.Moved(CATALOG, moving.epoch()).applyTo(moving));
    onceUnheardAre("n3");

    network.dead.clear();

    assertThat(onceUnheardAre().members()).map(RaftMember::id).containsExactly("n0", "n1", "n3");
  }

  @Test
  void oneThatIsDeclaredLostIsNot() {
    onceUnheardAre("n3");

    declaredLost.add("n3");

    assertThat(onceUnheardAre().members()).map(RaftMember::id).containsExactly("n0", "n1", "n2");
  }

  @Test
  void norIsOneThatWasAlreadyAway() {
    var away = new MapChange.MarkAway("n3", old.requireNode("n3").epoch());
    nodes.getFirst().cache.adopt(away.applyTo(old));

    assertThat(onceUnheardAre().members()).map(RaftMember::id).containsExactly("n0", "n1", "n2");
  }

  @Test
  void norIsOneThatWasDrained() {
    var drain = MapChange.SetNodeState.on(old, "n3", NodeState.DRAINING);
    nodes.getFirst().cache.adopt(drain.applyTo(old));

    assertThat(onceUnheardAre().members()).map(RaftMember::id).containsExactly("n0", "n1", "n2");
  }

  @Test
  void aPartitionOfALargerClusterWaitsForTheCatalogAndAsksNoOtherNode(@TempDir Path directory) {
    var large = new FakeNetwork(30, 1);
    CatalogMap map = TestClusterMaps.formed(large.members(), 1);
    var replication = TestNode.hosting(() -> TestNode.leaderless(Phase.WAITING));
    var node =
        new TestNode(
            large, large.members().getLast(), map, replication, Optional::empty, directory);
    var own = new MapSurvey(node.cache, node.parts.announcements(), List::of);

    assertThat(own.membersOf(GroupId.of(0)).unheard()).containsExactly("the catalog");

    await().until(() -> large.sent.stream().anyMatch(it -> it.method().equals("catalog.submit")));
    assertThat(large.sent).noneMatch(call -> call.method().equals("map.exchange"));
  }

  private RecordedMembers onceUnheardAre(String... unheard) {
    return await()
        .until(() -> survey.membersOf(CATALOG), it -> it.unheard().equals(List.of(unheard)));
  }
}
