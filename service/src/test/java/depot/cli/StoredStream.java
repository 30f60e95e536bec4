package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import depot.client.ApiRequest;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.StreamSender;
import depot.cluster.TestCluster;
import depot.cluster.catalog.FormatLevels;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.util.SortedMap;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;

/// The stream that the samples of [StoredSamplesIT] have from level 7 on. Its partition split while
/// it ran, its offsets have gaps, and its last range is not full.
final class StoredStream {
  private static final int PARTITION = 1;
  private static final int STORED_ROWS = 600;
  private static final int LATER_ROWS = 200;

  private StoredStream() {}

  static int rowsAt(int level) {
    return level >= FormatLevels.RELEASE_0_4 ? STORED_ROWS : 0;
  }

  /// Reads it again from the start and past its end. Only the later rows may count.
  static void assertGoesOn(TestCluster cluster, int level) throws IOException {
    if (rowsAt(level) == 0) {
      return;
    }
    try (ClusterConnection connection = cluster.connect()) {
      SortedMap<Integer, Long> before = dropsByShard(connection);
      assertThat(before).containsOnlyKeys(0, 1, 2, 3, 4, 5, 6);

      var sender = new StreamSender(new PartitionClient(connection), PARTITION, "orders", 0);
      int rows = STORED_ROWS + LATER_ROWS;
      for (int row = 0; row < rows; row++) {
        sender.add(2L * row, Drops.of(Points.of(Space.GEO, 30 + row / 1024.0, -90)));
      }
      sender.flush();

      assertThat(sender.confirmedOffset()).isEqualTo(2L * rows - 1);
      assertThat(sum(dropsByShard(connection))).isEqualTo(sum(before) + LATER_ROWS);
    }
  }

  private static SortedMap<Integer, Long> dropsByShard(ClusterConnection connection)
      throws IOException {
    JsonNode cut =
        ClusterConnection.json(
            connection.send(ApiRequest.get("/v1/partitions/%s/shards".formatted(PARTITION))),
            "shards");
    var drops = new TreeMap<Integer, Long>();
    cut.path("shards")
        .forEach(it -> drops.put(it.path("shard").asInt(), it.path("drops").asLong()));
    return drops;
  }

  private static long sum(SortedMap<Integer, Long> drops) {
    return drops.values().stream().mapToLong(Long::longValue).sum();
  }
}
