package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import depot.load.LoadManifest;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WeightsInStoreTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final Points PLACE = Points.of(PLANE, 1, 1);
  private static final List<Polygon> POSITIVE_X =
      List.of(new Polygon(List.of(Points.of(PLANE, 0.01, -9, 9, -9, 9, 9, 0.01, 9, 0.01, -9))));

  @ParameterizedTest
  @CsvSource({"1", "2", "3", "4", "5"})
  void everyPinnedVersionKeepsItsWeights(long seed) throws Exception {
    var random = new Random(seed);
    try (var fixture = new StoreFixture(PLANE, StoreFixture.TINY)) {
      var sent = new HashMap<Integer, Drops>();
      var left = new HashMap<Integer, Drops>();
      var pinned = new HashMap<Long, Drops>();
      for (int step = 0; step < 150; step++) {
        int earlier = random.nextInt(step + 1);
        switch (random.nextInt(14)) {
          case 0 -> fixture.compactFully();
          case 1 -> fixture.restore(fixture.checkpoint());
          case 2, 3 -> {
            if (left.remove(earlier) != null) {
              retract(fixture, "" + earlier, Objects.requireNonNull(sent.get(earlier)));
            }
          }
          case 4 -> {
            fixture.store.removals().erase(StoreFixture.digest("" + step), POSITIVE_X, false);
            left.replaceAll((_, drops) -> notErased(drops));
          }
          case 5, 6 ->
              pinned.put(
                  fixture.store.pin().version(),
                  Segment.of(PLANE, left.values().stream().map(Segment::of).toList()).toDrops());
          default -> {
            Points places = fixture.draw(random, random.nextInt(1, 12));
            Drops drops =
                random.nextBoolean()
                    ? Drops.of(places)
                    : new Drops(places, null, random.longs(places.size(), 1, 9_000).toArray());
            save(fixture, "" + step, drops);
            sent.put(step, drops);
            left.put(step, drops);
          }
        }
      }
      assertThat(pinned.values()).anyMatch(Drops::isWeighted);
      for (var pin : pinned.entrySet()) {
        fixture.store.applyRemovals(pin.getKey(), () -> Long.MAX_VALUE);
        try (SnapshotHandle handle = fixture.store.read(pin.getKey()).orElseThrow()) {
          assertThat(Segment.of(PLANE, handle.snapshot().segments()).toDrops())
              .isEqualTo(pin.getValue());
        }
      }
    }
  }

  /// One replica may have applied a removal that another has only recorded.
  @Test
  void aPartitionTakesWeightUpToItsLimitAndARemovalMakesRoomAtOnce() throws IOException {
    Drops heavy = new Drops(PLACE, null, new long[] {Weights.MAX});
    try (var fixture = new StoreFixture(PLANE, StoreFixture.TINY)) {
      save(fixture, "a", heavy);
      assertThatThrownBy(() -> save(fixture, "b", Drops.weighted(PLACE, 0.001)))
          .hasMessageContaining("larger unit");
      assertThat(save(fixture, "a", heavy)).isEqualTo(new SaveResult.Saved(1, 1));
      retract(fixture, "a", heavy);
      assertThat(save(fixture, "b", heavy)).isEqualTo(new SaveResult.Saved(3, 1));
      fixture.store.removals().erase(StoreFixture.digest("all"), POSITIVE_X, false);
      assertThat(save(fixture, "c", heavy)).isEqualTo(new SaveResult.Saved(5, 1));
    }
  }

  /// No merge could subtract it, and the partition would never be read again.
  @Test
  void aRestoredBatchIsNotRetractedIfItsWeightIsNotThere() throws IOException {
    Drops heavy = Drops.weighted(PLACE, 5);
    try (var fixture = new StoreFixture(PLANE, StoreFixture.TINY)) {
      fixture.store.openLoad(new LoadManifest("restore", 1, 1, "0".repeat(64), true));
      var position = new LoadBatch("restore", 0, 1, "");
      fixture.store.save(
          new BatchPart(new BatchKey(position.batchId(), position.batchId()), 0, 1),
          Optional.of(position),
          Drops.weighted(PLACE, 4));
      fixture
          .store
          .restores()
          .restore("restore", List.of(new BackupReceipt(part("a", heavy).batch(), 1)), List.of());
      fixture.store.restores().finishRestore("restore", fixture.store.version());

      assertThatThrownBy(() -> retract(fixture, "a", heavy))
          .hasMessageContaining("or their weights");
    }
  }

  private static Drops notErased(Drops drops) {
    var left = new Drops.Builder(PLANE, 0);
    for (int row = 0; row < drops.size(); row++) {
      if (drops.places().coordinate(row, 0) <= 0) {
        left.add(drops, row, row + 1);
      }
    }
    return left.build();
  }

  private static BatchPart part(String id, Drops drops) {
    return new BatchPart(StoreFixture.key(id, drops.places()), 0, 1);
  }

  private static SaveResult save(StoreFixture fixture, String id, Drops drops) throws IOException {
    return fixture.store.save(part(id, drops), Optional.empty(), drops);
  }

  private static void retract(StoreFixture fixture, String id, Drops drops) throws IOException {
    fixture
        .store
        .removals()
        .retract(part(id, drops), Optional.empty(), drops, false, EntryRules.STRICT);
  }
}
