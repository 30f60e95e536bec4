package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.rpc.GroupId;
import depot.plan.ShardId;
import depot.raft.Replication;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalReplicasTest {
  /// CS8.
  @Test
  void theDeepestShardIsAmongTheStoredGroups() throws IOException {
    int deepest = new ShardId(99_999, ShardId.MAX_NUMBER).code();
    List<String> names = List.of("partition-7", "partition-" + deepest, "partition-9999999999");
    var replicas =
        new LocalReplicas(ReplicaReconcilerTest.fake(Replication.class, (_, _, _) -> names));

    assertThat(replicas.stored()).containsExactly(GroupId.of(7), GroupId.of(deepest));
    assertThat(replicas.takeAskedAbout()).containsExactly(GroupId.of(7), GroupId.of(deepest));
  }
}
