package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.StoredFingerprints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadsInStoreTest {
  private static final Points ROW = Points.of(Space.GEO, 1, 2);
  private static final LoadManifest DAY = new LoadManifest("day", 3, 1, "a".repeat(64), false);
  private static final LoadManifest RESTORE = new LoadManifest("r", 1, 1, "b".repeat(64), true);
  private static final LoadQuery ALL = new LoadQuery("", "", "", "");

  @Test
  void aLoadIsOpenUntilItsLastBatchAndOutlivesACheckpoint() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      assertThatThrownBy(() -> save(rig, DAY, 0)).hasMessageContaining("no load 'day'");
      rig.store.openLoad(DAY);
      assertThat(rig.store.version()).isZero();
      save(rig, DAY, 2);
      save(rig, DAY, 2);
      List<Load> before = rig.store.openLoads();
      rig.restore(rig.checkpoint());
      assertThat(rig.store.openLoads()).isEqualTo(before).map(Load::savedRows).containsExactly(1L);

      assertThatThrownBy(() -> save(rig, DAY, 3)).hasMessageContaining("must have 0 rows");
      assertThatThrownBy(
              () -> rig.store.openLoad(new LoadManifest("day", 3, 1, "c".repeat(64), false)))
          .hasMessageContaining("other rows");
      save(rig, DAY, 0);
      save(rig, DAY, 1);
      assertThat(rig.store.openLoads()).isEmpty();
      assertThat(rig.store.openLoad(DAY).state()).isEqualTo(Load.State.COMPLETE);
      assertThat(rig.store.statistics().drops()).isEqualTo(3);
    }
  }

  @Test
  void onlyAFirstLoadMayBeUnnamedAndItCanAlwaysBeResumed() throws IOException {
    LoadManifest unnamed = DAY.withId(LoadManifest.UNNAMED).withOnlyIfFirst(true);
    try (var first = new StoreFixture(Space.GEO, StoreFixture.TINY);
        var later = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      later.store.openLoad(DAY);
      assertThatThrownBy(() -> later.store.openLoad(unnamed)).hasMessageContaining("'day' already");
      later.store.closeLoad("day", EntryRules.STRICT);
      assertThat(later.store.openLoad(unnamed).isOpen()).as("after an empty load").isTrue();
      later.store.closeLoad(unnamed.id(), EntryRules.STRICT);
      later.store.openLoad(DAY);
      assertThatThrownBy(() -> later.store.openLoad(unnamed)).hasMessageContaining("'day' already");

      first.store.openLoad(unnamed);
      save(first, unnamed, 0);
      first.store.closeLoad(unnamed.id(), EntryRules.STRICT);
      first.store.openLoad(DAY);
      assertThat(first.store.openLoad(unnamed).isOpen()).isTrue();
    }
  }

  @Test
  void theOpeningsOfAnOldLogAreStillComparedByTheirFingerprints() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      rig.store.openLoad(fingerprinted("1", "e"));
      rig.restore(rig.checkpoint());

      assertThatThrownBy(() -> rig.store.openLoad(fingerprinted("2", "e")))
          .hasMessageContaining("count twice");
      assertThat(rig.store.openLoad(fingerprinted("3", "d")).isOpen()).isTrue();
      assertThat(rig.store.openLoad(DAY.withId("e".repeat(32))).isOpen()).isTrue();
    }
  }

  /// Release 0.3.0 took this opening, and acknowledged the batches after it.
  @Test
  void anOldLogMayReopenALoadThatItClosedEarly() throws IOException {
    LoadManifest load = fingerprinted("1", "e");
    try (var rig = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      rig.store.openLoad(load);
      save(rig, load, 0);
      rig.store.closeLoad(load.id(), EntryRules.STRICT);

      assertThat(rig.store.openLoad(load).isOpen()).isTrue();
      save(rig, load, 1);
      assertThat(rig.store.statistics().drops()).isEqualTo(2);
    }
  }

  private static LoadManifest fingerprinted(String digit, String fingerprintDigit) {
    return new LoadManifest(
        digit.repeat(32),
        3,
        1,
        digit.repeat(64),
        false,
        Optional.empty(),
        false,
        false,
        new StoredFingerprints(List.of(), List.of(fingerprintDigit.repeat(32))));
  }

  @Test
  void aRestoreNeedsAnEmptyPartitionAndHoldsOtherBatchesBackUntilItsIdsAreIn() throws IOException {
    try (var old = new StoreFixture(Space.GEO, StoreFixture.TINY);
        var fresh = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      old.offer("batch", ROW);
      assertThatThrownBy(() -> old.store.openLoad(RESTORE)).hasMessageContaining("has other drops");
      List<BackupReceipt> receipts = old.store.receipts(1, Optional.empty()).orElseThrow();

      fresh.store.openLoad(RESTORE);
      assertThatThrownBy(() -> fresh.store.restores().restore("r", receipts, List.of()))
          .hasMessageContaining("all of its drops");
      save(fresh, RESTORE, 0);
      fresh.restore(fresh.checkpoint());
      assertThatThrownBy(() -> fresh.offer("batch", ROW))
          .isInstanceOfSatisfying(
              RefusedException.class, refusal -> assertThat(refusal.isTemporary()).isTrue());
      fresh.store.restores().restore("r", receipts, List.of());
      fresh.store.restores().restore("r", receipts, List.of());
      fresh.store.restores().finishRestore("r", fresh.store.version());

      assertThat(fresh.offer("batch", ROW)).isEqualTo(new SaveResult.Saved(2, 1));
      assertThat(fresh.offer("later", ROW)).isEqualTo(new SaveResult.Saved(3, 1));
    }
  }

  /// The backup may hold the same load, cut into other batches. Its rows would then count twice.
  @Test
  void aRestoreIsRefusedWhereALoadWasOpenedThoughItSavedNothing() throws IOException {
    try (var fresh = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      fresh.store.openLoad(DAY);
      assertThatThrownBy(() -> fresh.store.openLoad(RESTORE)).hasMessageContaining("new cluster");
    }
  }

  @Test
  void aLoadThatWasCompletedAfterTheBackupsVersionIsRestoredOpen() throws IOException {
    try (var old = new StoreFixture(Space.GEO, StoreFixture.TINY);
        var fresh = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      old.store.openLoad(DAY);
      for (int index = 0; index < 3; index++) {
        save(old, DAY, index);
      }
      fresh.store.openLoad(RESTORE);
      save(fresh, RESTORE, 0);
      fresh
          .store
          .restores()
          .restore(
              "r", old.store.receipts(1, Optional.empty()).orElseThrow(), old.store.loads(ALL));
      fresh.store.restores().finishRestore("r", fresh.store.version());

      assertThat(fresh.store.openLoads()).singleElement().returns(1L, Load::savedRows);
    }
  }

  @Test
  void pagesOfReceiptsHoldEveryBatchOnceAcrossRunsAndMerges() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, StoreFixture.TINY)) {
      rig.store.openLoad(RESTORE);
      save(rig, RESTORE, 0);
      var expected = new ArrayList<>(rig.store.receipts(1, Optional.empty()).orElseThrow());
      for (int page = 0; page < 4; page++) {
        List<BackupReceipt> some =
            IntStream.range(page * 9_000, (page + 1) * 9_000)
                .mapToObj(id -> new BackupReceipt(StoreFixture.key("" + id, ROW), 1))
                .toList();
        rig.store.restores().restore("r", some, List.of());
        expected.addAll(some);
        if (page == 2) {
          rig.compactFully();
        }
      }
      rig.store.restores().finishRestore("r", rig.store.version());
      rig.offer("in the tail", ROW);
      expected.add(new BackupReceipt(StoreFixture.key("in the tail", ROW), 1));
      long version = rig.store.version();
      rig.offer("after the version", ROW);

      var found = new ArrayList<BackupReceipt>();
      List<BackupReceipt> page = rig.store.receipts(version, Optional.empty()).orElseThrow();
      while (!page.isEmpty()) {
        assertThat(page).hasSizeLessThanOrEqualTo(BackupReceipt.MAX_PER_PAGE);
        found.addAll(page);
        page = rig.store.receipts(version, Optional.of(page.getLast().batch().id())).orElseThrow();
      }
      expected.sort(Comparator.comparing(receipt -> receipt.batch().id()));
      assertThat(found).isEqualTo(expected);
      assertThat(rig.store.receipts(version + 2, Optional.empty())).isEmpty();
    }
  }

  private static void save(StoreFixture rig, LoadManifest load, int index) throws IOException {
    var batch = new LoadBatch(load.id(), index, 1, "sender");
    var key = new BatchKey(batch.batchId(), StoreFixture.key("", ROW).content());
    rig.store.save(new BatchPart(key, 0, 1), Optional.of(batch), Drops.of(ROW));
  }
}
