package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.batch;
import static depot.cluster.partition.FakeShards.done;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import depot.store.RefusedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.YearMonth;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// RC3. Shard 0 has made an expiry that has reached no leaf. Put back, it stands for a replica that
/// is behind.
class ExpiredBatchesTest {
  private static final YearMonth MARCH = YearMonth.of(2020, 3);
  private static final Batch BATCH = batch("refused", 0);

  private FakeShards shards;
  private Path beforeExpiry;
  private int leaf;

  @BeforeEach
  void start(@TempDir Path root) throws Exception {
    shards = new FakeShards(root);
    shards.split(0);
    shards.updateMap();
    leaf = done(shards.leaders.save(0, batch("saved", 1), TIMEOUT)).shard();
    beforeExpiry = shards.checkpoint(0);
    var _ = shards.store(0).removals().expire(Days.monthOf(MARCH), false);
  }

  @AfterEach
  void stop() throws IOException {
    shards.close();
  }

  @Test
  void aCopyOfARefusedBatchIsRefusedByItsLeafAndThatOnesChildren() throws Exception {
    assertRefused();
    shards.group(0).putBack(beforeExpiry);

    assertRefused();
    shards.restartAll();
    assertRefused();
    shards.split(1, 2);
    assertRefused();
    assertThat(shards.drops()).isEqualTo(4);
  }

  @Test
  void theExpiryStillTakesTheLeafsOwnDrops() throws Exception {
    for (int index = 0; index < 20; index++) {
      assertThat(shards.leaders.save(0, batch("b" + index, index), TIMEOUT).text())
          .endsWith(RefusedException.EXPIRED);
    }
    assertThat(shards.store(leaf).version()).isEqualTo(2);

    done(shards.leaders.expire(0, MARCH, false, TIMEOUT));

    assertThat(shards.drops()).isEqualTo(2);
  }

  private void assertRefused() throws InterruptedException {
    assertThat(shards.leaders.save(0, BATCH, TIMEOUT).text()).endsWith(RefusedException.EXPIRED);
  }
}
