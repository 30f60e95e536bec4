package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StrayFilesTest {
  @Test
  void aFileThatALateWritePutsBackGetsOneJobWhichDeletesIt(@TempDir Path directory)
      throws IOException {
    try (var cluster = new LocalPartitions(directory, 1)) {
      MemoryStore store = cluster.objects;
      var duty = new StrayFiles(store, () -> Claim.readIndex(store));
      cluster
          .partitions
          .getFirst()
          .save(LocalPartitions.part("a"), Points.of(Space.EUCLIDEAN_2, 1, 1));
      cluster.take(1);
      var late = new TreeMap<>(store.objects.subMap("data/", "data0"));
      cluster.take(1);
      late.keySet().removeAll(store.objects.keySet());
      store.put("data/not-of-depot", new byte[1]);
      store.put(Claim.take(store).newKey() + ".0", new byte[1]);
      assertThat(jobWithinTwoLooks(duty)).isEmpty();

      store.objects.putAll(late);
      assertThat(jobWithinTwoLooks(duty)).containsInstanceOf(BackupJob.StoreRemovals.class);
      cluster.storeRemovals();

      assertThat(store.objects.keySet()).doesNotContainAnyElementsOf(late.keySet());
      assertThat(jobWithinTwoLooks(duty)).isEmpty();
      assertThat(cluster.dropsOfBackup(2)).containsExactly(1.0);
    }
  }

  private static Optional<BackupJob> jobWithinTwoLooks(StrayFiles duty) throws IOException {
    Optional<BackupJob> job = Optional.empty();
    for (int round = 0; job.isEmpty() && round < 2 * StrayFiles.ROUNDS_PER_LOOK; round++) {
      job = duty.due();
    }
    return job;
  }
}
