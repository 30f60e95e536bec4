package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.load.LoadManifest;
import java.io.IOException;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DatesInStoreTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int JANUARY = Days.monthOf(YearMonth.of(2024, 1));
  private static final Drops OLD = Drops.of(Points.of(PLANE, 1, 1)).on(LocalDate.of(2024, 1, 31));
  private static final List<Polygon> POSITIVE_X =
      List.of(new Polygon(List.of(Points.of(PLANE, 0.01, -9, 9, -9, 9, 9, 0.01, 9, 0.01, -9))));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyPinnedVersionHasExactlyItsDropsOnTheirDays(long seed) throws Exception {
    var random = new Random(seed);
    try (var fixture = new StoreFixture(PLANE, StoreFixture.TINY)) {
      var sent = new ArrayList<Drops>();
      var left = new HashMap<Integer, Drops>();
      var pinned = new HashMap<Long, Drops>();
      for (int step = 0, month = JANUARY; step < 150; step++) {
        long before = count(left);
        int earlier = random.nextInt(Math.max(1, sent.size()));
        RemovalResult removal = null;
        switch (sent.isEmpty() ? -1 : random.nextInt(18)) {
          case 0 -> fixture.compactFully();
          case 1 -> fixture.restore(fixture.checkpoint());
          case 2, 3 ->
              removal =
                  left.remove(earlier) == null
                      ? null
                      : retract(fixture, "" + earlier, sent.get(earlier));
          case 4 -> {
            removal =
                fixture.store.removals().erase(StoreFixture.digest("" + step), POSITIVE_X, false);
            left.replaceAll(
                (_, drops) -> where(drops, row -> drops.places().coordinate(row, 0) <= 0));
          }
          case 5 -> {
            int first = Days.firstOf(++month);
            removal = fixture.store.removals().expire(month, false);
            left.replaceAll((_, drops) ->
                where(drops, row -> drops.day(row) == Days.NONE || drops.day(row) >= first));
          }
          case 6 ->
              assertThat(save(fixture, "" + earlier, sent.get(earlier)))
                  .isInstanceOf(SaveResult.Saved.class);
          case 7, 8 ->
              pinned.put(
                  fixture.store.pin().version(),
                  Segment.of(PLANE, left.values().stream().map(Segment::of).toList()).toDrops());
          default -> {
            Drops drops = draw(fixture, random, month);
            save(fixture, "" + sent.size(), drops);
            left.put(sent.size(), drops);
            sent.add(drops);
          }
        }
        if (removal != null) {
          assertThat(((RemovalResult.Removed) removal).drops()).isEqualTo(before - count(left));
        }
        assertThat(fixture.store.statistics().drops()).isEqualTo(count(left));
      }
      assertThat(pinned.values()).anyMatch(Drops::isDated);
      for (var pin : pinned.entrySet()) {
        fixture.store.applyRemovals(pin.getKey(), () -> Long.MAX_VALUE);
        assertThat(read(fixture, pin.getKey())).isEqualTo(pin.getValue());
      }
    }
  }

  @Test
  void anExpiryIsReadAtOnceEvenWithNoRoomToApplyItAndAfterARestoreAndARestart() throws Exception {
    try (var fixture = new StoreFixture(PLANE, StoreFixture.TINY)) {
      restore(fixture, OLD, List.of());
      Drops kept = OLD.on(LocalDate.of(2024, 2, 1));
      save(fixture, "kept", kept);
      fixture.store.removals().expire(JANUARY + 1, false);
      fixture.restore(fixture.checkpoint());

      fixture.store.applyRemovals(fixture.store.version(), () -> 0);
      assertThat(read(fixture, fixture.store.version())).isEqualTo(kept);
      assertThatThrownBy(() -> save(fixture, "new", OLD))
          .hasMessageContaining("before 2024-02 have expired");
    }
  }

  @Test
  void anExpiryThatALaterMonthHadCoveredKeepsItsAnswer() throws IOException {
    try (var fixture = new StoreFixture(PLANE, StoreFixture.TINY)) {
      fixture.store.removals().expire(JANUARY, false);
      fixture.store.removals().expire(JANUARY + 5, false);
      var answer = new RemovalResult.Removed(2, 0, true);
      assertThat(fixture.store.removals().expire(JANUARY + 1, false)).isEqualTo(answer);

      save(fixture, "later", OLD.undated());
      fixture.store.removals().expire(JANUARY + 9, false);
      fixture.restore(fixture.checkpoint());

      assertThat(fixture.store.removals().expire(JANUARY + 1, false)).isEqualTo(answer);
    }
  }

  @Test
  void aBatchWhosePartsStraddleAnExpiryBringsNothingBack() throws IOException {
    try (var fixture = new StoreFixture(PLANE, StoreFixture.TINY)) {
      BatchKey key = part("large", OLD).batch();
      fixture.store.save(new BatchPart(key, 0, 2), Optional.empty(), OLD);
      fixture.store.removals().expire(JANUARY + 1, false);

      assertThatThrownBy(
              () -> fixture.store.save(new BatchPart(key, 1, 2), Optional.empty(), OLD.undated()))
          .hasMessageContaining("have expired");
    }
  }

  /// No merge could subtract it, and the partition would never be read again.
  @Test
  void aRestoredBatchIsNotRetractedIfItsDropsAreOnOtherDays() throws IOException {
    try (var fixture = new StoreFixture(PLANE, StoreFixture.TINY)) {
      restore(
          fixture,
          OLD.on(LocalDate.of(2024, 1, 30)),
          List.of(new BackupReceipt(part("a", OLD).batch(), 1)));

      assertThatThrownBy(() -> retract(fixture, "a", OLD)).hasMessageContaining("or dates");
    }
  }

  private static void restore(StoreFixture fixture, Drops drop, List<BackupReceipt> receipts)
      throws IOException {
    fixture.store.openLoad(new LoadManifest("restore", 1, 1, "0".repeat(64), true));
    var position = new LoadBatch("restore", 0, 1, "");
    fixture.store.save(
        new BatchPart(new BatchKey(position.batchId(), position.batchId()), 0, 1),
        Optional.of(position),
        drop);
    fixture.store.restores().restore("restore", receipts, List.of());
    fixture.store.restores().finishRestore("restore", fixture.store.version());
  }

  private static Drops read(StoreFixture fixture, long version) {
    try (SnapshotHandle handle = fixture.store.read(version).orElseThrow()) {
      return Segment.of(PLANE, handle.snapshot().segments()).toDrops();
    }
  }

  private static Drops draw(StoreFixture fixture, Random random, int month) {
    Points places = fixture.draw(random, random.nextInt(1, 12));
    int[] days =
        random
            .ints(places.size(), -9, 100)
            .map(day -> day < 0 ? Days.NONE : Days.firstOf(month) + day)
            .toArray();
    long[] weights = random.nextBoolean() ? null : random.longs(places.size(), 1, 9_000).toArray();
    return new Drops(places, null, weights, random.nextInt(5) == 0 ? null : days);
  }

  private static long count(Map<Integer, Drops> batches) {
    return batches.values().stream().mapToLong(Drops::count).sum();
  }

  private static Drops where(Drops drops, IntPredicate wanted) {
    var left = new Drops.Builder(PLANE, 0);
    IntStream.range(0, drops.size()).filter(wanted).forEach(row -> left.add(drops, row, row + 1));
    return left.build();
  }

  private static BatchPart part(String id, Drops drops) {
    return new BatchPart(StoreFixture.key(id, drops.places()), 0, 1);
  }

  private static SaveResult save(StoreFixture fixture, String id, Drops drops) throws IOException {
    return fixture.store.save(part(id, drops), Optional.empty(), drops);
  }

  private static RemovalResult retract(StoreFixture fixture, String id, Drops drops)
      throws IOException {
    return fixture
        .store
        .removals()
        .retract(part(id, drops), Optional.empty(), drops, false, EntryRules.STRICT);
  }
}
