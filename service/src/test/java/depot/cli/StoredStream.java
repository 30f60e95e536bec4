package depot.cli;

import static org.assertj.core.api.Assertions.assertThat;

import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.client.StreamSender;
import depot.cluster.TestCluster;
import depot.cluster.catalog.FormatLevels;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import java.io.IOException;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/// The stream that the samples of [StoredSamplesIT] have from level 7 on. Its partition split while
/// it ran, and row r has the offset 2r.
final class StoredStream {
  private static final int PARTITION = 1;
  private static final int SHARDS = 7;
  private static final int STORED_ROWS = 600;
  private static final int LATER_ROWS = 200;

  private record Batch(String id, int fromRow, int toRow) {}

  /// As the sender of release 0.4.0 made them.
  private static final List<Batch> BATCHES =
      List.of(
          new Batch("stream:orders:0:0:0", 0, 100),
          new Batch("stream:orders:0:1:2177", 100, 250),
          new Batch("stream:orders:500:0:0", 250, 300),
          new Batch("stream:orders:500:1:2609", 300, 500),
          new Batch("stream:orders:1000:0:0", 500, STORED_ROWS));

  private StoredStream() {}

  static int rowsAt(int level) {
    return level >= FormatLevels.RELEASE_0_4 ? STORED_ROWS : 0;
  }

  /// Each of its batches must be known, so that no shard changes when they are sent again. Then
  /// this release's sender reads it from the start and past its end, and only the later rows count.
  static void assertGoesOn(TestCluster cluster, int level) throws IOException {
    if (rowsAt(level) == 0) {
      return;
    }
    try (ClusterConnection connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      List<Long> before = dropsByShard(client);
      assertThat(before).hasSize(SHARDS);

      for (Batch batch : BATCHES) {
        var _ = client.save(PARTITION, batch.id(), places(batch.fromRow(), batch.toRow()));
      }
      assertThat(dropsByShard(client)).isEqualTo(before);

      var sender = new StreamSender(client, PARTITION, "orders", 0);
      int rows = STORED_ROWS + LATER_ROWS;
      for (int row = 0; row < rows; row++) {
        sender.add(2L * row, Drops.of(places(row, row + 1)));
      }
      assertThat(sender.flush()).isEqualTo(2L * rows - 1);
      assertThat(sum(dropsByShard(client))).isEqualTo(sum(before) + LATER_ROWS);
    }
  }

  private static long sum(List<Long> drops) {
    return drops.stream().mapToLong(Long::longValue).sum();
  }

  private static Points places(int fromRow, int toRow) {
    return Points.of(
        Space.GEO,
        IntStream.range(fromRow, toRow)
            .boxed()
            .flatMapToDouble(row -> DoubleStream.of(30 + row / 1024.0, -90))
            .toArray());
  }

  private static List<Long> dropsByShard(PartitionClient client) throws IOException {
    return client.shardCut(PARTITION, () -> {}, _ -> {}).stream()
        .map(Coverage.Entry::drops)
        .toList();
  }
}
