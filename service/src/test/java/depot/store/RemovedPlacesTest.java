package depot.store;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RemovedPlacesTest {
  private static final Points HOME = Points.of(Space.GEO, 39.967686, -101.584318);
  private static final Points OTHER = Points.of(Space.GEO, 12.5, 7.25);
  private static final Polygon EMPTY_AREA = Polygon.rectangle(50, 50, 51, 51);

  private final StoreFixture fixture = new StoreFixture(Space.GEO, StoreFixture.TINY);

  RemovedPlacesTest() throws IOException {}

  @AfterEach
  void close() throws IOException {
    fixture.close();
  }

  @Test
  void retractedRowsAndEmptyErasuresOutlastACheckpointButNotTheirPurge() throws IOException {
    Polygon taking = Polygon.rectangle(1, 1, 3, 3);
    fixture.store.purges().recordRemovedPlaces();
    fixture.offer("taken", Points.of(Space.GEO, 2, 2));
    erase("a", taking);
    erase("b", EMPTY_AREA);
    saveAndRetract("home", HOME);
    long seal = fixture.store.purges().sealRemovedPlaces();
    saveAndRetract("later", OTHER);
    fixture.compactFully();
    fixture.restore(fixture.checkpoint());
    assertThat(places().erased()).isEqualTo(Map.of(taking, 2L, EMPTY_AREA, 3L));
    assertThat(places().retracted().mayContain(HOME, 0)).isTrue();
    assertThat(fixture.store.purges().hasForgottenRemovedPlaces(seal)).isFalse();

    fixture.store.purges().forgetRemovedPlaces(seal);
    fixture.restore(fixture.checkpoint());

    assertThat(fixture.store.purges().hasForgottenRemovedPlaces(seal)).isTrue();
    assertThat(places().erased()).containsOnlyKeys(taking);
    assertThat(places().retracted().mayContain(HOME, 0)).isFalse();
    assertThat(places().retracted().mayContain(OTHER, 0)).as("after the seal").isTrue();
  }

  @Test
  void anExpiryRecordsItsOwnPlacesUntilTheirPurge() throws IOException {
    var day = LocalDate.of(2024, 1, 31);
    for (Drops drops : List.of(Drops.of(HOME).on(day), Drops.of(OTHER).on(day.plusDays(1)))) {
      var id = new Digest(1, drops.day(0));
      fixture.store.save(new BatchPart(new BatchKey(id, id), 0, 1), Optional.empty(), drops);
    }

    fixture.store.removals().expire(Days.monthOf(Days.of(day)) + 1, false);
    fixture.compactFully();
    fixture.restore(fixture.checkpoint());

    assertThat(places().retracted().mayContain(HOME, 0)).isTrue();
    assertThat(places().retracted().mayContain(OTHER, 0)).isFalse();
    fixture.store.purges().forgetRemovedPlaces(fixture.store.purges().sealRemovedPlaces());
    assertThat(places().retracted().isEmpty()).isTrue();
  }

  @Test
  void anUnrecordedExpiryCountsForEveryPlanUntilAPurgeOfLevel7() throws IOException {
    var day = LocalDate.of(2024, 1, 31);
    var id = new Digest(1, 1);
    fixture.store.save(
        new BatchPart(new BatchKey(id, id), 0, 1), Optional.empty(), Drops.of(HOME).on(day));
    long earlySeal = fixture.store.purges().sealRemovedPlaces();
    fixture.store.removals().expire(Days.monthOf(Days.of(day)) + 1, false, EntryRules.ORIGINAL);
    fixture.store.purges().forgetRemovedPlaces(fixture.store.purges().sealRemovedPlaces());
    fixture.store.purges().endPurge(earlySeal);
    assertThat(fixture.store.purges().lastUnrecordedExpiry(2)).contains(Long.MAX_VALUE);

    for (int purge = 0; purge < 2; purge++) {
      fixture.store.purges().endPurge(fixture.store.purges().sealRemovedPlaces());
      fixture.restore(fixture.checkpoint());
      assertThat(fixture.store.purges().lastUnrecordedExpiry(2)).contains(2L);
      assertThat(fixture.store.version()).isEqualTo(3);
    }
  }

  @Test
  void theEntriesOfAnEarlierLevelKeepTheOldManifestAndTheirRetractionsMayBeAnywhere()
      throws IOException {
    saveAndRetract("home", HOME);
    erase("b", EMPTY_AREA);
    assertThat(Files.readAllBytes(fixture.checkpoint().resolve(StoreManifest.FILE_NAME))[4])
        .isEqualTo((byte) 4);

    long seal = fixture.store.purges().sealRemovedPlaces();
    assertThat(places().retracted().mayContain(OTHER, 0)).isTrue();
    fixture.store.purges().forgetRemovedPlaces(seal);
    assertThat(places().retracted().isEmpty()).isTrue();
  }

  @Test
  void purgesThatFailLoseNoPlace() throws IOException {
    fixture.store.purges().recordRemovedPlaces();
    Points rows = random(1, 10);
    for (int row = 0; row < rows.size(); row++) {
      saveAndRetract("r" + row, rows.select(row));
      fixture.store.purges().sealRemovedPlaces();
    }

    assertThat(hits(places().retracted(), rows)).isEqualTo(10);
  }

  @Test
  void tooManyEmptyErasuresBecomeOneRectangleAndNoneIsRefused() {
    List<Polygon> squares =
        IntStream.rangeClosed(0, UnpurgedPlaces.MAX_VERTICES / 5)
            .mapToObj(x -> Polygon.rectangle(x, 0, x + 1, 1))
            .toList();

    assertThat(UnpurgedPlaces.NONE.withErased(squares, 1).all().erased())
        .containsOnlyKeys(Polygon.rectangle(0, 0, squares.size(), 1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 16_384, 70_000})
  void aFilterHasAllItsPlacesEvenIfRoundedAndHardlyAnyOther(int count) {
    Points rows = random(1, count);
    PlaceFilter built = PlaceFilter.EMPTY.with(HOME).union(PlaceFilter.EMPTY.with(rows));
    PlaceFilter filter =
        RemovedPlaces.read(ByteBuffer.wrap(new RemovedPlaces(built, Map.of()).encode()))
            .retracted();

    assertThat(hits(filter, rows.concat(HOME))).isEqualTo(count + 1);
    assertThat(hits(filter, random(2, 200_000))).isZero();
    assertThat(filter.isPrecise()).isTrue();
  }

  @Test
  void aPlaceThatRoundingHasMovedIntoTheNextCellIsFound() {
    double edge = 40 + 0x1p-24;
    PlaceFilter filter = PlaceFilter.EMPTY.with(Points.of(Space.GEO, edge, 1));

    assertThat(filter.mayContain(Points.of(Space.GEO, Math.nextDown(edge), 1), 0)).isTrue();
  }

  @Test
  void theStoredFormDoesNotChange() {
    UnpurgedPlaces places = UnpurgedPlaces.NONE.withRetracted(PlaceFilter.EMPTY.with(HOME));

    assertThat(HexFormat.of().formatHex(places.sealedAt(2).encode()))
        .isEqualTo(
            "ffffffffffffffff000000010000000000000002000000000191299f0c0f66d6aa0000000000000000");
  }

  private RemovedPlaces places() {
    return fixture.store.purges().removedPlaces(fixture.store.version()).orElseThrow();
  }

  private void erase(String id, Polygon polygon) throws IOException {
    fixture.store.removals().erase(StoreFixture.digest(id), List.of(polygon), false);
  }

  private void saveAndRetract(String id, Points rows) throws IOException {
    fixture.offer(id, rows);
    var part = new BatchPart(StoreFixture.key(id, rows), 0, 1);
    fixture.store.removals().retract(part, Optional.empty(), rows, false);
  }

  private static Points random(long seed, int count) {
    return new Points(Space.GEO, new SplittableRandom(seed).doubles(2L * count, -80, 80).toArray());
  }

  private static long hits(PlaceFilter filter, Points places) {
    return IntStream.range(0, places.size()).filter(i -> filter.mayContain(places, i)).count();
  }
}
