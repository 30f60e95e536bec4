package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.LoadManifest;
import depot.plan.Coverage;
import depot.store.BackupReceipt;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.EntryRules;
import depot.store.ErasureScope;
import depot.store.LoadBatch;
import depot.store.PartitionStore;
import depot.store.RefusedException;
import depot.store.VersionDigest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Batches and erasures that are sent again after a loss, a restore, or an abandoned one.
class ResentChangesTest {
  private static final Digest TICKET = new Digest(1, 1);
  private static final List<Polygon> AROUND_1 = List.of(Polygon.rectangle(0.5, 0, 1.5, 2));
  private static final LoadManifest RESTORE =
      new LoadManifest("restore-" + "ab".repeat(16), 2, 1, "ab".repeat(32), true);

  private LocalPartitions cluster;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = new LocalPartitions(directory, 1);
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void anErasureAndABatchInAnotherOrderAreAnotherHistory() throws IOException {
    save("a", 1);
    erase();
    VersionDigest lost = partition().latest();
    cluster.take(4);
    loseEverything();

    erase();
    save("a", 1);

    assertThat(partition().version()).isEqualTo(lost.version());
    assertThat(partition().latest()).isNotEqualTo(lost);
    assertThat(partition().digestAt(0)).contains(0L);
    assertThat(cluster.dropsOfBackup(cluster.take(4).id())).containsExactly(1.0);
  }

  @Test
  void aBatchThatCameAgainAfterItsErasureLeavesItsBackupWithANewOne() throws IOException {
    save("a", 1);
    long backup = cluster.take(4).id();
    loseEverything();
    erase();
    save("a", 1);
    erase();

    assertOnlyANewErasureTakesItFrom(backup);
  }

  @Test
  void alsoIfTheErasureWasLostWithIt() throws IOException {
    save("a", 1);
    erase();
    long backup = cluster.take(4).id();
    loseEverything();
    erase();
    save("a", 1);

    assertOnlyANewErasureTakesItFrom(backup);
  }

  @Test
  void orHasTakenAsManyOtherDropsInstead() throws IOException {
    save("a", 1);
    erase();
    long backup = cluster.take(4).id();
    loseEverything();
    partition()
        .save(
            LocalPartitions.part("new"),
            Optional.empty(),
            Drops.of(Points.of(Space.EUCLIDEAN_2, 1, 1.5)));
    erase();
    save("a", 1);

    assertOnlyANewErasureTakesItFrom(backup);
  }

  @Test
  void laterDropsInItsAreaKeepNoRemovalFromABackup() throws IOException {
    save("far", 3);
    erase();
    save("later", 1);
    long backup = cluster.take(4).id();
    loseEverything();
    erase();
    save("far", 3);
    save("later", 1);
    partition()
        .removals()
        .erase(
            new Digest(2, 2),
            List.of(Polygon.rectangle(2.5, 0, 3.5, 2)),
            false,
            EntryRules.ORDERED);

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(backup)).containsExactly(1.0);
  }

  @Test
  void norDoThoseInTheAreaOfAnErasureThatIsNewSinceTheLoss() throws IOException {
    save("far", 3);
    long backup = cluster.take(4).id();
    loseEverything();
    erase();
    save("far", 3);
    save("later", 1);

    partition()
        .removals()
        .erase(
            new Digest(2, 2),
            List.of(Polygon.rectangle(2.5, 0, 3.5, 2)),
            false,
            EntryRules.ORDERED);

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(backup)).containsExactly(1.0);
  }

  @Test
  void butOneIsThatCameBeforeTheBatchTheFirstTimeToo() throws IOException {
    save("a", 3);
    erase();
    save("b", 1);
    long backup = cluster.take(4).id();
    loseEverything();
    save("c", 4);
    save("a", 3);
    erase();
    save("b", 1);

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(backup)).containsExactly(1.0, 3.0, 4.0);
  }

  @Test
  void aBackupSharesNoRunThatHasTheSameRowsUnderAnotherId() throws IOException {
    save("a", 1);
    cluster.take(4);
    loseEverything();
    save("b", 1);

    cluster.restore(cluster.take(4).id());
    save("b", 1);

    assertThat(partition().statistics().drops()).isOne();
  }

  @Test
  void anAddedPartitionsOwnBackupKnowsTheErasuresThatCameBeforeIt() throws IOException {
    partition()
        .removals()
        .exemptFrom(List.of(ErasureScope.hashOf(ErasureScope.keyOf(TICKET, AROUND_1))));
    save("a", 1);
    cluster.restore(cluster.take(4).id());

    erase();
    assertThat(cluster.drops()).containsExactly(1.0);

    partition().removals().erase(new Digest(2, 2), AROUND_1, false, EntryRules.ORDERED);
    assertThat(cluster.drops()).isEmpty();
  }

  @Test
  void anExemptionIsNoBatchThatAClusterCouldLack() throws IOException {
    partition().removals().exemptFrom(List.of(7L, 8L));
    partition().removals().exemptFrom(List.of(9L));
    save("a", 1);
    long backup = cluster.take(4).id();
    loseEverything();
    save("a", 1);
    erase();

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(backup)).isEmpty();
  }

  @Test
  void aBatchCountsOnceAfterItsRestoredDropsWereDiscarded() throws IOException {
    restoreDrops();

    partition().restores().discardRestore(RESTORE.id());
    save("a", 1);
    partition().restores().discardRestore(RESTORE.id());

    assertThat(partition().statistics().drops()).isOne();
    assertThat(cluster.dropsOfBackup(cluster.take(4).id())).containsExactly(1.0);
    partition().compact(() -> Long.MAX_VALUE, () -> {});
    assertThat(cluster.drops()).containsExactly(1.0);
  }

  @Test
  void aLargeDiscardNeedsNoRoomAndLeavesPinnedVersionsUntilAPurge() throws Exception {
    int rows = 20_000;
    var restore = new LoadManifest(RESTORE.id(), 2L * rows, rows, RESTORE.sha256(), true);
    partition().openLoad(restore, EntryRules.STRICT);
    partition()
        .save(
            LocalPartitions.part("restored"),
            Optional.of(new LoadBatch(restore.id(), 0, rows, "")),
            Drops.of(Points.of(Space.EUCLIDEAN_2, new Random(1).doubles(2L * rows).toArray())));
    Coverage.Entry pinned = partition().pin();
    long bytes = partition().statistics().liveBytes();

    partition().restores().discardRestore(restore.id());
    save("a", 1);

    assertThat(partition().statistics().liveBytes()).isLessThan(bytes / 10);
    partition().applyRemovals(partition().version(), () -> 0);
    assertThat(cluster.drops()).containsExactly(1.0);
    assertThat(partition().digestAt(pinned.version())).contains(pinned.digest());
    assertThat(partition().hasMergedAway(pinned.version())).isFalse();
    assertThat(partition().purges().purge(partition().purges().beginPurge(EntryRules.STRICT)))
        .isTrue();
    assertThat(partition().statistics().retainedBytes()).isZero();
    assertThat(cluster.dropsOfBackup(cluster.take(4).id())).containsExactly(1.0);
  }

  @Test
  void dropsAreNotDiscardedOnceSomeOfTheirBatchIdsAreRestored() throws IOException {
    restoreDrops();
    var receipt = new BackupReceipt(LocalPartitions.part("a").batch(), 1);
    partition().restores().restore(RESTORE.id(), List.of(receipt), List.of(), EntryRules.STRICT);

    assertThatThrownBy(() -> partition().restores().discardRestore(RESTORE.id()))
        .isInstanceOf(RefusedException.class);
    assertThat(cluster.drops()).hasSize(2);
  }

  /// The backup keeps no drop that the cluster lacks, so the count of those that a repeated erasure
  /// leaves holds for both.
  private void assertOnlyANewErasureTakesItFrom(long backup) throws IOException {
    cluster.storeRemovals();
    assertThat(cluster.drops()).containsExactly(1.0).containsAll(cluster.dropsOfBackup(backup));

    partition().removals().erase(new Digest(2, 2), AROUND_1, false, EntryRules.ORDERED);
    cluster.storeRemovals();
    assertThat(cluster.dropsOfBackup(backup)).isEmpty();
  }

  private void restoreDrops() throws IOException {
    partition().openLoad(RESTORE, EntryRules.STRICT);
    for (int row = 0; row < RESTORE.rows(); row++) {
      partition()
          .save(
              LocalPartitions.part("restored " + row),
              Optional.of(new LoadBatch(RESTORE.id(), row, 1, "")),
              dropAt(row));
    }
  }

  private void loseEverything() throws IOException {
    cluster.close();
    cluster.add();
    partition().purges().recordRemovedPlaces();
  }

  private void save(String id, int x) throws IOException {
    var key = new BatchKey(LocalPartitions.part(id).batch().id(), new Digest(x, x));
    partition().save(new BatchPart(key, 0, 1), Optional.empty(), dropAt(x));
  }

  private static Drops dropAt(int x) {
    return Drops.of(Points.of(Space.EUCLIDEAN_2, x, 1));
  }

  private void erase() throws IOException {
    partition().removals().erase(TICKET, AROUND_1, false, EntryRules.ORDERED);
  }

  private PartitionStore partition() {
    return cluster.partitions.getFirst();
  }
}
