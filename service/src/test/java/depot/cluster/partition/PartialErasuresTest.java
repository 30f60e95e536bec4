package depot.cluster.partition;

import static depot.cluster.partition.FakeShards.TIMEOUT;
import static depot.cluster.partition.FakeShards.done;
import static depot.cluster.partition.FakeShards.manifest;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Polygon;
import depot.plan.Coverage;
import depot.store.ErasureScope;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartialErasuresTest {
  /// Shard 1 splits after the first erasure, which its children so never had.
  @Test
  void aCutThatReadALeafFromBeforeAFinishedErasureNamesIt(@TempDir Path root) throws Exception {
    try (var shards = new FakeShards(root)) {
      done(shards.open(manifest("a", 40)));
      shards.saveAll("a", 0, 10);
      shards.split(0);
      shards.saveAll("a", 10, 30);
      done(shards.eraseRow("first", 0, false, TIMEOUT));
      shards.split(1);
      shards.updateMap();
      Coverage stale = shards.pin(List.of(3, 4));
      done(shards.eraseRow("second", 1, false, TIMEOUT));
      Coverage whole = shards.pin(shards.shards());
      Coverage half = shards.pin(List.of(0, 1, 2)).disjointUnion(stale);
      shards.saveAll("a", 30, 40);
      var partial = new PartialErasures(shards.leaders, shards.host.exporter());

      assertThat(partial.in(whole)).isEmpty();
      List<Polygon> any = List.of(Polygon.rectangle(0, 0, 1, 1));
      assertThat(partial.in(half))
          .containsExactly(ErasureScope.keyOf(Batch.hashOf("second"), any).id());
    }
  }

  /// A retraction's receipt stays in its batch's shard, so no child lacks it.
  @Test
  void aRetractionInASealedShardIsNoErasure(@TempDir Path root) throws Exception {
    try (var shards = new FakeShards(root)) {
      done(shards.open(manifest("a", 4)));
      done(shards.open(manifest("b", 20)));
      shards.saveAll("a", 0, 4);
      shards.split(0);
      shards.updateMap();
      done(shards.retract("a", 0, false, TIMEOUT));
      Coverage stale = shards.pin(List.of(1, 2));
      done(shards.eraseRow("only", 1, false, TIMEOUT));
      Coverage half = shards.pin(List.of(0)).disjointUnion(stale);
      shards.saveAll("b", 0, 20);

      List<Polygon> any = List.of(Polygon.rectangle(0, 0, 1, 1));
      assertThat(new PartialErasures(shards.leaders, shards.host.exporter()).in(half))
          .containsExactly(ErasureScope.keyOf(Batch.hashOf("only"), any).id());
    }
  }
}
