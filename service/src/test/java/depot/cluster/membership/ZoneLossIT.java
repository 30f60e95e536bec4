package depot.cluster.membership;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.TestCluster;
import depot.cluster.membership.ClusterStatus.Group;
import depot.cluster.membership.ClusterStatus.Node;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// The short form of the fault suite's `zone-lost`, which also brings the zone back.
class ZoneLossIT {
  private static final int PARTITIONS = 4;

  @TempDir Path directory;

  @Test
  void losingOneOfThreeZonesLosesNothingAndRefusesNoPlan() throws IOException {
    try (var cluster = TestCluster.up(directory, 6, PARTITIONS, "--zones", "3")) {
      cluster.awaitStatus(status -> {
        assertThat(status.state()).isEqualTo("healthy");
        assertThat(zonesOf(status.catalog(), status)).hasSize(5);
      });
      ClusterStatus before = cluster.status();
      assertThat(before.partitions())
          .allSatisfy(
              group -> assertThat(zonesOf(group, before)).hasSize(3).doesNotHaveDuplicates());
      var batches = new AcknowledgedBatches(cluster, PARTITIONS);
      batches.saveRound();
      batches.assertNothingIsLost();

      // The zone of the first planner, which made that plan.
      assertThat(cluster.node("node-03").zone()).isEqualTo(cluster.node("node-00").zone());
      cluster.kill("node-00", "node-03");

      // Asked once, where a client would ask again after a refusal.
      HttpResponse<String> plan =
          cluster.send("node-01", "POST", "/v1/plans", "{\"k\":2,\"seconds\":1}");
      assertThat(plan.statusCode()).as(plan.body()).isBetween(200, 201);
      assertThat(cluster.send("node-02", "GET", "/v1/plans/1", "").statusCode()).isEqualTo(200);
      batches.saveRound();
      batches.assertNothingIsLost();

      String url = cluster.url().toString();
      String zone = cluster.node("node-00").zone();
      assertThat(cluster.status().safeToRestart()).contains(false);
      assertThat(
              TestCluster.depot("admin", "lost", "node-00,node-01", "--accept-risk", "--url", url)
                  .err())
          .contains("node-01 is answering");
      assertThat(TestCluster.depot("admin", "lost", "--zone", zone, "--url", url).err())
          .contains("node-00 or node-03", "Nothing was done");
      assertThat(cluster.status().removed()).isEmpty();
      TestCluster.succeed("admin", "lost", "--zone", zone, "--accept-risk", "--url", url);
      cluster.awaitStatus(status -> {
        assertThat(status.removed()).containsExactly("node-00", "node-03");
        assertThat(status.safeToRestart()).contains(true);
      });
      batches.assertNothingIsLost();
    }
  }

  private static List<String> zonesOf(Group group, ClusterStatus status) {
    Map<String, String> zones = status.nodes().stream().collect(toMap(Node::id, Node::zone));
    return group.replicas().stream().map(copy -> zones.get(copy.node())).toList();
  }
}
