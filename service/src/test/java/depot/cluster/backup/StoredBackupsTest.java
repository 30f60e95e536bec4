package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.store.Digest;
import depot.store.EntryRules;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.PartitionStore;
import depot.store.RemovalResult;
import depot.store.RunChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredBackupsTest {
  private static final Optional<BackupDefects> SOUND = Optional.empty();
  private static final Optional<BackupDefects> DAMAGED =
      Optional.of(new BackupDefects(true, List.of()));

  private static final LoadManifest LOAD = new LoadManifest("load", 1, 1, "0".repeat(64), false);
  private static final Optional<LoadBatch> IN_LOAD = Optional.of(new LoadBatch("load", 0, 1, "me"));
  private static final Drops ROW = Drops.of(Points.of(Space.EUCLIDEAN_2, 9, 1));

  private LocalPartitions cluster;
  private MemoryStore store;

  /// Backup 1 has the drops 1 and 2. Backup 2 also has 3, in partition 0.
  @BeforeEach
  void takeTwoBackups(@TempDir Path directory) throws IOException {
    cluster = new LocalPartitions(directory, 2);
    store = cluster.objects;
    save(0, 1);
    save(1, 2);
    cluster.take(8);
    save(0, 3);
    cluster.take(8);
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @Test
  void noWrongAnswersCostABackupOrAnId() throws IOException {
    var before = new TreeMap<>(store.objects);
    List<Predicate<String>> faults =
        List.of(_ -> true, key -> key.endsWith(".index"), key -> key.startsWith("data/"));
    for (Predicate<String> missed : faults) {
      for (int length : List.of(1, 3, 1_000)) {
        var calls = new AtomicInteger(1);
        for (int first = 1; first <= calls.get(); first++) {
          int from = first;
          calls.set(0);
          store.beforeCall = calls::incrementAndGet;
          store.readMisses =
              key -> calls.get() >= from && calls.get() < from + length && missed.test(key);
          store.listingMisses = store.readMisses;
          try {
            assertThat(cluster.take(8).id()).isEqualTo(3);
          } catch (IOException | BackupRefusedException _) {
            // Stopping is safe.
          }
          store.beforeCall = () -> {};
          store.readMisses = _ -> false;
          store.listingMisses = _ -> false;
          assertThat(cluster.dropsOfBackup(1)).containsExactly(1.0, 2.0);
          assertThat(cluster.dropsOfBackup(2)).containsExactly(1.0, 2.0, 3.0);
          store.objects.clear();
          store.objects.putAll(before);
        }
      }
    }
  }

  @Test
  void aBackupWhoseContentsAreAbsentKeepsItsFilesAndGetsItsRemovalsOnceTheyAreBack()
      throws IOException {
    store.readMisses = (cluster.entry(1).contents().key() + ".0")::equals;
    cluster.take(8);
    assertThat(defects()).containsExactly(DAMAGED, SOUND, SOUND);
    assertThatThrownBy(() -> erase(1)).hasMessageContaining("backup 1 is damaged");
    assertThat(cluster.dropsOfBackup(2)).containsExactly(2.0, 3.0);

    store.readMisses = _ -> false;
    assertThat(cluster.dropsOfBackup(1)).containsExactly(1.0, 2.0);
    cluster.take(8);
    assertThat(defects()).containsOnly(SOUND);
    assertThat(cluster.dropsOfBackup(1)).containsExactly(2.0, 3.0);
  }

  @Test
  void aTakeOverKeepsALaterBackupThatLacksAFile() throws IOException {
    String block = lastBlockOf(2);
    byte[] absent = store.objects.remove(block);
    cluster.restore(1);
    assertThat(cluster.take(8).id()).isEqualTo(3);
    assertThat(defects()).containsExactly(DAMAGED, SOUND, SOUND);

    store.objects.put(block, absent);
    assertThat(cluster.dropsOfBackup(2)).containsExactly(1.0, 2.0, 3.0);
  }

  @Test
  void theIndexKeepsThePlanIdOfTheLastTakeOver() throws IOException {
    cluster.restore(2);
    cluster.take(1);

    assertThat(Claim.readIndex(store).restoredPlanId()).contains(2000L);
  }

  @Test
  void aRottenFileIsNotShared() throws IOException {
    store.get(lastBlockOf(1)).orElseThrow()[9] ^= 1;
    cluster.take(8);
    assertThat(cluster.dropsOfBackup(3)).containsExactly(1.0, 2.0, 3.0);
    assertThat(defects()).containsExactly(DAMAGED, DAMAGED, SOUND);
  }

  @Test
  void noBackupGoesForOneThatCannotBeReadBack() throws IOException {
    Set<String> old = Set.copyOf(store.objects.keySet());
    store.readMisses = key -> !old.contains(key);
    assertThatThrownBy(() -> cluster.take(1)).hasMessageContaining("as it was written");
    assertThat(cluster.listed()).map(BackupSummary::id).containsExactly(1L, 2L);
  }

  @Test
  void aLaterBackupKeepsItsOnlyCopyOfABatchUntilThatIsSentAgain() throws IOException {
    cluster.restore(1);
    assertThatThrownBy(() -> erase(1)).hasMessageContaining("backup 2 has batches in partition 0");
    assertThat(cluster.dropsOfBackup(1)).containsExactly(2.0);
    assertThat(cluster.dropsOfBackup(2)).containsExactly(1.0, 2.0, 3.0);
    assertThat(defects()).containsExactly(Optional.of(new BackupDefects(false, List.of(0))), SOUND);

    save(0, 3);
    erase(1);
    assertThat(cluster.dropsOfBackup(2)).containsExactly(2.0, 3.0);
    assertThat(defects()).containsOnly(SOUND);
  }

  @Test
  void aPurgeKeepsTheOnlyCopyOfABatchUntilThatIsSentAgain() throws IOException {
    cluster.restore(1);
    assertThatThrownBy(cluster::purge).hasMessageContaining("backup 2 has batches in partition 0");
    assertThat(cluster.dropsOfBackup(2)).containsExactly(1.0, 2.0, 3.0);

    save(0, 4);
    assertThatThrownBy(cluster::purge).hasMessageContaining("--accept-risk");
    save(0, 3);
    cluster.purge();
    assertThat(cluster.listed()).map(BackupSummary::drops).containsExactly(4L);
  }

  @Test
  void aPurgeKeepsABackupWithAPartitionThatTheClusterLacks() throws IOException {
    cluster.add();
    cluster.add();
    save(3, 4);
    cluster.take(8);
    cluster.restore(2);

    assertThatThrownBy(cluster::purge).hasMessageContaining("backup 3 has batches in partition 3");
  }

  @Test
  void aPurgeKeepsABackupThatItCannotExamine() throws IOException {
    store.readMisses = (cluster.entry(1).contents().key() + ".0")::equals;
    assertThatThrownBy(cluster::purge).hasMessageContaining("backup 1 is damaged");

    store.readMisses = _ -> false;
    store.get(lastBlockOf(1)).orElseThrow()[9] ^= 1;
    cluster.purge();
    assertThat(cluster.dropsOfBackup(3)).containsExactly(1.0, 2.0, 3.0);
  }

  @Test
  void anErasureIsNotConfirmedWhileOnlyABackupHasAPartition() throws IOException {
    cluster.add();
    save(2, 4);
    cluster.take(8);
    cluster.restore(2);
    assertThatThrownBy(() -> erase(4)).hasMessageContaining("backup 3 has batches in partition 2");
  }

  @Test
  void everyBackupLearnsThatALoadWithNoSavedRowWasRetracted() throws IOException {
    cluster.partitions.get(1).openLoad(LOAD, EntryRules.STRICT);
    retractLoad();

    cluster.restore(1);
    assertThat(cluster.partitions.get(1).loads(new LoadQuery("", "load", "", "")))
        .singleElement()
        .matches(Load::isRetracted);
  }

  @Test
  void aRetractionThatFindsNoRowIsNotConfirmedWhileALaterBackupHasThem() throws IOException {
    cluster.partitions.get(1).openLoad(LOAD, EntryRules.STRICT);
    cluster.take(8);
    cluster.partitions.get(1).save(LocalPartitions.part("row"), IN_LOAD, ROW);
    cluster.take(8);
    cluster.restore(3);

    assertThatThrownBy(this::retractLoad)
        .hasMessageContaining("backup 4 has batches in partition 1");
  }

  @Test
  void anOlderBackupKeepsItsDropsWhereARemovalTookNoneAndStillKnowsThatRemoval()
      throws IOException {
    int month = Days.monthOf(Days.of(LocalDate.of(2026, 1, 1)));
    erase(2);
    save(0, 4);
    cluster.partitions.getFirst().removals().expire(month, false);
    erase(7);
    assertThat(cluster.dropsOfBackup(1)).containsExactly(1.0);

    cluster.restore(1);
    PartitionStore restored = cluster.partitions.getFirst();
    assertThat(restored.removals().expire(month, false))
        .isEqualTo(new RemovalResult.Removed(3, 0, true));
    assertThat(restored.purges().removedPlaces(3).orElseThrow().erased()).hasSize(2);
    save(0, 2);
    erase(2);
    assertThat(cluster.drops()).containsExactly(1.0, 2.0);
    assertThat(defects()).containsOnly(SOUND);
  }

  @Test
  void anEmptyRemovalThatCannotBeFoundStillReachesEveryBackup() throws IOException {
    // The second hides the first, by erasing its polygon again.
    eraseIn(0, 7, List.of(around(7)));
    eraseIn(0, 8, List.of(around(7), around(8)));
    cluster.storeRemovals();

    cluster.restore(1);
    save(0, 7);
    eraseIn(0, 7, List.of(around(7)));
    assertThat(cluster.drops()).contains(7.0);
  }

  @Test
  void aLateJobForRemovalsChangesNoBackup() throws IOException {
    erase(2);
    BackupIndex before = Claim.readIndex(store);
    save(0, 4);
    save(1, 5);

    cluster.storeRemovals();

    assertThat(Claim.readIndex(store)).isEqualTo(before);
  }

  @Test
  void aPartOfAFileIsReadAcrossItsBlocks() throws IOException {
    var content = new byte[StoredFile.BLOCK_BYTES + 9];
    new SplittableRandom(1).nextBytes(content);
    RunChanges.Bytes parts = StoredFile.write(store, Claim.take(store), content).parts(store);
    assertThat(parts.read(content.length - 20, 20))
        .isEqualTo(Arrays.copyOfRange(content, content.length - 20, content.length));
    assertThat(parts.read(0, 5)).isEqualTo(Arrays.copyOf(content, 5));
  }

  private List<Optional<BackupDefects>> defects() throws IOException {
    return cluster.listed().stream().map(BackupSummary::defects).toList();
  }

  private String lastBlockOf(long backup) throws IOException {
    return cluster.entry(backup).read(store).partitions().getFirst().runs().getLast().file().key()
        + ".0";
  }

  private void save(int partition, int x) throws IOException {
    cluster
        .partitions
        .get(partition)
        .save(LocalPartitions.part("batch " + x), Points.of(Space.EUCLIDEAN_2, x, 1));
  }

  private void erase(int x) throws IOException {
    for (int partition = 0; partition < cluster.partitions.size(); partition++) {
      eraseIn(partition, x, List.of(around(x)));
    }
    cluster.storeRemovals();
  }

  private void eraseIn(int partition, int id, List<Polygon> area) throws IOException {
    cluster.partitions.get(partition).purges().recordRemovedPlaces();
    cluster
        .partitions
        .get(partition)
        .removals()
        .erase(new Digest(id, 1), area, false, EntryRules.STRICT);
  }

  private static Polygon around(int x) {
    return Polygon.rectangle(x - 0.1, 0, x + 0.1, 2);
  }

  private void retractLoad() throws IOException {
    cluster
        .partitions
        .get(1)
        .removals()
        .retract(LocalPartitions.part("row"), IN_LOAD, ROW, false, EntryRules.STRICT);
    cluster.storeRemovals();
  }
}
