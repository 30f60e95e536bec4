package depot.cluster.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KnownBug;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.store.BackupReceipt;
import depot.store.BatchKey;
import depot.store.BatchPart;
import depot.store.Digest;
import depot.store.EntryRules;
import depot.store.LoadBatch;
import depot.store.LoadQuery;
import depot.store.OffsetSpan;
import depot.store.PartitionStore;
import depot.store.RemovalResult;
import depot.store.Salt;
import depot.store.SaveResult;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// What a partition and its backups know of small batches, loads and polygons after a purge.
class ForgettingTest {
  private static final double HOME = 1234.5678;
  private static final int LARGE = 101;

  private LocalPartitions cluster;
  private long salts;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    cluster = new LocalPartitions(directory, 1);
    partition().purges().recordRemovedPlaces();
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aBackupAfterAPurgeHasNeitherTheSecretNorTheHashNorThePolygon() throws Exception {
    save("home", at(HOME));
    byte[] secret = ByteBuffer.allocate(Long.BYTES).putLong(secretOf(salts).high()).array();
    byte[] hash = ByteBuffer.allocate(Long.BYTES).putLong(hashOf(at(HOME)).low()).array();
    byte[] corner = ByteBuffer.allocate(Long.BYTES).putDouble(HOME - 0.25).array();
    erase("e", HOME);
    assertThat(filesOfANewBackup()).contains(text(secret), text(corner));

    purge();

    assertThat(filesOfANewBackup()).doesNotContain(text(secret), text(hash), text(corner));
    assertThat(save("home", at(HOME))).isEqualTo(new SaveResult.Forgotten(1, 1));
    assertThat(save("home", at(HOME + 1))).isEqualTo(new SaveResult.Forgotten(1, 1));
    assertThat(cluster.drops()).isEmpty();
  }

  @Test
  void onlySmallBatchesFromBeforeTheRemovalAreForgotten() throws Exception {
    Drops atOnePlace = at(DoubleStream.generate(() -> 7).limit(500).toArray());
    save("small", at(1));
    save("one place", atOnePlace);
    save("large", large(1000));
    erase("e", 1);
    save("later", at(2));
    assertThat(save("small", at(1))).isEqualTo(new SaveResult.Saved(1, 1));

    purge();
    cluster.restore(cluster.take(1).id());

    assertThat(save("small", at(1))).isInstanceOf(SaveResult.Forgotten.class);
    assertThat(save("one place", atOnePlace)).isInstanceOf(SaveResult.Forgotten.class);
    assertThat(save("large", large(1000))).isEqualTo(new SaveResult.Saved(3, LARGE));
    assertThat(save("later", at(2))).isEqualTo(new SaveResult.Saved(5, 1));
    assertThat(save("later", at(3))).isEqualTo(new SaveResult.Conflict(5, 1));
    assertThat(retract("later", at(2))).isEqualTo(new RemovalResult.Removed(6, 1, false));
  }

  @Test
  void aStreamsOffsetsOutlastAPurgeAndARestore() throws Exception {
    Digest saved = new OffsetSpan(3, 7).receiptId(idOf("range"));
    Digest overlapping = new OffsetSpan(7, 9).receiptId(idOf("range"));
    salted(() -> partition().save(part(saved, at(1, 2)), Optional.empty(), at(1, 2)));
    erase("e", 1);

    purge();
    cluster.restore(cluster.take(1).id());

    assertThat(partition().save(part(saved, at(1, 2)), Optional.empty(), at(1, 2)))
        .isEqualTo(new SaveResult.Forgotten(1, 2));
    assertThat(partition().save(part(overlapping, at(2, 3)), Optional.empty(), at(2, 3)))
        .isEqualTo(new SaveResult.Overlap(saved, 1, 2));
  }

  @Test
  void anEmptyErasureALargeRetractionOrARemovalAfterTheSealForgetsNothing() throws Exception {
    save("small", at(1));
    save("other", at(2));
    save("large", large(1000));
    retract("large", large(1000));
    erase("empty", 9);
    long seal = partition().purges().sealRemovedPlaces();
    erase("late", 2);

    partition().purges().endPurge(seal);

    assertThat(retract("other", at(2))).isEqualTo(new RemovalResult.Removed(7, 0, false));
    assertThat(retract("small", at(1))).isEqualTo(new RemovalResult.Removed(8, 1, false));
  }

  @Test
  void noRetractionTakesTheDropOfACustomerWhoReturnedToAForgottenArea() throws Exception {
    save("before", large(1000));
    erase("e", 1000);
    save("returned", at(1000));
    partition().purges().endPurge(partition().purges().sealRemovedPlaces());
    // The erasure is still pending in this backup.
    cluster.restore(cluster.take(1).id());

    assertThatThrownBy(() -> retract("before", large(1000)))
        .hasMessageContaining("forgotten where");
    assertThat(erase("e", 1000)).isEqualTo(new RemovalResult.Removed(2, 1, true));
    assertThat(erase("e", 1001)).isEqualTo(new RemovalResult.Conflict(2));
    partition().compact(() -> Long.MAX_VALUE, () -> {});
    assertThat(cluster.drops()).hasSize(LARGE).contains(1000.0);
    assertThat(partition().statistics().drops()).isEqualTo(LARGE);
  }

  @Test
  void aForgottenRetractionIsRepeatedButNoOtherIsMadeUnchecked() throws Exception {
    save("a", at(1));
    save("b", at(2));
    save("large", large(1000));
    retract("a", at(1));
    purge();

    assertThat(retract("a", at(9))).isEqualTo(new RemovalResult.Removed(4, 1, true));
    assertThatThrownBy(() -> retract("b", at(1000))).hasMessageContaining("cannot be checked");
    assertThat(retract("large", large(1000))).isEqualTo(new RemovalResult.Removed(5, LARGE, false));
    assertThat(partition().receipts(4, Optional.empty()).orElseThrow())
        .filteredOn(it -> it.batch().isForgotten())
        .hasSize(3);
  }

  @Test
  void aSmallLoadLosesItsHashAndALargeOneFinishesButIsNotHalfRetracted() throws Exception {
    var small = new LoadManifest("small", 1, 1, "ab".repeat(32), false);
    var big = new LoadManifest("big", LARGE + 1, LARGE, "cd".repeat(32), false);
    partition().openLoad(small, EntryRules.STRICT);
    partition().openLoad(big, EntryRules.STRICT);
    save(new LoadBatch("small", 0, 1, ""), at(1));
    var tail = new LoadBatch("big", 1, 1, "");
    var head = new LoadBatch("big", 0, LARGE, "");
    save(tail, at(2));
    save("plain", at(3));
    retract("plain", at(3));

    purge();

    assertThat(load("small").manifest().lacksHashes()).isTrue();
    assertThatThrownBy(() -> partition().openLoad(small, EntryRules.STRICT))
        .hasMessageContaining("has saved 1 of its 1 rows");
    assertThat(save(tail, at(2))).isEqualTo(new SaveResult.Forgotten(2, 1));
    assertThat(save(tail, at(9))).isEqualTo(new SaveResult.Forgotten(2, 1));
    save(head, large(1000));
    assertThat(partition().openLoad(big, EntryRules.STRICT).hasAllRows()).isTrue();
    assertThatThrownBy(() ->
            partition()
                .removals()
                .retract(
                    part(head.batchId(), large(1000)),
                    Optional.of(head),
                    large(1000),
                    false,
                    EntryRules.ORDERED))
        .hasMessageContaining("Nothing was changed");
    assertThat(load("big").isRetracted()).isFalse();
    assertThat(partition().statistics().drops()).isEqualTo(LARGE + 2);
  }

  @Test
  void aRemovalReachesABackupWhoseForgottenBatchesWereSentAgain() throws Exception {
    save("a", at(1));
    save("b", at(2));
    erase("e", 1);
    purge();
    long backup = cluster.take(4).id();
    cluster.close();
    cluster.add();
    save("a", at(1));
    save("b", at(2));
    erase("e", 1);
    erase("f", 2);

    cluster.storeRemovals();

    assertThat(cluster.dropsOfBackup(backup)).isEmpty();
  }

  @Test
  void aBatchThatWasRestoredFromFilesIsForgottenToo() throws Exception {
    var restore = new LoadManifest("restore", LARGE, LARGE, "ab".repeat(32), true);
    partition().openLoad(restore, EntryRules.STRICT);
    save(new LoadBatch(restore.id(), 0, LARGE, ""), large(1000));
    var receipt = new BackupReceipt(part(idOf("home"), at(1000)).batch(), 1);
    partition().restores().restore(restore.id(), List.of(receipt), List.of(), EntryRules.STRICT);
    partition().restores().finishRestore(restore.id(), partition().version());
    erase("e", 1000);

    purge();

    SaveResult guessed = save("home", at(1000));
    KnownBug.expectFailure(
        "K30b", "Saved", () -> assertThat(guessed).isInstanceOf(SaveResult.Forgotten.class));
  }

  private void purge() throws IOException {
    long removal = partition().purges().beginPurge(EntryRules.STRICT);
    partition().purges().endPurge(partition().purges().sealRemovedPlaces());
    partition().compact(() -> Long.MAX_VALUE, () -> {});
    assertThat(partition().purges().purge(removal)).isTrue();
  }

  private String filesOfANewBackup() throws IOException {
    var all = new StringBuilder();
    BackupContents backup = cluster.entry(cluster.take(1).id()).read(cluster.objects);
    for (StoredFile file : backup.files().toList()) {
      all.append(text(file.read(cluster.objects)));
    }
    return all.toString();
  }

  private static String text(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }

  private Load load(String id) {
    return partition().loads(new LoadQuery("", id, "", "")).getFirst();
  }

  private SaveResult save(String id, Drops drops) throws Exception {
    return salted(() -> partition().save(part(idOf(id), drops), Optional.empty(), drops));
  }

  private SaveResult save(LoadBatch batch, Drops drops) throws Exception {
    return salted(() -> partition().save(part(batch.batchId(), drops), Optional.of(batch), drops));
  }

  private RemovalResult retract(String id, Drops drops) throws Exception {
    return salted(() ->
        partition()
            .removals()
            .retract(part(idOf(id), drops), Optional.empty(), drops, false, EntryRules.ORDERED));
  }

  private RemovalResult erase(String id, double x) throws Exception {
    List<Polygon> around = List.of(Polygon.rectangle(x - 0.25, 0, x + 0.25, 2));
    return salted(() -> partition().removals().erase(idOf(id), around, false, EntryRules.ORDERED));
  }

  private <R> R salted(PartitionStore.Change<R> change) throws Exception {
    salts++;
    return partition().withSalt(new Salt(idOf("share " + salts).high(), secretOf(salts)), change);
  }

  private static Digest secretOf(long change) {
    return idOf("secret " + change);
  }

  private static BatchPart part(Digest id, Drops drops) {
    return new BatchPart(new BatchKey(id, hashOf(drops)), 0, 1);
  }

  private static Digest hashOf(Drops drops) {
    return idOf(Arrays.toString(drops.places().coordinates()));
  }

  private static Digest idOf(String text) {
    return LocalPartitions.part(text).batch().id();
  }

  private static Drops large(int first) {
    return at(IntStream.range(first, first + LARGE).asDoubleStream().toArray());
  }

  private static Drops at(double... xs) {
    return Drops.of(
        Points.of(
            Space.EUCLIDEAN_2, DoubleStream.of(xs).flatMap(x -> DoubleStream.of(x, 1)).toArray()));
  }

  private PartitionStore partition() {
    return cluster.partitions.getFirst();
  }
}
