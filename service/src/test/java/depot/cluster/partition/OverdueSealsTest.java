package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.batch;
import static depot.cluster.partition.FakeShards.done;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverdueSealsTest {
  @Test
  void aNewLeaderWhoseMapLacksTheSplitSavesNoBatchAgain(@TempDir Path root) throws Exception {
    try (var shards = new FakeShards(root, 5)) {
      Path unsealed = shards.checkpoint(0);
      shards.split(0);
      done(shards.leaders.save(0, batch("again", 0), TIMEOUT));
      shards.updateMap();
      shards.group(0).putBack(unsealed);
      shards.network.treesInCatalog.putAll(shards.network.trees);
      shards.network.trees.clear();

      PartitionReply again = done(shards.leaders.save(0, batch("again", 0), TIMEOUT));

      assertThat(again.shard()).isPositive();
      assertThat(shards.drops()).isEqualTo(FakeShards.BATCH_ROWS);
    }
  }
}
