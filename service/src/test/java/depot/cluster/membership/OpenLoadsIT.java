package depot.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class OpenLoadsIT {
  @TempDir Path directory;

  @Test
  void theStatusListsALoadWhileItsReplicasWaitAfterAPowerCut() throws IOException {
    try (var cluster = TestCluster.up(directory, 3, 1)) {
      try (ClusterConnection connection = cluster.connect()) {
        sendOneRow(connection, "open", 2);
        sendOneRow(connection, "complete", 1);
      }
      cluster.killAll();
      cluster.start("node-00", "node-01");

      JsonNode status =
          await()
              .atMost(TestCluster.TIMEOUT)
              .ignoreExceptions()
              .until(() -> statusOf(cluster), it -> it.path("openLoads").size() == 1);

      assertThat(status.path("openLoads").toString())
          .isEqualTo("[{\"partition\":0,\"id\":\"open\",\"rows\":2,\"savedRows\":1}]");
      assertThat(status.path("openLoadsUnknown").toString()).isEqualTo("[0]");
      cluster.start("node-02");
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(
              () -> statusOf(cluster),
              it -> !it.has("openLoadsUnknown") && it.path("drops").asLong() == 2);
    }
  }

  private static void sendOneRow(ClusterConnection connection, String load, int rows)
      throws IOException {
    String path = "/v1/partitions/0/loads/" + load;
    String manifest =
        "{\"rows\": %s, \"batchRows\": 1, \"sha256\": \"%s\"}"
            .formatted(rows, String.valueOf(rows).repeat(64));
    connection.send(ApiRequest.of("PUT", path, "application/json", manifest.getBytes(UTF_8)));
    connection.send(
        ApiRequest.of("PUT", path + "/batches/0", "application/json", "[[1, 2]]".getBytes(UTF_8)));
  }

  private static JsonNode statusOf(TestCluster cluster) throws IOException {
    return JsonMapper.shared().readTree(cluster.send("node-00", "GET", "/v1/status", "").body());
  }
}
