package depot.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.cluster.TestCluster;
import java.io.IOException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Saves batches in rounds, and checks that the cluster still has every one, and every plan.
final class AcknowledgedBatches {
  private final TestCluster cluster;
  private final int partitions;
  private int rounds;
  private long lastPlan;

  AcknowledgedBatches(TestCluster cluster, int partitions) {
    this.cluster = cluster;
    this.partitions = partitions;
  }

  /// One batch of two drops for each partition, which must get the very next version.
  void saveRound() throws IOException {
    rounds++;
    try (ClusterConnection connection = cluster.connect()) {
      for (int partition = 0; partition < partitions; partition++) {
        String path = "/v1/partitions/%s/batches/round-%s".formatted(partition, rounds);
        String csv = "lat,lon\n%1$s,%2$s\n-%1$s,%2$s\n".formatted(rounds, partition);
        assertThat(send(connection, "PUT", path, "text/csv", csv).path("version").asInt())
            .isEqualTo(rounds);
      }
    }
  }

  /// A complete plan covers every round, and follows the earlier plans in the catalog's chain.
  void assertNothingIsLost() throws IOException {
    assertNothingIsLost("{\"k\":1,\"seconds\":0}");
  }

  /// The same by the first plan of another series, which needs no earlier plan's file.
  void assertNothingIsLostByANewSeries() throws IOException {
    assertNothingIsLost("{\"k\":2,\"seconds\":0}");
  }

  private void assertNothingIsLost(String question) throws IOException {
    try (ClusterConnection connection = cluster.connect()) {
      JsonNode plan = send(connection, "POST", "/v1/plans", "application/json", question);
      assertThat(plan.path("complete").asBoolean()).isTrue();
      assertThat(plan.path("drops").asLong()).isEqualTo(2L * rounds * partitions);
      assertThat(plan.path("id").asLong()).isGreaterThan(lastPlan);
      lastPlan = plan.path("id").asLong();
    }
  }

  private static JsonNode send(
      ClusterConnection connection, String method, String path, String type, String body)
      throws IOException {
    return JsonMapper.shared()
        .readTree(connection.send(ApiRequest.of(method, path, type, body.getBytes(UTF_8))).body());
  }
}
