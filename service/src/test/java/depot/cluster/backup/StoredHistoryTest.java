package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.store.PartitionStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredHistoryTest {
  private static final int BATCHES = 40;

  @TempDir private Path directory;

  @Test
  void aDigestInsideARunTakesNoMemoryForTheRunsOtherVersions() throws IOException {
    try (var cluster = new LocalPartitions(directory, 1)) {
      StoredPartition image = imageOf(cluster, IntStream.range(0, BATCHES));
      StoredPartition.Run run = image.runs().getFirst();
      // No array is this long.
      long versions = 3_000_000_000L;
      var stretched =
          new StoredPartition(
              image.cluster(),
              image.node(),
              versions,
              image.drops(),
              0,
              image.manifest(),
              List.of(
                  new StoredPartition.Run(
                      run.name(), versions, run.digest(), false, run.file(), Optional.empty())),
              Optional.empty(),
              Optional.empty(),
              Optional.empty(),
              Optional.empty());
      var history = new StoredHistory(cluster.objects, stretched);

      assertThat(run.to()).isGreaterThan(BATCHES / 2);
      for (long version = 0; version < run.to(); version++) {
        long digest = cluster.partitions.getFirst().digestAt(version).orElseThrow();
        assertThat(history.descendsFrom(version, digest)).isTrue();
        assertThat(history.descendsFrom(version, digest + 1)).isFalse();
      }
    }
  }

  @Test
  void aLostBatchIsFoundWhereverInARunTwoHistoriesPart() throws IOException {
    try (var first = new LocalPartitions(directory, 1)) {
      var past = new StoredHistory(first.objects, imageOf(first, IntStream.range(0, BATCHES)));
      for (int lost : new int[] {0, 1, 7, 20, BATCHES - 1}) {
        try (var second = new LocalPartitions(directory, 1)) {
          IntStream others = IntStream.rangeClosed(0, BATCHES).filter(batch -> batch != lost);
          var present = new StoredHistory(second.objects, imageOf(second, others));

          assertThat(present.hasEveryChangeOf(past, lost)).isTrue();
          assertThat(present.hasEveryChangeOf(past, BATCHES)).isFalse();
        }
      }
    }
  }

  private static StoredPartition imageOf(LocalPartitions cluster, IntStream batches)
      throws IOException {
    PartitionStore store = cluster.partitions.getFirst();
    for (int batch : batches.toArray()) {
      store.save(LocalPartitions.part("batch " + batch), Points.of(Space.EUCLIDEAN_2, batch, 1));
    }
    store.compact(() -> Long.MAX_VALUE, () -> {});
    return cluster.entry(cluster.take(1).id()).read(cluster.objects).partitions().getFirst();
  }
}
