package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.FormatLevels;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.store.Digest;
import depot.store.EntryRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Which files of drops a job reads, in a store that is too large to be read whole.
class BackupReadsTest {
  private static final int PARTITIONS = 24;
  private static final int KEPT = 8;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Set<String> read = ConcurrentHashMap.newKeySet();
  private LocalPartitions cluster;

  @BeforeEach
  void takeOneBackup(@TempDir Path directory) throws IOException {
    cluster = new LocalPartitions(directory, PARTITIONS);
    cluster.formatLevel = FormatLevels.RELEASE_0_4;
    for (int partition = 0; partition < PARTITIONS; partition++) {
      save(partition, 20_000);
    }
    cluster.objects.readMisses =
        key -> {
          read.add(key);
          return false;
        };
    assertThat(cluster.take(KEPT).bytes()).isGreaterThan(StoredFile.BLOCK_BYTES);
    assertThat(read).containsAll(runsOf(1));
    read.clear();
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @Test
  void eachBackupReadsEveryFileThatItShares() throws IOException {
    Set<String> runs = runsOf(1);
    for (int backup = 2; backup <= KEPT; backup++) {
      read.clear();
      cluster.take(KEPT);

      assertThat(read).containsAll(runs);
      assertThat(runsOf(backup)).isEqualTo(runs);
    }
  }

  @Test
  void noNewBackupSharesARottenFileAndEveryOneThatHasItIsNamed() throws IOException {
    cluster.take(KEPT);
    runsOf(1).forEach(key -> cluster.objects.get(key).orElseThrow()[9] ^= 1);

    cluster.take(KEPT);

    assertThat(cluster.dropsOfBackup(3)).isEqualTo(cluster.drops());
    assertThat(cluster.listed())
        .map(it -> it.defects().isPresent())
        .containsExactly(true, true, false);
  }

  @Test
  void aRottenFileThatOnlyAnOlderBackupHasIsFound() throws IOException {
    cluster.takeInFull();
    cluster.objects.get(runsOf(1).iterator().next()).orElseThrow()[9] ^= 1;

    cluster.take(KEPT);

    assertThat(cluster.listed())
        .map(it -> it.defects().isPresent())
        .containsExactly(true, false, false);
  }

  @Test
  void anErasureOfNothingReadsNoOldFile() throws IOException {
    cluster.take(KEPT);
    Set<String> runs = runsOf(1);
    read.clear();
    eraseNothing(0);

    cluster.storeRemovals();

    assertThat(read).doesNotContainAnyElementsOf(runs);
  }

  @Test
  void theSenderReadsNewFilesBackInPlaceOfTheCoordinator() throws IOException {
    Set<String> old = runsOf(1);
    Set<String> readBySender = ConcurrentHashMap.newKeySet();
    cluster.senders =
        (_, _, files) -> {
          files.stream().flatMap(StoredFile::keys).forEach(readBySender::add);
          return files;
        };
    save(0, 100);

    cluster.take(KEPT);

    Set<String> runs = runsOf(2);
    assertThat(read).doesNotContainAnyElementsOf(runs);
    assertThat(runs.removeAll(old)).isTrue();
    assertThat(runs).hasSize(1).isSubsetOf(readBySender);
  }

  @Test
  void noBackupGoesForOneWithARottenFileThatItLacks() throws IOException {
    Set<String> later = rotFilesOfBackup(KEPT);

    cluster.take(KEPT);

    assertThat(cluster.listed()).map(BackupSummary::id).doesNotContain(1L);
    assertThat(runsOf(KEPT + 1)).doesNotContainAnyElementsOf(later);
    assertThat(cluster.dropsOfBackup(KEPT + 1)).isEqualTo(cluster.drops());
  }

  @Test
  void noPartitionIsReplacedByOneWithARottenFileThatItLacks() throws IOException {
    var _ = rotFilesOfBackup(2);
    for (int partition = 0; partition < PARTITIONS; partition++) {
      erase(partition, Polygon.rectangle(0, 0, 0.1, 1));
    }

    cluster.take(KEPT);

    assertThat(cluster.dropsOfBackup(1)).isNotEmpty();
    cluster.storeRemovals();
    assertThat(cluster.dropsOfBackup(1)).isEqualTo(cluster.drops());
  }

  @Test
  void aDamagedBackupCostsLaterJobsOnlyItsDamagedFile() throws IOException {
    Set<String> runs = runsOf(1);
    String rotten = runs.iterator().next();
    cluster.objects.get(rotten).orElseThrow()[9] ^= 1;
    for (int backup = 0; backup < KEPT; backup++) {
      cluster.take(KEPT);
    }
    cluster.take(KEPT + 2);
    assertThat(runsOf(KEPT + 2)).doesNotContain(rotten);
    cluster.storeRemovals();
    read.clear();

    cluster.storeRemovals();

    assertThat(read).filteredOn(runs::contains).isSubsetOf(rotten);
  }

  /// Gives each partition a new file, takes backups up to an id, and then damages those files.
  private Set<String> rotFilesOfBackup(long id) throws IOException {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      save(partition, 100);
    }
    for (long backup = 2; backup <= id; backup++) {
      cluster.take(KEPT);
    }
    Set<String> later = runsOf(id);
    later.removeAll(runsOf(1));
    assertThat(later).hasSize(PARTITIONS);
    later.forEach(key -> cluster.objects.get(key).orElseThrow()[9] ^= 1);
    return later;
  }

  private Set<String> runsOf(long backup) throws IOException {
    return cluster.entry(backup).read(cluster.objects).partitions().stream()
        .flatMap(it -> it.runs().stream())
        .flatMap(run -> run.file().keys())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void save(int partition, int drops) throws IOException {
    cluster
        .partitions
        .get(partition)
        .save(
            LocalPartitions.part("batch " + random.nextLong()),
            Points.of(Space.EUCLIDEAN_2, random.doubles(2L * drops).toArray()));
  }

  private void eraseNothing(int partition) throws IOException {
    erase(partition, Polygon.rectangle(5, 5, 6, 6));
  }

  private void erase(int partition, Polygon area) throws IOException {
    cluster.partitions.get(partition).purges().recordRemovedPlaces();
    cluster
        .partitions
        .get(partition)
        .removals()
        .erase(new Digest(1, 1), List.of(area), false, EntryRules.STRICT);
  }
}
