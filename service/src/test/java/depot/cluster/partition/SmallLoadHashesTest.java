package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.done;
import static depot.cluster.partition.FakeShards.manifest;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// RM3. A purge leaves no hash of a load that would confirm an erased address.
class SmallLoadHashesTest {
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
  void onlyTheShardOfTheShortLastBatchHasLostADrop() throws Exception {
    shards.split(0);
    String id =
        IntStream.range(0, 100)
            .mapToObj(number -> "day-" + number)
            .filter(it -> FakeShards.batchesThrough(1, it, 2).size() == 1)
            .findFirst()
            .orElseThrow();
    done(shards.open(new LoadManifest(id, 5, 4, "ab".repeat(32), false)));
    shards.saveAll(id, 0, 1);
    var last = new Batch.Builder(Space.EUCLIDEAN_2);
    last.add(Drops.of(Points.of(Space.EUCLIDEAN_2, 1, 7)));
    done(shards.leaders.save(0, last.build(id), new LoadBatch(id, 1, 1, "sender"), TIMEOUT));
    done(shards.eraseRow("e", 7, false, TIMEOUT));

    forgetHashes();

    assertNoShardHasAHash();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoadThatWasClosedWithNoRowsForgetsItsHashAndCanStillBeSent(boolean split) throws Exception {
    if (split) {
      shards.split(0);
    }
    done(shards.open(manifest("a", 8)));
    done(shards.close("a", TIMEOUT));

    forgetHashes();

    assertNoShardHasAHash();
    done(shards.open(manifest("a", 8)));
    shards.saveAll("a", 0, 8);
    assertThat(shards.load("a").hasAllRows()).isTrue();
  }

  private void forgetHashes() throws InterruptedException {
    var purged = new TreeMap<ShardId, Long>();
    shards.shards().forEach(it -> purged.put(new ShardId(0, it), shards.store(it).version()));
    done(shards.leaders.walks().forgetHashes(0, purged, TIMEOUT));
  }

  private void assertNoShardHasAHash() {
    assertThat(shards.shards())
        .flatMap(shard -> shards.store(shard).loads(new LoadQuery("", "", "", "")))
        .isNotEmpty()
        .allMatch(load -> load.manifest().lacksHashes());
  }
}
