package depot.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import depot.formats.RequestIntegrity;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.FutureTask;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Against a stub that keeps receipts. `StreamsIT` has the crashes, on real nodes.
class StreamSenderTest {
  private StreamNode node;

  @BeforeEach
  void start() throws IOException {
    node = new StreamNode();
  }

  @AfterEach
  void stop() {
    node.close();
  }

  @Test
  void rowsThatAreReadAgainAreConfirmedWithTheWholeOfTheirEarlierBatch() throws IOException {
    StreamSender first = sender(0);
    first.add(0, rows(0, 10));
    assertThat(first.flush()).isEqualTo(10);

    StreamSender second = sender(0);
    second.add(0, rows(0, 4));
    assertThat(second.flush()).isZero();
    second.add(4, rows(4, 620));
    assertThat(second.flush()).isEqualTo(620);
    assertThat(second.resumeOffset()).isEqualTo(620);
    assertThat(savedRows()).isEqualTo(620);
    assertThat(node.batches()).isEqualTo(3);
  }

  @Test
  void rowsWhoseHashesArePurgedAreNotSavedAgain() throws IOException {
    StreamSender first = sender(0);
    first.add(0, rows(0, 10));
    first.flush();
    node.purged = true;
    StreamSender second = sender(0);
    second.add(0, rows(0, 15));
    assertThat(second.flush()).isEqualTo(15);
    assertThat(savedRows()).isEqualTo(15);
  }

  @Test
  void otherRowsUnderTheSameOffsetsAreRefused() throws IOException {
    StreamSender first = sender(0);
    first.add(0, rows(0, 10));
    first.flush();

    StreamSender changed = sender(0);
    changed.add(0, rows(1, 30));
    assertThatThrownBy(changed::flush).hasMessageContaining("other rows for its offsets 0 to 499");
    assertThat(savedRows()).isEqualTo(10);
  }

  @Test
  void aRowThatASavedBatchLeftOutIsNotConfirmed() throws IOException {
    var _ = read(0, 0, 4, 5, 10);

    assertThatThrownBy(() -> read(0, 0, 20)).hasMessageContaining("confirmed only below offset 0");
    assertThat(savedRows()).isEqualTo(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGoesOnThoughSavedRowsHaveLeftTheSource(boolean purged) throws IOException {
    var _ = read(0, 1000, 1100);
    assertThat(read(1100, 1100, 1200).resumeOffset()).isEqualTo(1200);
    node.purged = purged;

    assertThat(read(1000, 1060, 1300).confirmedOffset()).isEqualTo(1300);
    assertThat(read(1000, 1497, 1500).confirmedOffset()).isEqualTo(1500);
    assertThat(read(1150, 1150, 1290, 1295, 1510).confirmedOffset()).isEqualTo(1510);
    assertThat(node.savedRows()).isEqualTo(offsets(1000, 1510));
  }

  @Test
  void aLaterRowAtThePlaceOfACompactedOneIsSaved() throws IOException {
    var _ = read(0, 0, 10);
    StreamSender sender = sender(0);
    sender.add(0, rows(0, 9));
    sender.add(10, rows(9, 10));

    assertThat(sender.flush()).isEqualTo(11);
    assertThat(node.savedRows()).hasSize(11).endsWith(9L, 9L);
  }

  @Test
  void theOffsetsAreGuardedAgainstDamage() throws IOException {
    var _ = read(0, 3, 10);

    assertThat(node.guardedPaths.getLast()).endsWith("?firstOffset=3&lastOffset=9");
  }

  @Test
  void aLostBatchIsSavedAgainAndNoOther() throws IOException {
    for (int first = 0; first < 400; first += 100) {
      var _ = read(first, first, first + 100);
    }
    node.lose(batch -> batch.first() % 200 == 0);

    assertThat(read(0, 0, 450).confirmedOffset()).isEqualTo(450);
    assertThat(node.savedRows()).isEqualTo(offsets(0, 450));
  }

  @Test
  void aChainWithoutOffsetsIsMatchedOnceAndThenNeedsNoneOfItsRows() throws IOException {
    saveLink(0, rows(0, 10));
    saveLink(1, rows(12, 20));
    assertThat(read(0, 0, 10, 12, 20).resumeOffset()).isZero();

    assertThat(read(0, 0, 10, 12, 30).resumeOffset()).isEqualTo(30);
    node.purged = true;

    assertThat(read(30, 30, 40).resumeOffset()).isEqualTo(40);
    assertThat(read(0, 19, 41).resumeOffset()).isEqualTo(41);
    assertThat(read(0, 0, 10, 12, 50).resumeOffset()).isEqualTo(50);
    assertThat(node.savedRows()).hasSize(48).doesNotHaveDuplicates().endsWith(49L);
  }

  @Test
  void itStopsWhereOnlyACountCouldMatchRowsWithAChain() throws IOException {
    saveLink(0, rows(0, 10));

    assertThatThrownBy(() -> read(5, 5, 30)).hasMessageContaining("began after the first");
    assertThatThrownBy(() -> read(0, 5, 30)).hasMessageContaining("changed or left the source");
    assertThatThrownBy(() -> read(0, 497, 500)).hasMessageContaining("have left the source");
    node.purged = true;
    assertThatThrownBy(() -> read(0, 5, 30))
        .hasMessageContainingAll("a purge has forgotten", "resume at 500");
    assertThat(savedRows()).isEqualTo(10);

    assertThat(read(0, 0, 30).confirmedOffset()).isEqualTo(30);
    assertThat(node.savedRows()).isEqualTo(offsets(0, 30));
  }

  @Test
  void itGoesOnThroughAnUpgrade() throws IOException {
    node.formatLevel = 7;
    StreamSender sender = read(0, 0, 10);
    assertThat(sender.resumeOffset()).isZero();
    assertThat(read(0, 0, 20).confirmedOffset()).isEqualTo(20);
    assertThatThrownBy(() -> read(510, 510, 520)).hasMessageContaining("multiple of 500");

    node.formatLevel = 8;
    sender.add(10, rows(10, 30));
    sender.flush();
    assertThat(sender.resumeOffset()).isEqualTo(30);
    assertThat(node.savedRows()).isEqualTo(offsets(0, 30));
  }

  /// Senders are abandoned in mid-flight, and rows leave the source once they are confirmed. The
  /// newest never does, since a flush would then stop short.
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachRowCountsOnceUnderCrashesRewindsAndCompaction(int seed) throws IOException {
    var random = new SplittableRandom(seed);
    List<Long> all = offsets(0, 3000).stream().filter(_ -> random.nextInt(5) > 0).toList();
    var source = new TreeSet<>(all);
    long stored = 0;
    for (long end = 100; end <= 3100; end += 100) {
      node.formatLevel = end < 400 ? 7 : 8;
      node.purged = end > 2000;
      long from = end > 1000 ? Math.max(500, stored - random.nextInt(3) * 70L) : 0;
      StreamSender sender = sender(from);
      for (long offset : source.subSet(from, end)) {
        sender.add(offset, rows((int) offset, (int) offset + 1));
        if (random.nextInt(150) == 0) {
          sender.flush();
        }
      }
      if (end % 1000 == 0 || end == 3100) {
        assertThat(sender.flush()).isGreaterThan(source.lower(end));
      }
      stored = sender.resumeOffset();
      if (end >= 1000) {
        source.headSet(Math.min(stored, source.lower(end))).removeIf(_ -> random.nextInt(10) == 0);
      }
    }
    assertThat(node.savedRows()).isEqualTo(all);
  }

  @Test
  void aFlushDoesNotWaitForLaterRows() throws Exception {
    node.refusal = 429;
    StreamSender sender = sender(0);
    sender.add(0, rows(0, 10));
    var flush = new FutureTask<>(sender::flush);
    Thread flusher = Thread.ofPlatform().start(flush);
    await().atMost(Duration.ofMinutes(1)).until(() -> flusher.getState() == Thread.State.WAITING);
    sender.add(500, rows(500, 510));

    node.refused = batch -> batch.first() >= 500;

    await().atMost(Duration.ofMinutes(1)).until(flush::isDone);
    assertThat(flush.get()).isEqualTo(500);
    node.refusal = 0;
    assertThat(sender.flush()).isEqualTo(510);
  }

  @Test
  void offsetsThatCouldCountARowTwiceAreRefused() throws IOException {
    assertThatThrownBy(() -> sender(-1)).hasMessageContaining("cannot begin at offset -1");
    StreamSender sender = sender(1000);
    assertThatThrownBy(() -> sender.add(999, rows(0, 1))).hasMessageContaining("offset 1000");
    sender.add(1007, rows(0, 2));
    assertThatThrownBy(() -> sender.add(1008, rows(0, 1))).hasMessageContaining("offset 1009");
    assertThat(sender.flush()).isEqualTo(1009);
  }

  @Test
  void itPushesBackWhileTheClusterIsBusyAndConfirmsNothing() throws Exception {
    node.refusal = 429;
    StreamSender sender = sender(0);
    int rows = 2 * StreamSender.MAX_RANGES_IN_FLIGHT * StreamSender.OFFSETS_PER_RANGE;
    var adding =
        new FutureTask<>(() -> {
          sender.add(0, rows(0, rows));
          return true;
        });
    Thread adder = Thread.ofPlatform().start(adding);
    await().atMost(Duration.ofMinutes(1)).until(() -> adder.getState() == Thread.State.WAITING);
    assertThat(sender.confirmedOffset()).isZero();
    node.refusal = 0;
    adding.get();
    assertThat(sender.flush()).isEqualTo(rows);
    assertThat(savedRows()).isEqualTo(rows);
  }

  @Test
  void aRefusalStopsItAtTheFirstRowThatIsNotSaved() throws IOException {
    StreamSender sender = sender(0);
    sender.add(0, rows(0, 600));
    sender.flush();
    node.refusal = 400;
    sender.add(610, rows(0, 1));
    assertThatThrownBy(sender::flush).hasMessageContaining("offset 610, and can resume at 610");
    assertThatThrownBy(() -> sender.add(700, rows(0, 1))).isInstanceOf(IOException.class);
  }

  /// Python's test has the same id: a stream may change its sender's language or release.
  @Test
  void theBatchesOfARangeKeepTheirIdsAndShareTheDeepestShard() {
    assertThat(StreamBatches.idOf("orders", 500, 0)).isEqualTo("stream:orders:500:0:0");
    assertThat(StreamBatches.idOf("orders", 500, 1)).isEqualTo("stream:orders:500:1:2609");
    assertThat(IntStream.range(0, 20).map(it -> deepestShard(StreamBatches.idOf("a", 0, it))))
        .containsOnly(deepestShard("stream:a:0:0:0"));
  }

  private static int deepestShard(String id) {
    long hash = ByteBuffer.wrap(RequestIntegrity.sha256(id.getBytes(UTF_8))).getLong();
    int shard = ShardTree.ROOT;
    while (new ShardId(0, shard).mayHaveChildren()) {
      shard = ShardTree.childOnPath(shard, hash);
    }
    return shard;
  }

  private StreamSender sender(long from) {
    return new StreamSender(new PartitionClient(node.connection), 0, "orders", from);
  }

  /// A new sender reads the offsets from the first to below the second of each pair, and flushes.
  private StreamSender read(long from, int... pairs) throws IOException {
    StreamSender sender = sender(from);
    synchronized (sender) { // So that they make one batch.
      for (int pair = 0; pair < pairs.length; pair += 2) {
        sender.add(pairs[pair], rows(pairs[pair], pairs[pair + 1]));
      }
    }
    sender.flush();
    return sender;
  }

  /// As a sender of release 0.4 saves it.
  private void saveLink(int links, Drops rows) throws IOException {
    var _ =
        new PartitionClient(node.connection).save(0, StreamBatches.idOf("orders", 0, links), rows);
  }

  private static Drops rows(int from, int to) {
    return Drops.of(
        Points.of(
            Space.GEO,
            IntStream.range(from, to)
                .boxed()
                .flatMapToDouble(it -> DoubleStream.of(it / 1e3, 0))
                .toArray()));
  }

  private static List<Long> offsets(int from, int to) {
    return LongStream.range(from, to).boxed().toList();
  }

  private int savedRows() {
    return node.savedRows().size();
  }
}
