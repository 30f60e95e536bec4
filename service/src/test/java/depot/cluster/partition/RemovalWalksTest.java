package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.BRIEFLY;
import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.done;
import static depot.cluster.partition.FakeShards.manifest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.partition.PartitionWalks.Overlap;
import depot.store.UnfinishedWalks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.YearMonth;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Shards 0, 1 and 2 have 20 batches of four rows, and shard 0 is sealed.
class RemovalWalksTest {
  private FakeShards shards;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    shards = new FakeShards(root);
    done(shards.open(manifest("a", 40)));
    shards.saveAll("a", 0, 10);
    shards.split(0);
    shards.saveAll("a", 10, 20);
  }

  @AfterEach
  void stop() throws IOException {
    shards.close();
  }

  @Test
  void aRepeatReachesNoShardThatOpenedSince() throws Exception {
    PartitionReply first = done(shards.eraseRow("e", 0, false, TIMEOUT));
    shards.split(1, 2);
    shards.saveAll("a", 20, 40);

    assertThat(shards.eraseRow("e", 0, false, TIMEOUT))
        .returns(20L, PartitionReply::drops)
        .returns(first.version(), PartitionReply::version)
        .returns(true, PartitionReply::replayed);
    assertThat(shards.eraseRow("e", 0, true, TIMEOUT))
        .returns(0L, PartitionReply::drops)
        .returns(20L, PartitionReply::removedBefore);
    assertThat(shards.drops()).isEqualTo(140);
  }

  @Test
  void anErasureFollowsASealThatOvertakesIt() throws Exception {
    shards.beforeNextIn(
        1,
        () -> {
          shards.split(1);
          for (int index : FakeShards.batchesThrough(1, "a", 40)) {
            done(shards.save("a", index));
          }
          return null;
        });

    done(shards.eraseRow("e", 0, false, TIMEOUT));

    assertThat(shards.eraseRow("other", 0, true, TIMEOUT).drops()).isZero();
  }

  @Test
  void aShardThatHasLostItsSealHidesNoChildFromAnErasure() throws Exception {
    Path unsealed = shards.checkpoint(1);
    shards.split(1);
    shards.saveAll("a", 20, 40);
    shards.updateMap();
    shards.group(1).putBack(unsealed);

    assertThat(shards.eraseRow("e", 0, true, TIMEOUT).drops()).isEqualTo(40);
    assertThat(shards.eraseRow("e", 0, false, TIMEOUT).drops()).isEqualTo(40);
  }

  @Test
  void theNextErasureEndsAnUnfinishedOneFirst() throws Exception {
    shards.stop(2);
    assertThat(shards.eraseRow("e", 0, false, BRIEFLY).kind()).isEqualTo(Kind.UNKNOWN);
    long version = shards.store(0).version();
    assertThat(shards.eraseRow("f", 1, false, BRIEFLY).kind()).isEqualTo(Kind.UNKNOWN);
    assertThat(shards.store(0).version()).isEqualTo(version);
    shards.start(2);
    shards.restartAll();
    assertThat(shards.leaders.walks().isErasing(0, TIMEOUT)).isTrue();

    assertThat(shards.eraseRow("f", 1, false, TIMEOUT).drops()).isEqualTo(20);

    assertThat(shards.drops()).isEqualTo(40);
    assertThat(shards.leaders.walks().isErasing(0, TIMEOUT)).isFalse();
  }

  @Test
  void aBackupsCutCountsOnlyIfNoErasureBeganOrStayedUnfinishedDuringIt() throws Exception {
    PartitionWalks walks = shards.leaders.walks();
    assertThat(
            walks.betweenRemovals(0, TIMEOUT, () -> done(shards.eraseRow("e", 0, false, TIMEOUT))))
        .isEqualTo(Overlap.POSSIBLE);

    shards.stop(2);
    assertThat(shards.eraseRow("f", 1, false, BRIEFLY).kind()).isEqualTo(Kind.UNKNOWN);
    assertThat(walks.betweenRemovals(0, BRIEFLY, () -> {})).isEqualTo(Overlap.UNKNOWN);

    shards.start(2);
    assertThat(walks.betweenRemovals(0, TIMEOUT, () -> assertThat(shards.drops()).isEqualTo(40)))
        .isEqualTo(Overlap.NONE);
  }

  @Test
  void theLeaderOfShard0EndsWhatADeadNodeHasLeft() throws Exception {
    shards.stop(2);
    assertThat(shards.eraseRow("e", 3, false, BRIEFLY).kind()).isEqualTo(Kind.UNKNOWN);
    assertThat(shards.leaders.expire(0, YearMonth.of(2020, 2), false, BRIEFLY).kind())
        .isEqualTo(Kind.UNKNOWN);
    shards.start(2);
    shards.restartAll();
    WalkKeeper keeper = shards.keeper(TIMEOUT);

    await()
        .atMost(TIMEOUT)
        .until(() -> {
          keeper.run();
          return shards.store(0).removals().unfinishedWalks().equals(UnfinishedWalks.NONE);
        });

    assertThat(shards.drops()).isEqualTo(40);
  }

  @Test
  void aRecoveryTakesAnExpiryToAShardThatLacksIt() throws Exception {
    Path earlier = shards.checkpoint(1);
    done(shards.leaders.expire(0, YearMonth.of(2020, 3), false, TIMEOUT));
    shards.group(1).putBack(earlier);

    done(shards.leaders.walks().recover(0, TIMEOUT));

    assertThat(shards.drops()).isEqualTo(40);
  }
}
