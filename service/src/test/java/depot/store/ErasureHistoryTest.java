package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.LoadManifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/// Retractions after a restore, against a model that knows which batch each drop came from.
class ErasureHistoryTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;
  private static final Points BATCH = Points.of(SPACE, 1, 1, 5, 5);

  private final List<Points> sent = new ArrayList<>();
  private final List<List<List<Double>>> left = new ArrayList<>();
  private StoreFixture rig;
  private int erasures;

  @BeforeEach
  void open() throws IOException {
    rig = new StoreFixture(SPACE, StoreFixture.TINY);
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @Test
  void aRetractionTakesExactlyWhatIsLeftOfItsBatchAfterAnyNumberOfRestores() throws Exception {
    var random = new SplittableRandom(1);
    for (int step = 0; step < 1500; step++) {
      switch (step % 60 == 59 ? -1 : random.nextInt(sent.isEmpty() ? 1 : 12)) {
        case -1 -> restore(UnaryOperator.identity());
        case 0, 1, 2, 3 ->
            save(new Points(SPACE, random.ints(12, 0, 6).asDoubleStream().toArray()));
        case 4, 5 -> erase(random.nextInt(6), random.nextInt(6), 4);
        case 6 -> rig.compactFully();
        case 7 -> rig.restore(rig.checkpoint());
        default -> retract(sent.size() - 1 - random.nextInt(Math.min(60, sent.size())));
      }
    }
    assertThat(current()).isEqualTo(expected());
  }

  @Test
  void afterPurgesJustTheBatchesFromBeforeAForgottenErasureAreRefused() throws Exception {
    var random = new SplittableRandom(1);
    int beforeErasure = 0;
    int forgotten = 0;
    int retracted = 0;
    for (int step = 0; step < 1500; step++) {
      switch (step % 60 == 59 ? -1 : random.nextInt(sent.isEmpty() ? 1 : 12)) {
        case -1 -> {
          restore(UnaryOperator.identity());
          beforeErasure = 0;
        }
        case 0, 1, 2, 3 ->
            save(new Points(SPACE, random.ints(12, 0, 6).asDoubleStream().toArray()));
        case 4 -> {
          long before = rig.store.statistics().drops();
          erase(random.nextInt(6), random.nextInt(6), 4);
          beforeErasure = rig.store.statistics().drops() < before ? sent.size() : beforeErasure;
        }
        case 5 -> {
          rig.store.purges().endPurge(rig.store.purges().sealRemovedPlaces());
          forgotten = Math.max(forgotten, beforeErasure);
        }
        case 6 -> rig.compactFully();
        case 7 -> rig.restore(rig.checkpoint());
        default -> {
          int batch = sent.size() - 1 - random.nextInt(Math.min(20, sent.size()));
          if (batch >= forgotten) {
            retract(batch);
            retracted++;
          } else if (!left.get(batch).isEmpty()) {
            assertThatThrownBy(() -> retract(batch)).hasMessageContaining("forgotten where");
          }
        }
      }
    }
    assertThat(List.of(forgotten, retracted)).allMatch(count -> count > 50);
    assertThat(current()).isEqualTo(expected());
  }

  @Test
  void aPurgeBetweenThePagesOfABackupMakesNoRetractionWrong() throws Exception {
    startAgainWithAnErasureBetweenTwoBatches();
    erase(5, 5, 4);
    save(BATCH);
    long version = rig.store.version();
    List<BackupReceipt> pieces = rig.store.erasures(version, Optional.empty()).orElseThrow();
    rig.store.purges().endPurge(2);

    restore(history ->
        Stream.concat(
                pieces.stream(),
                history.stream().filter(it -> it.batch().id().high() != Long.MIN_VALUE))
            .toList());

    assertThatThrownBy(() -> retract(0)).hasMessageContaining("not restored whole");
  }

  @Test
  void polygonsAndBatchesOfSeveralPagesComeBack() throws Exception {
    rig.close();
    rig = new StoreFixture(SPACE, StoreSettings.DEFAULT);
    for (int batch = 0; batch < BackupReceipt.MAX_PER_PAGE + 100; batch++) {
      save(BATCH);
    }
    erase(1, 1, 2 * BackupReceipt.MAX_PER_PAGE);
    save(BATCH);

    restore(history -> {
      assertThat(history).map(it -> it.batch().id()).isSorted();
      assertThat(history.stream().filter(it -> it.batch().id().high() != Long.MIN_VALUE))
          .as("each batch, the erasure, its mark and the end")
          .hasSize(sent.size() + 3);
      return history;
    });

    retract(0);
    retract(sent.size() - 1);
    assertThat(current()).isEqualTo(expected());
  }

  @Test
  void withoutOneOfItsRecordsARetractionIsRightOrRefused() throws Exception {
    int refused = 0;
    for (int record = 0; record < 12; record++) {
      startAgainWithAnErasureBetweenTwoBatches();
      int missing = record;
      restore(history -> {
        assertThat(history).hasSize(12);
        return history.stream().filter(it -> !it.equals(history.get(missing))).toList();
      });
      restore(UnaryOperator.identity());
      try {
        retract(0);
      } catch (RefusedException _) {
        refused++;
      }
      assertThat(current()).isEqualTo(expected());
    }
    assertThat(refused).as("seven pieces, the batch's time and the end").isEqualTo(9);
  }

  @Test
  void garbledRecordsStopNoReplica() throws Exception {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 100; trial++) {
      startAgainWithAnErasureBetweenTwoBatches();
      restore(history -> {
        var garbled = new ArrayList<>(history);
        int at = random.nextInt(garbled.size());
        BatchKey key = garbled.get(at).batch();
        long noise = random.nextLong() >> random.nextInt(64);
        var content =
            random.nextBoolean()
                ? new Digest(noise, key.content().low())
                : new Digest(key.content().high(), noise);
        garbled.set(at, new BackupReceipt(new BatchKey(key.id(), content), Integer.MAX_VALUE));
        return garbled;
      });
      try {
        rig.store.removals().retract(part(0), Optional.empty(), BATCH, false);
      } catch (RefusedException refusal) {
        assertThat(refusal).hasMessageContaining("depot erase");
      }
      assertThat(current()).isNotEmpty();
    }
  }

  @Test
  void aBackupThatErasuresOvertakeHasTheHistoryOfItsVersion() throws Exception {
    startAgainWithAnErasureBetweenTwoBatches();
    rig.restore(rig.checkpoint());
    long version = rig.store.version();
    List<BackupReceipt> history = historyOf(version);

    erase(1, 1, 4);
    for (int repeat = 0; repeat < 3; repeat++) {
      save(BATCH);
      erase(5, 5, 4 + repeat);
    }

    assertThat(historyOf(version)).isNotEmpty().isEqualTo(history);
  }

  /// Later erasures may have replaced the polygon of an earlier one.
  @Test
  void theHistoryOfAnEarlierVersionIsRightOrAbsent() throws Exception {
    var random = new SplittableRandom(1);
    var histories = new HashMap<Long, List<BackupReceipt>>();
    var answered = new HashSet<Boolean>();
    for (int step = 0; step < 150; step++) {
      switch (step == 40 ? -1 : random.nextInt(sent.isEmpty() ? 1 : 12)) {
        case -1 -> {
          restore(UnaryOperator.identity());
          histories.clear();
        }
        case 0, 1, 2, 3, 4 ->
            save(new Points(SPACE, random.ints(12, 0, 3).asDoubleStream().toArray()));
        case 5 -> rig.compactFully();
        case 6 -> rig.restore(rig.checkpoint());
        default -> erase(random.nextInt(3), random.nextInt(3), 4);
      }
      histories.forEach((version, history) -> {
        List<BackupReceipt> now = historyOf(version);
        assertThat(now).isIn(history, List.of());
        answered.add(!now.isEmpty());
      });
      histories.put(rig.store.version(), historyOf(rig.store.version()));
    }
    assertThat(answered).hasSize(2);
  }

  private List<BackupReceipt> historyOf(long version) {
    return all(after -> rig.store.erasures(version, after));
  }

  @Test
  void anEntryOfAnEarlierLevelIsRefusedAsBefore() throws Exception {
    startAgainWithAnErasureBetweenTwoBatches();
    restore(UnaryOperator.identity());

    assertThatThrownBy(() ->
            rig.store
                .removals()
                .retract(part(0), Optional.empty(), Drops.of(BATCH), false, EntryRules.ORIGINAL))
        .isInstanceOf(RefusedException.class);
  }

  private void startAgainWithAnErasureBetweenTwoBatches() throws IOException {
    close();
    open();
    sent.clear();
    left.clear();
    erasures = 0;
    save(BATCH);
    erase(1, 1, 4);
    save(BATCH);
  }

  private void save(Points batch) throws IOException {
    sent.add(batch);
    left.add(
        new ArrayList<>(
            IntStream.range(0, batch.size())
                .mapToObj(drop -> List.of(batch.at(drop)[0], batch.at(drop)[1]))
                .toList()));
    rig.store.save(part(sent.size() - 1), batch);
  }

  /// With a small polygon around one place.
  private void erase(double x, double y, int vertices) throws IOException {
    var ring = new Points.Builder(SPACE);
    for (int vertex = 0; vertex < vertices; vertex++) {
      double angle = 2 * Math.PI * (vertex % (vertices - 1)) / (vertices - 1);
      ring.addAll(Points.of(SPACE, x + Math.cos(angle) / 4, y + Math.sin(angle) / 4));
    }
    rig.store
        .removals()
        .erase(
            StoreFixture.digest("" + erasures++),
            List.of(new Polygon(List.of(ring.build()))),
            false);
    left.forEach(drops -> drops.removeIf(List.of(x, y)::equals));
  }

  private void retract(int batch) throws IOException {
    var removed =
        (RemovalResult.Removed)
            rig.store.removals().retract(part(batch), Optional.empty(), sent.get(batch), false);
    assertThat(removed.repeated() ? 0 : removed.drops()).isEqualTo(left.get(batch).size());
    left.get(batch).clear();
  }

  /// Backs the store up, and goes on with a new one.
  private void restore(UnaryOperator<List<BackupReceipt>> change) throws Exception {
    long version = rig.store.version();
    var drops = new Points.Builder(SPACE);
    current()
        .forEach((place, count) -> {
          for (long copy = 0; copy < count; copy++) {
            drops.addAll(Points.of(SPACE, place.get(0), place.get(1)));
          }
        });
    Points rows = drops.build();
    List<BackupReceipt> receipts = all(after -> rig.store.receipts(version, after));
    List<BackupReceipt> history = change.apply(all(after -> rig.store.erasures(version, after)));
    rig.close();
    rig = new StoreFixture(SPACE, StoreFixture.TINY);

    String hash = HexFormat.of().formatHex(Digest.sha256().digest(BackupReceipt.encode(receipts)));
    String id = RestoreId.of(hash, hash);
    rig.store.openLoad(new LoadManifest(id, rows.size(), LoadManifest.MAX_BATCH_ROWS, hash, true));
    var place = new LoadBatch(id, 0, rows.size(), "");
    var key = new BatchKey(place.batchId(), StoreFixture.digest(id));
    rig.store.save(new BatchPart(key, 0, 1), Optional.of(place), Drops.of(rows));
    for (List<BackupReceipt> file : List.of(receipts, history)) {
      for (var page :
          file.stream().gather(Gatherers.windowFixed(BackupReceipt.MAX_PER_PAGE)).toList()) {
        rig.store.restores().restore(id, page, List.of());
      }
    }
    rig.store.restores().finishRestore(id, rig.store.version());
  }

  private static List<BackupReceipt> all(
      Function<Optional<Digest>, Optional<List<BackupReceipt>>> pages) {
    var all = new ArrayList<>(pages.apply(Optional.empty()).orElseThrow());
    for (boolean more = !all.isEmpty(); more; ) {
      more = all.addAll(pages.apply(Optional.of(all.getLast().batch().id())).orElseThrow());
    }
    return all;
  }

  private BatchPart part(int batch) {
    return new BatchPart(StoreFixture.key("batch " + batch, sent.get(batch)), 0, 1);
  }

  private Map<List<Double>, Long> expected() {
    var counts = new HashMap<List<Double>, Long>();
    left.forEach(drops -> drops.forEach(place -> counts.merge(place, 1L, Long::sum)));
    return counts;
  }

  private Map<List<Double>, Long> current() throws Exception {
    rig.store.applyRemovals(rig.store.version(), () -> Long.MAX_VALUE);
    return rig.read(rig.store.version()).orElseThrow();
  }
}
