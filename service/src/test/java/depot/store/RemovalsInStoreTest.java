package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Coverage;
import depot.query.PartitionSnapshot;
import depot.spatial.Area;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RemovalsInStoreTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;

  /// Knows which batch each drop came from, which a store does not.
  private static final class Model {
    final List<Points> saved = new ArrayList<>();
    final List<List<List<Double>>> left = new ArrayList<>();
    final List<Map<List<Double>, Long>> versions = new ArrayList<>(List.of(Map.of()));
    final TreeSet<Long> removals = new TreeSet<>(Set.of(0L));
    final Set<Integer> retracted = new HashSet<>();

    void save(Points drops) {
      saved.add(drops);
      left.add(
          IntStream.range(0, drops.size())
              .mapToObj(drop -> List.of(drops.coordinate(drop, 0), drops.coordinate(drop, 1)))
              .collect(Collectors.toCollection(ArrayList::new)));
      var _ = endVersion();
    }

    long drops() {
      return left.stream().mapToLong(List::size).sum();
    }

    /// Returns how many drops the version removed.
    long endVersion() {
      long removed = versions.getLast().values().stream().mapToLong(count -> count).sum() - drops();
      if (removed > 0) {
        removals.add((long) versions.size());
      }
      versions.add(
          left.stream()
              .flatMap(List::stream)
              .collect(Collectors.groupingBy(it -> it, Collectors.counting())));
      return removed;
    }
  }

  @Test
  void everyPinnedVersionHasExactlyItsDropsThroughRemovalsMergesAndRestarts() throws Exception {
    for (int seed = 0; seed < 12; seed++) {
      var random = new SplittableRandom(seed);
      try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
        var model = new Model();
        var pins = new ArrayList<Coverage.Entry>(List.of(fixture.store.pin()));
        for (int step = 0; step < 150; step++) {
          switch (model.saved.isEmpty() ? 0 : random.nextInt(14)) {
            case 0, 1, 2, 3 -> {
              Points drops = fixture.draw(random, 2 + random.nextInt(step % 9 == 0 ? 400 : 30));
              fixture.add(drops);
              model.save(drops);
            }
            case 4, 5 -> retractAny(fixture, model, random);
            case 6, 7 -> eraseAny(fixture, model, random);
            case 8, 9 -> pins.add(fixture.store.pin());
            case 10 -> fixture.store.compact(() -> Long.MAX_VALUE, () -> {});
            case 11 -> fixture.restore(fixture.checkpoint());
            default -> check(fixture, model, pins.get(random.nextInt(pins.size())), seed);
          }
          assertThat(fixture.store.statistics().drops())
              .as("seed %s", seed)
              .isEqualTo(model.drops());
        }
        pins.add(fixture.store.pin());
        for (Coverage.Entry pin : pins) {
          check(fixture, model, pin, seed);
        }
      }
    }
  }

  /// Otherwise the status would take a removal for a loss.
  @Test
  void everyVersionKeepsItsDigestThroughRemovalsMergesAndRestarts() throws Exception {
    var random = new SplittableRandom(1);
    try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
      var model = new Model();
      var pins = new ArrayList<Coverage.Entry>();
      for (int step = 0; step < 120; step++) {
        switch (step % 4) {
          case 2 -> retractAny(fixture, model, random);
          case 3 -> eraseAny(fixture, model, random);
          default -> {
            Points drops = fixture.draw(random, 20);
            fixture.add(drops);
            model.save(drops);
          }
        }
        pins.add(fixture.store.pin());
      }
      fixture.compactFully();
      fixture.restore(fixture.checkpoint());

      for (Coverage.Entry pin : pins) {
        assertThat(fixture.store.digestAt(pin.version())).contains(pin.digest());
      }
      assertThat(fixture.store.digestAt(pins.getLast().version() + 1)).isEmpty();
    }
  }

  /// One merge applies both removals, so only the pins between them keep the first one's drops.
  @Test
  void aPurgeEndsThoughNobodyReadsThePinsBeforeALaterRemoval() throws Exception {
    try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
      fixture.add(Points.of(SPACE, 1, 1, 5, 5, 9, 9));
      fixture.store.removals().erase(StoreFixture.digest("first"), List.of(box(0, 0, 2)), false);
      long removal = fixture.store.purges().beginPurge(EntryRules.STRICT);
      fixture.add(Points.of(SPACE, 7, 7));
      long pinned = fixture.store.pin().version();
      fixture.store.removals().erase(StoreFixture.digest("second"), List.of(box(4, 4, 2)), false);
      fixture.compactFully();
      assertThat(fixture.store.purges().purge(removal)).isFalse();

      fixture.compactFully();

      assertThat(fixture.store.purges().purge(removal)).isTrue();
      assertThat(fixture.read(pinned).orElseThrow())
          .containsOnlyKeys(List.of(5.0, 5.0), List.of(7.0, 7.0), List.of(9.0, 9.0));
    }
  }

  @Test
  void everyPurgeEndsAndLeavesTheLaterPinsExact() throws Exception {
    for (int seed = 0; seed < 12; seed++) {
      var random = new SplittableRandom(seed);
      try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
        var model = new Model();
        var pins = new ArrayList<Coverage.Entry>();
        for (int step = 0; step < 60; step++) {
          switch (model.saved.isEmpty() ? 0 : random.nextInt(10)) {
            case 0, 1, 2 -> {
              Points drops = fixture.draw(random, 2 + random.nextInt(60));
              fixture.add(drops);
              model.save(drops);
            }
            case 3, 4 -> retractAny(fixture, model, random);
            case 5 -> eraseAny(fixture, model, random);
            case 6 -> fixture.store.compact(() -> Long.MAX_VALUE, () -> {});
            default -> pins.add(fixture.store.pin());
          }
        }
        for (long removal : model.removals) {
          var _ = fixture.store.purges().purge(removal);
          fixture.compactFully();
          assertThat(fixture.store.purges().purge(removal)).as("seed %s", seed).isTrue();
          pins.removeIf(pin -> pin.version() < removal);
          if (!pins.isEmpty()) {
            check(fixture, model, pins.get(random.nextInt(pins.size())), seed);
          }
        }
      }
    }
  }

  @Test
  void aRetractionAfterAnErasureLeavesAnotherBatchsDropAtTheSamePlace() throws Exception {
    try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
      Points first = Points.of(SPACE, 1, 1, 5, 5);
      fixture.add(first);
      fixture.store.removals().erase(StoreFixture.digest("e"), List.of(box(0, 0, 2)), false);
      fixture.add(Points.of(SPACE, 1, 1, 5, 5));
      fixture.compactFully();

      assertThat(
              fixture
                  .store
                  .removals()
                  .erase(StoreFixture.digest("e"), List.of(box(0, 0, 2)), false))
          .as("a late copy")
          .isEqualTo(new RemovalResult.Removed(2, 1, true));
      assertThat(retract(fixture, "1", first, false))
          .isEqualTo(new RemovalResult.Removed(4, 1, false));
      assertThat(fixture.read(4))
          .as("before the removal is applied")
          .contains(Map.of(List.of(1.0, 1.0), 1L, List.of(5.0, 5.0), 1L));
      fixture.compactFully();
      assertThat(fixture.read(4)).contains(Map.of(List.of(1.0, 1.0), 1L, List.of(5.0, 5.0), 1L));
      assertThat(fixture.offer("1", first))
          .as("the id stays used")
          .isEqualTo(new SaveResult.Saved(1, 2));
    }
  }

  @Test
  void otherDropsOrAnUnknownBatchRetractNothing() throws Exception {
    try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
      fixture.add(Points.of(SPACE, 1, 1));
      fixture.add(Points.of(SPACE, 2, 2));

      assertThat(retract(fixture, "1", Points.of(SPACE, 2, 2), false))
          .isEqualTo(new RemovalResult.Conflict(1));
      assertThat(retract(fixture, "3", Points.of(SPACE, 2, 2), false))
          .isEqualTo(new RemovalResult.NoSuchBatch());
      assertThat(fixture.store.version()).isEqualTo(2);
    }
  }

  @Test
  void anErasureAndASmallRetractionAreReadWithoutWritingAnything() throws Exception {
    try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
      fixture.add(Points.of(SPACE, 1, 1, 5, 5));
      fixture.add(Points.of(SPACE, 1, 1, 5, 5, 7, 7));
      fixture.store.removals().erase(StoreFixture.digest("e"), List.of(box(0, 0, 2)), false);
      retract(fixture, "2", fixture.batches.getLast(), false);

      fixture.store.applyRemovals(4, () -> 0);

      assertThat(fixture.read(4)).contains(Map.of(List.of(5.0, 5.0), 1L));
      try (SnapshotHandle handle = fixture.store.read(3).orElseThrow()) {
        var area = new Area(SPACE, List.of(box(0, 0, 6)), List.of());
        assertThat(
                StoreFixture.count(
                    handle
                        .snapshot()
                        .mapSegments(it -> it.withYieldPoint(() -> {}).clippedTo(area))
                        .segments()))
            .as("within a question's own polygon")
            .isEqualTo(Map.of(List.of(5.0, 5.0), 2L));
      }
    }
  }

  /// More drops than a reader passes over.
  static Points largeBatch() {
    return new Points(
        SPACE,
        new SplittableRandom(1).doubles(2 * (RemovalView.MAX_RETRACTED_DROPS + 1L)).toArray());
  }

  @Test
  void aReplicaWithNoRoomToApplyALargeRetractionDoesNotAnswer() throws Exception {
    try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
      fixture.add(largeBatch());
      retract(fixture, "1", largeBatch(), false);

      assertThatThrownBy(() -> fixture.store.applyRemovals(2, () -> 0))
          .hasMessageContaining("no room");
      assertThat(fixture.read(2)).isEmpty();
      assertThat(fixture.store.hasMergedAway(2)).isFalse();
    }
  }

  /// Until then a node of format level 1 may copy it.
  @Test
  void aCheckpointKeepsItsOldFormatUntilTheFirstRemoval() throws Exception {
    try (var fixture = new StoreFixture(SPACE, StoreFixture.TINY)) {
      fixture.add(Points.of(SPACE, 1, 1, 5, 5));
      assertThat(Files.readAllBytes(fixture.checkpoint().resolve("manifest")))
          .startsWith('D', 'M', 'A', 'N', 3);
      fixture.store.removals().erase(StoreFixture.digest("e"), List.of(box(0, 0, 2)), false);
      assertThat(Files.readAllBytes(fixture.checkpoint().resolve("manifest")))
          .startsWith('D', 'M', 'A', 'N', 4);
    }
  }

  /// Half of them come in two parts, with an erasure in between.
  private static void retractAny(StoreFixture fixture, Model model, RandomGenerator random)
      throws IOException {
    int batch = random.nextInt(model.saved.size());
    Points drops = model.saved.get(batch);
    String id = Integer.toString(batch + 1);
    if (!model.retracted.add(batch)) {
      assertThat(retract(fixture, id, drops, false))
          .isInstanceOfSatisfying(
              RemovalResult.Removed.class, it -> assertThat(it.repeated()).isTrue());
      return;
    }
    assertThat(retract(fixture, id, drops, true))
        .isEqualTo(
            new RemovalResult.Removed(
                fixture.store.version(), model.left.get(batch).size(), false));
    RemovalResult result;
    if (random.nextBoolean()) {
      result = retract(fixture, id, drops, false);
    } else {
      BatchKey key = StoreFixture.key(id, drops);
      assertThat(
              fixture
                  .store
                  .removals()
                  .retract(
                      new BatchPart(key, 0, 2),
                      Optional.empty(),
                      drops.select(new int[] {0}),
                      false))
          .isEqualTo(new RemovalResult.Incomplete());
      eraseAny(fixture, model, random);
      Points rest = drops.select(IntStream.range(1, drops.size()).toArray());
      result =
          fixture.store.removals().retract(new BatchPart(key, 1, 2), Optional.empty(), rest, false);
    }
    model.left.get(batch).clear();
    assertThat(result)
        .isEqualTo(new RemovalResult.Removed(model.versions.size(), model.endVersion(), false));
  }

  /// Its edges pass through places of the lattice.
  private static void eraseAny(StoreFixture fixture, Model model, RandomGenerator random)
      throws IOException {
    int x = random.nextInt(-12, 9);
    int y = random.nextInt(-12, 9);
    int side = random.nextInt(1, 9);
    Polygon box = box(x / 7.0, y / 7.0, side / 7.0);
    double[] corners = box.rings().getFirst().coordinates();
    Digest id = StoreFixture.digest("erasure " + model.versions.size());
    for (List<List<Double>> batch : model.left) {
      batch.removeIf(at ->
          at.get(0) >= corners[0]
              && at.get(0) <= corners[4]
              && at.get(1) >= corners[1]
              && at.get(1) <= corners[5]);
    }
    long version = model.versions.size();
    long removed = model.endVersion();
    assertThat(fixture.store.removals().erase(id, List.of(box), true))
        .isEqualTo(new RemovalResult.Removed(version - 1, removed, false));
    assertThat(fixture.store.removals().erase(id, List.of(box), false))
        .isEqualTo(new RemovalResult.Removed(version, removed, false));
  }

  private static void check(StoreFixture fixture, Model model, Coverage.Entry pin, int seed)
      throws Exception {
    fixture.store.applyRemovals(pin.version(), () -> Long.MAX_VALUE);
    try (SnapshotHandle handle = fixture.store.read(pin.version()).orElseThrow()) {
      PartitionSnapshot snapshot = handle.snapshot();
      assertThat(StoreFixture.count(snapshot.segments()))
          .as("seed %s, %s", seed, pin)
          .isEqualTo(model.versions.get((int) pin.version()));
      assertThat(snapshot.entry()).isEqualTo(pin);
      assertThat(snapshot.lastRemoval()).isEqualTo(model.removals.floor(pin.version()));
    }
  }

  private static RemovalResult retract(
      StoreFixture fixture, String id, Points drops, boolean dryRun) throws IOException {
    return fixture
        .store
        .removals()
        .retract(new BatchPart(StoreFixture.key(id, drops), 0, 1), Optional.empty(), drops, dryRun);
  }

  static Polygon box(double x, double y, double side) {
    return new Polygon(
        List.of(Points.of(SPACE, x, y, x + side, y, x + side, y + side, x, y + side, x, y)));
  }
}
