package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import depot.cluster.catalog.CatalogState;
import depot.cluster.rpc.GroupId;
import depot.plan.ShardId;
import depot.raft.RaftMember;
import depot.raft.Replica;
import depot.raft.ReplicaStatus;
import depot.raft.Replication;
import depot.raft.replica.RatisReplication;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalReplicasTest {
  @Test
  void onlyTheCatalogIsCopiedFirst() {
    var calls = new ArrayList<String>();
    var replicas =
        new LocalReplicas(
            ReplicaReconcilerTest.fake(
                Replication.class,
                (_, method, arguments) -> {
                  calls.add(method.getName() + " " + arguments[0]);
                  return ReplicaReconcilerTest.fake(Replica.class, (_, _, _) -> null);
                }));
    var machine = new CatalogState(Map.of(), _ -> {});

    replicas.host(GroupId.of(0), List.of(), machine);
    replicas.host(GroupId.CATALOG, List.of(), machine);

    assertThat(calls).containsExactly("host partition-0", "copyFirst catalog", "host catalog");
  }

  @Test
  void aReplicaThatStoppedButCouldNotBeRetiredNoLongerCountsAsHosted(@TempDir Path disk)
      throws IOException {
    var self = new RaftMember("a", "127.0.0.1:1");
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    Path groups = disk.resolve("groups");
    try (var replication =
        RatisReplication.start(new Replication.Settings(self, anyPort, groups, Optional.empty()))) {
      Files.deleteIfExists(groups);
      Files.writeString(groups, "a file, in which nothing can be created");
      var replicas = new LocalReplicas(replication);
      replicas.host(GroupId.of(0), List.of(self), new CatalogState(Map.of(), _ -> {}));

      assertThatIOException()
          .isThrownBy(() ->
              replicas.discard(
                  GroupId.of(0), List.of(), TestNode.leaderless(ReplicaStatus.Phase.LEADING)));

      assertThat(replicas.get(GroupId.of(0))).isEmpty();
    }
  }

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
