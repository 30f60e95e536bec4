package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.plan.ShardId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RestoresInStoreTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;
  private static final Points ROW = Points.of(SPACE, 1, 2);
  private static final Points KEPT = Points.of(SPACE, 5, 5);
  private static final Map<List<Double>, Long> ONLY_KEPT = Map.of(List.of(5.0, 5.0), 1L);
  private static final LoadManifest DAY = new LoadManifest("day", 2, 1, "a".repeat(64), false);
  private static final LoadQuery ALL = new LoadQuery("", "", "", "");

  private StoreFixture old;
  private StoreFixture fresh;

  @BeforeEach
  void open() throws IOException {
    old = new StoreFixture(SPACE, StoreFixture.TINY);
    fresh = new StoreFixture(SPACE, StoreFixture.TINY);
  }

  @AfterEach
  void close() throws IOException {
    old.close();
    fresh.close();
  }

  @Test
  void aRestoreIsNotClosedAsALoadNorFinishedAtAnotherVersion() throws IOException {
    LoadManifest restore = restoreOf(List.of());
    String id = restore.id();
    fresh.store.openLoad(restore);
    save(fresh, restore, 0, KEPT);
    assertThatThrownBy(() -> fresh.store.closeLoad(id, EntryRules.STRICT))
        .hasMessageContaining("is a restore");
    long complete = fresh.store.version();

    fresh.store.restores().restore(id, List.of(receipt("another", ROW)), List.of());
    assertThatThrownBy(() -> fresh.store.restores().finishRestore(id, complete))
        .hasMessageContaining("changed");
  }

  @Test
  void aRestoreThatHasEndedTakesNothingMore() throws IOException {
    String id = restore(List.of(), List.of());
    old.store.openLoad(DAY);

    fresh.store.restores().restore(id, List.of(receipt("monday", ROW)), old.store.loads(ALL));

    assertThat(fresh.store.loads(ALL)).hasSize(1);
    fresh.offer("monday", ROW);
    assertThat(fresh.store.statistics().drops()).isEqualTo(2);
  }

  @Test
  void theRetractionOfARestoredBatchWhoseDropsAreMissingIsRefused() throws Exception {
    Points batch = KEPT.concat(ROW);
    restore(List.of(receipt("batch", batch)), List.of());

    assertThatThrownBy(() ->
            fresh.store.removals().retract(whole("batch", batch), Optional.empty(), batch, false))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("lacks 1 of");
    assertThat(current()).isEqualTo(ONLY_KEPT);
  }

  /// No replica could apply the last of these entries.
  @Test
  void aLogThatRetractsAReceiptWhichItsLoadNeverCountedIsApplied() throws Exception {
    String id = restore(List.of(), List.of());
    fresh.store.openLoad(DAY);
    fresh
        .store
        .restores()
        .restore(
            id,
            List.of(new BackupReceipt(part(DAY, 0, ROW).batch(), 1)),
            List.of(),
            EntryRules.ORIGINAL);

    assertThat(
            fresh
                .store
                .removals()
                .retract(
                    part(DAY, 0, ROW), place(DAY, 0), Drops.of(ROW), false, EntryRules.ORIGINAL))
        .isEqualTo(new RemovalResult.Removed(3, 0, false));
    assertThat(current()).isEqualTo(ONLY_KEPT);
  }

  /// No replica could merge its retraction, and the erasure after that was counted one too low.
  @Test
  void aCheckpointThatRetractsMissingDropsGetsTheStateThatItsLogNowGives() throws Exception {
    Points batch = Points.of(SPACE, 1, 2, 1, 2, 7, 7);
    restore(List.of(receipt("batch", batch)), List.of());
    fresh.offer("others", Points.of(SPACE, 1, 2, 8, 8, 8, 8));
    fresh
        .store
        .removals()
        .retract(
            whole("batch", batch), Optional.empty(), Drops.of(batch), false, EntryRules.ORIGINAL);
    var corner = new Polygon(List.of(Points.of(SPACE, 6, 6, 20, 6, 6, 20, 6, 6)));
    fresh.store.removals().erase(StoreFixture.digest("e"), List.of(corner), false);
    long digest = fresh.store.pin().digest();
    Path checkpoint = fresh.checkpoint();
    StoreManifest now = StoreManifest.read(ShardId.root(StoreFixture.PARTITION), checkpoint);
    Path file = checkpoint.resolve("3-4.flushed");
    SortedRun retraction = SortedRun.open(file);
    Files.delete(file);
    try (var writer = new RunWriter(file, () -> false)) {
      Segment.write(Drops.of(batch), writer);
      retraction.receipts().stream().forEach(writer::add);
      writer.finish(retraction.range()).release();
    }
    retraction.release();
    var before =
        new StoreManifest(
            now.shard(),
            now.version(),
            0,
            now.digest(),
            now.runs(),
            now.parts(),
            now.pins(),
            now.loads(),
            List.of(new Removal(4, 0, 3, List.of()), new Removal(5, 2, 1, List.of(corner))),
            Optional.empty(),
            0,
            List.of(),
            now.state(),
            now.walks(),
            now.lastRemoval());
    Files.write(checkpoint.resolve(StoreManifest.FILE_NAME), before.encode());

    fresh.restore(checkpoint);
    fresh.restore(fresh.checkpoint());

    assertThat(fresh.store.pin().digest()).isEqualTo(digest);
    assertThat(
            StoreManifest.read(ShardId.root(StoreFixture.PARTITION), fresh.checkpoint()).removals())
        .isEqualTo(now.removals());
    assertThat(fresh.store.statistics().drops()).isOne();
    assertThat(current()).isEqualTo(ONLY_KEPT);
  }

  @Test
  void aLoadWhoseRetractionBeganWithAnUnsavedBatchStaysRetracted() throws IOException {
    old.store.openLoad(DAY);
    save(old, DAY, 1, KEPT);
    old.store.removals().retract(part(DAY, 0, ROW), place(DAY, 0), ROW, false);

    restore(receiptsOf(old), old.store.loads(ALL));

    assertThatThrownBy(() -> fresh.store.openLoad(DAY)).hasMessageContaining("was retracted");
    assertThat(fresh.store.openLoads()).map(Load::id).containsExactly("day");
    fresh.store.closeLoad("day", EntryRules.STRICT);
    fresh.restore(fresh.checkpoint());
    assertThat(fresh.store.openLoads()).isEmpty();
    assertThatThrownBy(() -> fresh.store.openLoad(DAY)).hasMessageContaining("was retracted");
  }

  /// A batch that is sent again is in its log, though its drops were erased before the backup.
  @Test
  void aRestoredPartitionIsPurged() throws IOException {
    assertThat(fresh.store.purges().beginPurge(EntryRules.STRICT)).isZero();
    restore(List.of(), List.of());
    assertThat(fresh.store.purges().beginPurge(EntryRules.STRICT))
        .isEqualTo(StorePurges.REMOVED_IN_LOG_ONLY);
  }

  /// A backup from before format level 3 has no [ErasureHistory].
  @Test
  void noLoadIsRetractedFromABackupThatLacksItsErasures() throws IOException {
    old.offer("bad geocode", ROW);
    var triangle = new Polygon(List.of(Points.of(SPACE, 0, 0, 4, 0, 0, 4, 0, 0)));
    old.store.removals().erase(StoreFixture.digest("e"), List.of(triangle), false);
    old.store.openLoad(DAY);
    save(old, DAY, 0, KEPT);
    restore(receiptsOf(old), old.store.loads(ALL));

    assertThatThrownBy(
            () -> fresh.store.removals().retract(part(DAY, 0, KEPT), place(DAY, 0), KEPT, false))
        .hasMessageContaining("in which drops had been erased");
    assertThat(fresh.store.statistics().drops()).isEqualTo(KEPT.size());
  }

  /// The checkpoint is what 80a66a99 made of this log. Its merge for the second retraction took the
  /// later batch's drop for the first.
  @Test
  void aCheckpointThatCancelledAMissingDropOpensWithTheDigestOfItsLog() throws Exception {
    var restore = new LoadManifest("r", 1, 1, "b".repeat(64), true);
    fresh.store.openLoad(restore);
    fresh.store.save(whole("r0", KEPT), place(restore, 0), Drops.of(KEPT));
    fresh
        .store
        .restores()
        .restore("r", List.of(receipt("batch", ROW), receipt("other", KEPT)), List.of());
    fresh.store.closeLoad("r", EntryRules.ORIGINAL);
    fresh
        .store
        .removals()
        .retract(whole("batch", ROW), Optional.empty(), Drops.of(ROW), false, EntryRules.ORIGINAL);
    fresh.offer("later", ROW);
    fresh
        .store
        .removals()
        .retract(
            whole("other", KEPT), Optional.empty(), Drops.of(KEPT), false, EntryRules.ORIGINAL);
    Path checkpoint = Files.createDirectory(old.root.resolve("earlier"));
    for (String file : List.of("manifest", "0-5.merged")) {
      try (var bytes = getClass().getResourceAsStream("cancelled-drop/" + file)) {
        Files.copy(bytes, checkpoint.resolve(file));
      }
    }
    old.restore(checkpoint);
    assertThat(old.store.pin().digest()).isEqualTo(fresh.store.pin().digest());
  }

  private String restore(List<BackupReceipt> receipts, List<Load> loads) throws IOException {
    LoadManifest restore = restoreOf(receipts);
    fresh.store.openLoad(restore);
    save(fresh, restore, 0, KEPT);
    fresh.store.restores().restore(restore.id(), receipts, loads);
    finish(restore.id());
    return restore.id();
  }

  private void finish(String id) {
    fresh.store.restores().finishRestore(id, fresh.store.version());
  }

  private static LoadManifest restoreOf(List<BackupReceipt> receipts) {
    String drops = "b".repeat(64);
    String hash = HexFormat.of().formatHex(Digest.sha256().digest(BackupReceipt.encode(receipts)));
    return new LoadManifest(RestoreId.of(drops, hash), 1, 1, drops, true);
  }

  private static List<BackupReceipt> receiptsOf(StoreFixture rig) {
    return rig.store.receipts(rig.store.version(), Optional.empty()).orElseThrow();
  }

  private Map<List<Double>, Long> current() throws Exception {
    fresh.store.applyRemovals(fresh.store.version(), () -> Long.MAX_VALUE);
    return fresh.read(fresh.store.version()).orElseThrow();
  }

  private static BackupReceipt receipt(String id, Points drops) {
    return new BackupReceipt(StoreFixture.key(id, drops), drops.size());
  }

  private static BatchPart whole(String id, Points drops) {
    return new BatchPart(StoreFixture.key(id, drops), 0, 1);
  }

  private static BatchPart part(LoadManifest load, int index, Points row) {
    var key =
        new BatchKey(LoadBatch.batchId(load.id(), index), StoreFixture.key("", row).content());
    return new BatchPart(key, 0, 1);
  }

  private static void save(StoreFixture rig, LoadManifest load, int index, Points row)
      throws IOException {
    rig.store.save(part(load, index, row), place(load, index), Drops.of(row));
  }

  private static Optional<LoadBatch> place(LoadManifest load, int index) {
    return Optional.of(new LoadBatch(load.id(), index, 1, ""));
  }
}
