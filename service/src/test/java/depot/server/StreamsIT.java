package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KnownBug;
import depot.client.PartitionClient;
import depot.client.RemovalClient;
import depot.client.StreamSender;
import depot.cluster.TestCluster;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.raft.TestGroup;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StreamsIT {
  private static final int OFFSETS = 12_000;

  @TempDir Path directory;

  /// A sender that is left without a flush goes on beside its successor, as one that was only
  /// paused would.
  @Test
  void eachRowCountsOnceThoughSendersComeAndGoANodeDiesAndThePartitionSplits() throws IOException {
    var random = new SplittableRandom(1);
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 3, 1, "--space", "geo");
        var connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      long resume = 0;
      for (int end = 600; end < OFFSETS; end += 600) {
        var sender = new StreamSender(client, 0, "orders", resume);
        read(sender, resume, end - random.nextInt(500), random);
        resume = random.nextInt(4) == 0 ? resume : sender.resumeOffset();
        if (end == OFFSETS / 2) {
          cluster.split(0, 4);
          cluster.kill(cluster.nodes().getLast());
        }
      }
      var last = new StreamSender(client, 0, "orders", 0);
      read(last, 0, OFFSETS, random);
      assertThat(last.flush()).isEqualTo(OFFSETS);

      assertThat(saved(client, 1e3))
          .containsExactlyElementsOf(
              LongStream.range(0, OFFSETS).filter(StreamsIT::exists).boxed().toList());
    }
  }

  @Test
  void aStreamGoesOnThoughRowsHaveLeftItsSourceAndAPurgeHasForgottenThem() throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        var connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      // As a sender of release 0.4 begins it.
      var _ = client.save(0, "stream:orders:500:0:0", rows(1, 2));
      assertThat(readOnce(client, 500, 500, rows(1, 2, 3, 5, 7)).resumeOffset()).isEqualTo(505);
      assertThat(readOnce(client, 505, 505, rows(8, 9)).resumeOffset()).isEqualTo(507);
      String node = cluster.nodes().getFirst();
      String area = "{\"type\":\"Polygon\",\"coordinates\":[[[4,4],[6,4],[6,6],[4,6],[4,4]]]}";
      assertThat(cluster.send(node, "PUT", "/v1/partitions/0/erasures/e", area).body())
          .contains("\"removed\":1");
      TestCluster.succeed("purge", "--url=" + cluster.url());

      assertThat(readOnce(client, 500, 504, rows(7, 8, 9, 10)).resumeOffset()).isEqualTo(508);
      assertThat(readOnce(client, 500, 500, rows(1, 2, 3, 5, 7, 8, 9, 10, 11)).resumeOffset())
          .isEqualTo(509);
      assertThat(saved(client)).containsExactly(1L, 2L, 3L, 7L, 8L, 9L, 10L, 11L);

      assertThatThrownBy(() -> client.save(0, "stream:orders:500:1:2609", rows(3)))
          .hasMessageContaining("has been saved by offsets");
      assertThatThrownBy(() ->
              new RemovalClient(connection, false).retract(0, "stream:orders:500:1:2609", rows(3)))
          .hasMessageContaining("is a stream's");
      String sent = "/v1/partitions/0/batches/b?firstOffset=1&lastOffset=2";
      assertThat(cluster.send(node, "PUT", sent + "1", "[[1,1]]", "Depot-Path", sent).statusCode())
          .isEqualTo(408);
      for (String query :
          List.of(
              "firstOffset=1",
              "firstOffset=-1&lastOffset=5",
              "firstOffset=499&lastOffset=500",
              "firstOffset=1&lastOffset=1",
              "firstOffset=1&lastOffset=2&onlyIfSaved=no")) {
        String path = "/v1/partitions/0/batches/b?" + query;
        assertThat(
                cluster
                    .send(node, "PUT", path, "[[1,1],[2,2]]", "Content-Type", "application/json")
                    .statusCode())
            .as(query)
            .isEqualTo(400);
      }
    }
  }

  /// The only disk is put back from a copy, while a sender is in the middle of a range.
  @Test
  void eachRowCountsOnceWhenItIsReadAgainThoughASenderWentOnPastALostBatch() throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        var connection = cluster.connect()) {
      String node = cluster.nodes().getFirst();
      Path disk = Path.of(cluster.node(node).dir());
      Path copy = directory.resolve("copy");
      cluster.kill(node);
      TestGroup.copyTree(disk, copy);
      cluster.start(node);
      cluster.awaitHealthy();
      var client = new PartitionClient(connection);
      StreamSender running = readOnce(client, 0, 0, rows(1));
      var _ = client.save(0, "stream:orders:500:0:0", rows(11));
      cluster.kill(node);
      DurableFiles.deleteTree(disk);
      Files.move(copy, disk);
      cluster.start(node);
      cluster.awaitHealthy();

      running.add(1, rows(2));
      assertThat(running.flush()).isEqualTo(2);
      assertThat(readOnce(client, 0, 0, rows(1, 2, 3)).confirmedOffset()).isEqualTo(3);
      assertThat(saved(client)).containsExactly(1L, 2L, 3L);

      // The same with the batches of a sender of release 0.4.
      var _ = client.save(0, "stream:orders:500:1:2609", rows(12));
      var _ = readOnce(client, 500, 500, rows(11, 12));
      List<Long> saved = saved(client);
      KnownBug.expectFailure(
          "N12b", "[1L, 2L, 3L, 11L, 12L, 12L]", () -> assertThat(saved).doesNotHaveDuplicates());
    }
  }

  private static StreamSender readOnce(PartitionClient client, long from, long first, Drops rows)
      throws IOException {
    var sender = new StreamSender(client, 0, "orders", from);
    sender.add(first, rows);
    sender.flush();
    return sender;
  }

  private static Drops rows(double... degrees) {
    return Drops.of(
        Points.of(
            Space.GEO, DoubleStream.of(degrees).flatMap(it -> DoubleStream.of(it, it)).toArray()));
  }

  private static List<Long> saved(PartitionClient client) throws IOException {
    return saved(client, 1);
  }

  /// The latitude of each drop, times a factor, in order.
  private static List<Long> saved(PartitionClient client, double factor) throws IOException {
    List<Long> saved = new ArrayList<>();
    client.exportCurrent(
        0,
        page -> {
          Drops rows = page.toDrops();
          for (int row = 0; row < rows.size(); row++) {
            double latitude = rows.places().coordinates()[rows.places().offset(row)];
            LongStream.range(0, rows.count(row))
                .forEach(_ -> saved.add(Math.round(latitude * factor)));
          }
        });
    return saved.stream().sorted().toList();
  }

  private static void read(StreamSender sender, long from, long to, SplittableRandom random)
      throws IOException {
    for (long offset = from; offset < to; offset++) {
      if (exists(offset)) {
        sender.add(offset, rowAt(offset));
      }
      if (random.nextInt(200) == 0) {
        sender.flush();
      }
    }
  }

  private static boolean exists(long offset) {
    return offset % 7 != 2 && (offset < 3_900 || offset > 4_600);
  }

  /// Few have a weight or a date, so that some batches have those columns and others do not.
  private static Drops rowAt(long offset) {
    Drops row =
        Drops.weighted(
            Points.of(Space.GEO, offset / 1e3, new SplittableRandom(offset).nextDouble()),
            offset % 301 == 0 ? 2.5 : 1);
    return offset % 401 == 0 ? row.on(LocalDate.of(2026, 1, 1)) : row;
  }
}
