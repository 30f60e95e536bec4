package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.done;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.partition.PartitionReply.Kind;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.shard.ShardTree;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchRouterTest {
  private FakeShards shards;

  @BeforeEach
  void start(@TempDir Path root) throws IOException {
    shards = new FakeShards(root);
  }

  @AfterEach
  void stop() throws IOException {
    shards.close();
  }

  @Test
  void anIdKeepsItsAnswerAndIsRetractedWhereItWasSaved() throws Exception {
    PartitionReply first = done(save("first"));
    shards.split(0);
    PartitionReply second = done(save("second"));
    shards.split(1, 2);

    assertThat(save("first"))
        .returns(0, PartitionReply::shard)
        .returns(first.version(), PartitionReply::version);
    assertThat(save("second"))
        .returns(second.shard(), PartitionReply::shard)
        .returns(true, PartitionReply::replayed);
    assertThat(shards.leaders.save(0, FakeShards.batch("second", 9), TIMEOUT).kind())
        .isEqualTo(Kind.CONFLICT);
    assertThat(retract("second"))
        .returns(second.shard(), PartitionReply::shard)
        .returns(4L, PartitionReply::drops);
    assertThat(retract("never saved").version()).isZero();
    assertThat(shards.drops()).isEqualTo(4);
  }

  @Test
  void aBatchThatMeetsASealBetweenItsPartsStartsAgainInTheChild() throws Exception {
    var builder = new Batch.Builder(Space.EUCLIDEAN_2);
    builder.add(Drops.of(Points.of(Space.EUCLIDEAN_2, new Random(1).doubles(300_000).toArray())));
    Batch large = builder.build("large");
    shards.beforeNextIn(0, () -> 0);
    shards.beforeNextIn(
        0,
        () -> {
          shards.split(0);
          return 0;
        });

    PartitionReply saved = done(shards.leaders.save(0, large, TIMEOUT));

    assertThat(large.blocks()).hasSize(3);
    assertThat(shards.store(saved.shard()).statistics().drops())
        .isEqualTo(150_000)
        .isEqualTo(shards.drops());
    assertThat(saved.shard()).isPositive();
    assertThat(shards.checkpoint(0)).isDirectoryNotContaining("glob:**.part");
  }

  @Test
  void aBatchPassesAncestorsThatHaveNoLeaderAndEntersNoLogOfTheirs() throws Exception {
    shards.split(0, 1, 2);
    IntStream.of(0, 1, 2).forEach(shards::stop);
    int entries = shards.group(0).applied.size();

    assertThat(done(save("by an old map")).shard()).isGreaterThan(2);
    showSplits(0, 1, 2);
    assertThat(done(save("by lookups")).shard()).isGreaterThan(2);
    assertThat(shards.group(0).applied).hasSize(entries);
  }

  @Test
  void aLeaderThatHasLostItsSealTakesNoBatchAgainThatAChildHas() throws Exception {
    done(save("first"));
    Path unsealed = shards.checkpoint(0);
    shards.split(0);
    PartitionReply inChild = done(save("second"));
    showSplits(0);

    shards.group(0).putBack(unsealed);

    assertThat(save("second"))
        .returns(inChild.shard(), PartitionReply::shard)
        .returns(true, PartitionReply::replayed);
    assertThat(shards.drops()).isEqualTo(8);
  }

  @Test
  void aChildTakesNoNewBatchOnceItsParentHasLostOne() throws Exception {
    Path empty = shards.checkpoint(0);
    done(save("lost"));
    shards.split(0);
    for (int i = 0; shards.store(1).version() == 0 || shards.store(2).version() == 0; i++) {
      done(save("batch-" + i));
    }
    showSplits(0);
    shards.restartAll();

    shards.group(0).putBack(empty);

    assertThat(save("lost"))
        .returns(Kind.REFUSED, PartitionReply::kind)
        .extracting(PartitionReply::text)
        .asString()
        .contains("has lost changes");
  }

  private void showSplits(int... parents) {
    ShardTree tree = ShardTree.UNSPLIT;
    for (int parent : parents) {
      tree = tree.with(parent, new ShardTree.Split(7 + parent));
    }
    shards.network.trees.put(0, tree);
  }

  private PartitionReply save(String id) throws InterruptedException {
    return shards.leaders.save(0, FakeShards.batch(id, 0), TIMEOUT);
  }

  private PartitionReply retract(String id) throws InterruptedException {
    return done(
        shards.leaders.retract(0, FakeShards.batch(id, 0), Optional.empty(), false, TIMEOUT));
  }
}
