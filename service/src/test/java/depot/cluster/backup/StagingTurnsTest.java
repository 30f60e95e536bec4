package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import depot.plan.ShardId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class StagingTurnsTest {
  private static final int NODES = 6;
  private static final int SHARDS = 36;

  @Test
  void noNodeStagesMoreThanAnEighthOfItsLargeShardsAtOnce() throws IOException {
    var turns = new StagingTurns(images(100 << 20));
    var staging = new AtomicIntegerArray(NODES);
    var most = new AtomicInteger();
    var done = new AtomicInteger();

    InParallel.forEachBelow(
        SHARDS,
        shard ->
            turns.inTurn(
                ShardId.root(shard),
                () -> {
                  nodesOf(shard)
                      .forEach(it -> most.accumulateAndGet(staging.incrementAndGet(it), Math::max));
                  Thread.sleep(5);
                  nodesOf(shard).forEach(staging::decrementAndGet);
                  done.incrementAndGet();
                }));

    assertThat(done).hasValue(SHARDS);
    assertThat(most).hasValueBetween(1, 2);
  }

  @Test
  void smallShardsAllGoAtOnce() throws IOException {
    var turns = new StagingTurns(images(100_000));
    var begun = new CountDownLatch(SHARDS);

    InParallel.forEachBelow(
        SHARDS,
        shard ->
            turns.inTurn(
                ShardId.root(shard),
                () -> {
                  begun.countDown();
                  begun.await();
                }));

    assertThat(begun.getCount()).isZero();
  }

  @Test
  void aTransferThatFailsEndsItsTurn() {
    var turns = new StagingTurns(images(100 << 20));
    for (int shard : IntStream.range(0, SHARDS).toArray()) {
      assertThatIOException()
          .isThrownBy(() ->
              turns.inTurn(
                  ShardId.root(shard),
                  () -> {
                    throw new IOException("no space");
                  }));
    }
  }

  private static List<StagingTurns.Image> images(long bytes) {
    return IntStream.range(0, SHARDS)
        .mapToObj(shard ->
            new StagingTurns.Image(
                ShardId.root(shard), bytes, nodesOf(shard).mapToObj(it -> "n" + it).toList()))
        .toList();
  }

  private static IntStream nodesOf(int shard) {
    return IntStream.range(shard, shard + 3).map(it -> it % NODES);
  }
}
