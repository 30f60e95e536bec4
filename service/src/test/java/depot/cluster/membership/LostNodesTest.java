package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.ClusterConfig;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.NodeRecord;
import depot.cluster.catalog.NodeState;
import depot.geometry.Space;
import depot.raft.RaftMember;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LostNodesTest {
  @ParameterizedTest
  @CsvSource({
    "n1 n3 n4, n1 n3 n4, n1 n3 n4",
    "n1 n3 n4, n1 n2 n5, n1 n3 n4",
    "n0 n1 n3, n1 n3 n4, n1 n3",
    "n0 n1 n2, n1 n3 n4, n1"
  })
  void thoseThatHoldAGroupAnswerInPlaceOfTheLostNode(
      String replicas, String target, String expected) {
    List<NodeRecord> nodes =
        new FakeNetwork(6, 1)
            .members().stream()
                .map(node -> new NodeRecord(node, NodeState.ACTIVE, false, DiskLevel.AMPLE, 1))
                .toList();
    var group =
        new GroupAssignment(0, List.of(replicas.split(" ")), List.of(target.split(" ")), true, 1);
    var config = new ClusterConfig(Space.GEO, 1, 3, 3);
    var map =
        CatalogMap.of(new CatalogMap.Update("identity", config, 1, 0, 1, nodes, List.of(group)));

    assertThat(LostNodes.witnesses(map, 0, "n0"))
        .extracting(RaftMember::id)
        .containsExactly(expected.split(" "));
  }
}
