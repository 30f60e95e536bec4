package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import depot.client.PartitionClient;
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
import java.util.concurrent.atomic.LongAdder;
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

      List<Long> saved = new ArrayList<>();
      client.exportCurrent(
          0,
          page -> {
            Drops rows = page.toDrops();
            for (int row = 0; row < rows.size(); row++) {
              double latitude = rows.places().coordinates()[rows.places().offset(row)];
              LongStream.range(0, rows.count(row))
                  .forEach(_ -> saved.add(Math.round(latitude * 1e3)));
            }
          });
      assertThat(saved.stream().sorted())
          .containsExactlyElementsOf(
              LongStream.range(0, OFFSETS).filter(StreamsIT::exists).boxed().toList());
    }
  }

  @Test
  void aRowThatIsGoneFromTheSourceIsNoticedAfterAPurge() throws IOException {
    try (var cluster = TestCluster.up(directory.resolve("cluster"), 1, 1, "--single-copy");
        var connection = cluster.connect()) {
      var client = new PartitionClient(connection);
      var first = new StreamSender(client, 0, "orders", 0);
      first.add(0, Drops.of(Points.of(Space.GEO, 1, 1, 5, 5, 2, 2)));
      assertThat(first.flush()).isEqualTo(3);
      String area = "{\"type\":\"Polygon\",\"coordinates\":[[[4,4],[6,4],[6,6],[4,6],[4,4]]]}";
      assertThat(
              cluster
                  .send(cluster.nodes().getFirst(), "PUT", "/v1/partitions/0/erasures/e", area)
                  .body())
          .contains("\"removed\":1");
      TestCluster.succeed("purge", "--url=" + cluster.url());

      var compacted = new StreamSender(client, 0, "orders", 0);
      compacted.add(0, Drops.of(Points.of(Space.GEO, 1, 1)));
      compacted.add(2, Drops.of(Points.of(Space.GEO, 2, 2, 3, 3)));
      assertThatThrownBy(compacted::flush).hasMessageContaining("other rows for its offsets");

      var whole = new StreamSender(client, 0, "orders", 0);
      whole.add(0, Drops.of(Points.of(Space.GEO, 1, 1, 5, 5, 2, 2, 3, 3)));
      assertThat(whole.flush()).isEqualTo(4);
      var drops = new LongAdder();
      client.exportCurrent(0, page -> drops.add(page.drops()));
      assertThat(drops.sum()).isEqualTo(3);
    }
  }

  /// The only disk is put back from a copy, while a sender is in the middle of a range.
  @Test
  void aSenderStopsAtALostBatchSoThatEachRowCountsOnceWhenItIsReadAgain() throws IOException {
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
      var running = new StreamSender(client, 0, "orders", 0);
      running.add(0, Drops.of(Points.of(Space.GEO, 1, 1)));
      assertThat(running.flush()).isEqualTo(1);
      cluster.kill(node);
      DurableFiles.deleteTree(disk);
      Files.move(copy, disk);
      cluster.start(node);
      cluster.awaitHealthy();

      running.add(1, Drops.of(Points.of(Space.GEO, 2, 2)));
      Throwable refusal = catchThrowable(running::flush);
      var again = new StreamSender(client, 0, "orders", 0);
      again.add(0, Drops.of(Points.of(Space.GEO, 1, 1, 2, 2)));
      assertThat(again.flush()).isEqualTo(2);

      var drops = new LongAdder();
      client.exportCurrent(0, page -> drops.add(page.drops()));
      assertThat(drops.sum()).isEqualTo(2);
      assertThat(refusal).hasMessageContaining("lacks the batch 'stream:orders:0:0:0'");
    }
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
