package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.NodeState;
import depot.cluster.catalog.TestClusterMaps;
import depot.cluster.membership.ClusterStatus.Copy;
import depot.cluster.rpc.GroupId;
import depot.plan.ShardId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ShardStatusTest {
  @Test
  void aDrainingNodeIsAmongAPartitionsReplicasWhileItHoldsAnyShard() {
    CatalogMap map = TestClusterMaps.splitOnce(TestClusterMaps.nodes(9));
    List<String> ofRoot = holders(map, 0);
    String leaver = holders(map, 1).getFirst();
    assertThat(ofRoot).doesNotContain(leaver);
    assertThat(replicasIn(map)).map(Copy::node).isEqualTo(ofRoot);

    CatalogMap draining = drained(drained(map, leaver), ofRoot.getFirst());

    assertThat(replicasIn(draining)).map(Copy::node).containsAll(ofRoot).hasSize(4);
    assertThat(replicasIn(draining).getLast())
        .returns(leaver, Copy::node)
        .returns(Optional.of("leaving"), Copy::move);
  }

  private static CatalogMap drained(CatalogMap map, String node) {
    return new MapChange.SetNodeState(node, NodeState.DRAINING, map.requireNode(node).epoch())
        .applyTo(map);
  }

  private static List<String> holders(CatalogMap map, int shard) {
    return map.assignment(GroupId.of(new ShardId(0, shard).code())).orElseThrow().replicas();
  }

  private static List<Copy> replicasIn(CatalogMap map) {
    ClusterStatus status =
        ClusterStatus.of(
            map,
            new ReplicaCopies(map, Map.of()),
            Optional.empty(),
            ClusterStatus.Records.NOTHING_FOUND,
            Optional.empty(),
            _ -> "url");
    return status.partitions().getFirst().replicas();
  }
}
