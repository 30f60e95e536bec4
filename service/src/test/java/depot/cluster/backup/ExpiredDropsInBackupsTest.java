package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.store.Digest;
import depot.store.EntryRules;
import depot.store.PartitionStore;
import depot.store.Salt;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// An expiry leaves a backup as it is (RW3), but shields no drop from a later removal. A drop's
/// first coordinate is its month.
class ExpiredDropsInBackupsTest {
  private LocalPartitions cluster;

  @BeforeEach
  void takeABackup(@TempDir Path directory) throws IOException {
    cluster = new LocalPartitions(directory, 1);
    save(1);
    save(2);
    cluster.take(8);
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void neitherAJobNorTheNextBackupChangesIt(boolean restart) throws IOException {
    BackupIndex.Entry before = cluster.entry(1);
    expireBefore(1);
    save(3);
    expireBefore(3);
    cluster.add();
    cluster.partitions.get(1).removals().expire(Days.monthOf(dayIn(3)), false);
    restartIf(restart);

    cluster.storeRemovals();
    cluster.take(8);

    assertThat(cluster.entry(1)).isEqualTo(before);
    assertThat(cluster.dropsOfBackup(2)).containsExactly(3.0);
  }

  @Test
  void norAfterAnErasureThatItHasAlready() throws IOException {
    cluster.take(8);
    erase(7);
    cluster.storeRemovals();
    expireBefore(3);

    cluster.take(8);

    assertThat(cluster.dropsOfBackup(1)).containsExactly(1.0, 2.0);
    assertThat(cluster.dropsOfBackup(2)).containsExactly(1.0, 2.0);
  }

  @Test
  void norOnceItHasBeenRestoredWithAnErasureThatItHadGained() throws IOException {
    save(3);
    cluster.take(8);
    erase(7);
    cluster.storeRemovals();
    cluster.restore(1);
    expireBefore(2);

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(1)).containsExactly(1.0, 2.0);
    save(3);
    erase(1);
    cluster.storeRemovals();
    assertThat(cluster.dropsOfBackup(1)).containsExactly(2.0, 3.0);
  }

  @Test
  void aBackupOfAnotherHistoryLacksNoRemovalByAnExpiry() throws IOException {
    save(3);
    cluster.take(8);
    cluster.restore(1);
    expireBefore(2);

    cluster.storeRemovals();

    assertThat(cluster.listed()).allMatch(it -> it.defects().isEmpty());
  }

  @Test
  void anExpiryThatWasUndoneKeepsNoErasureFromALaterBackup() throws IOException {
    expireBefore(2);
    save(3);
    cluster.take(8);
    cluster.restore(1);
    save(3);

    erase(3);
    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(2)).containsExactly(1.0, 2.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartTakesNeitherAnUnfinishedPurgeNorManyPolygonsForALaterRemoval(boolean purge)
      throws Exception {
    partition().purges().recordRemovedPlaces();
    if (purge) {
      save(3);
      partition().purges().endPurge(partition().purges().sealRemovedPlaces());
    } else {
      for (int erasure = 0; erasure < 6; erasure++) {
        partition()
            .removals()
            .erase(
                new Digest(erasure, 2),
                List.of(circleAround(20 + 3 * erasure)),
                false,
                EntryRules.ORDERED);
      }
      cluster.storeRemovals();
    }
    long newest = cluster.take(8).id();
    long before = purge ? 1 : newest;
    BackupIndex.Entry backup = cluster.entry(before);
    partition()
        .withSalt(
            new Salt(7, new Digest(7, 7)),
            () -> partition().removals().expire(Days.monthOf(dayIn(2)), false, EntryRules.ORDERED));
    save(4);

    restartIf(true);
    restartIf(true);
    cluster.take(8);

    assertThat(cluster.entry(before)).isEqualTo(backup);
    assertThat(cluster.dropsOfBackup(before)).contains(1.0);
  }

  private static Polygon circleAround(int x) {
    int vertices = 45_000;
    var ring = new double[2 * vertices + 2];
    for (int at = 0; at <= vertices; at++) {
      ring[2 * at] = x + Math.cos(2 * Math.PI * (at % vertices) / vertices);
      ring[2 * at + 1] = Math.sin(2 * Math.PI * (at % vertices) / vertices);
    }
    return new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, ring)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasureReachesADropThatOnlyTheBackupHas(boolean restart) throws IOException {
    expireBefore(2);
    erase(1);
    restartIf(restart);

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(1)).containsExactly(2.0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesARetraction(boolean restart) throws IOException {
    expireBefore(2);
    partition()
        .removals()
        .retract(LocalPartitions.part("1"), Optional.empty(), drop(1), false, EntryRules.ORDERED);
    restartIf(restart);

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(1)).containsExactly(2.0);
  }

  private PartitionStore partition() {
    return cluster.partitions.getFirst();
  }

  private void save(int month) throws IOException {
    partition().save(LocalPartitions.part(String.valueOf(month)), Optional.empty(), drop(month));
  }

  private void expireBefore(int month) throws IOException {
    partition().removals().expire(Days.monthOf(dayIn(month)), false, EntryRules.ORDERED);
  }

  private void erase(int x) throws IOException {
    partition().purges().recordRemovedPlaces();
    partition()
        .removals()
        .erase(
            new Digest(x, 1),
            List.of(Polygon.rectangle(x - 0.1, 0, x + 0.1, 2)),
            false,
            EntryRules.ORDERED);
  }

  private void restartIf(boolean restart) throws IOException {
    if (restart) {
      Path checkpoint = cluster.newDirectory();
      partition().checkpoint(checkpoint);
      cluster.partitions.set(0, cluster.open(0, checkpoint)).close();
    }
  }

  private static Drops drop(int month) {
    var rows = new Drops.Builder(Space.EUCLIDEAN_2, 1);
    rows.add(new double[] {month, 1}, 0, 1, 1000, dayIn(month));
    return rows.build();
  }

  private static int dayIn(int month) {
    return Days.of(LocalDate.of(2026, month, 15));
  }
}
