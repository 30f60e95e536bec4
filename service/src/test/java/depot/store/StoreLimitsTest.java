package depot.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.load.Load;
import depot.load.LoadManifest;
import depot.load.LoadPeriod;
import depot.spatial.Spiral;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What a partition keeps for ever, or needs to apply one entry, is the same on every replica. So a
/// heap that it overflows stops them all.
class StoreLimitsTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;
  private static final Points ORIGIN = Points.of(SPACE, 0, 0);

  /// What the index of one of the largest erasures takes, with a margin.
  private static final long INDEX_BYTES = 8 << 20;

  @Test
  void aPolygonThatIsErasedEveryNightIsKeptAndIndexedOnce() throws IOException {
    try (var rig = new StoreFixture(SPACE, StoreFixture.TINY)) {
      Points first = Points.of(SPACE, 100, 100, 0, 0);
      rig.offer("first", first);
      for (int night = 0; night < 25; night++) {
        erase(rig, night, circle(1));
        rig.compactFully();
      }
      assertThat(Files.size(rig.checkpoint().resolve(StoreManifest.FILE_NAME))).isLessThan(1 << 20);
      rig.restore(rig.checkpoint());
      long before = allocatedBytes();

      var batch = new BatchPart(StoreFixture.key("first", first), 0, 1);
      RemovalResult result = rig.store.removals().retract(batch, Optional.empty(), first, false);

      assertThat(allocatedBytes() - before).isLessThan(2 * INDEX_BYTES);
      assertThat(result).isEqualTo(new RemovalResult.Removed(52, 1, false));
    }
  }

  @Test
  void aMergeIndexesEachPendingErasureOnce() throws IOException {
    try (var rig = new StoreFixture(SPACE, StoreFixture.TINY)) {
      rig.offer("rings", Points.of(SPACE, 0, 0, 1.5, 0, 2.5, 0, 3.5, 0, 4.5, 0, 5.5, 0, 99, 0));
      for (int radius = 1; radius <= 6; radius++) {
        erase(rig, radius, circle(radius));
      }
      long before = allocatedBytes();

      rig.compactFully();

      assertThat(allocatedBytes() - before).isLessThan(8 * INDEX_BYTES);
      assertThat(rig.read(rig.store.version()).orElseThrow())
          .containsOnlyKeys(List.of(List.of(99.0, 0.0)));
    }
  }

  @Test
  void erasuresWithNewPolygonsAreRefusedBeyondALimit() throws IOException {
    try (var rig = new StoreFixture(SPACE, StoreFixture.TINY)) {
      for (int radius = 1; radius <= RemovalTable.MAX_VERTICES / 50_000; radius++) {
        erase(rig, radius, circle(radius));
        rig.compactFully();
      }
      rig.restore(rig.checkpoint());

      assertThatThrownBy(() -> erase(rig, 100, circle(100)))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("1000000 vertices");
      erase(rig, 101, circle(1));
      assertThat(rig.store.statistics().drops()).isZero();
    }
  }

  @Test
  void runsAreMergedWhileARemovalWaitsForRoom() throws IOException {
    var random = new SplittableRandom(1);
    try (var rig = new StoreFixture(SPACE, StoreFixture.TINY)) {
      rig.add(new Points(SPACE, random.doubles(2 * 100_000, 2, 3).toArray()).concat(ORIGIN));
      Points square = Points.of(SPACE, -1, -1, 1, -1, 1, 1, -1, 1, -1, -1);
      rig.store
          .removals()
          .erase(StoreFixture.digest("e"), List.of(new Polygon(List.of(square))), false);
      long pinned = 0;
      for (int batch = 0; batch < 60; batch++) {
        rig.add(new Points(SPACE, random.doubles(2 * 50, 2, 3).toArray()));
        pinned = batch == 30 ? rig.store.pin().version() : pinned;
        while (rig.store.compact(() -> 500_000, () -> {})) {}
      }
      assertThat(rig.store.purges().purge(2)).as("the removal is applied").isFalse();
      assertThat(rig.read(pinned).orElseThrow()).hasSize(100_000 + 31 * 50);
      assertThat(rig.store.liveRuns()).isLessThan(15);

      rig.restore(rig.checkpoint());
      rig.compactFully();

      for (long version : List.of(pinned, rig.store.version())) {
        var expected = rig.expected(version - 1);
        expected.remove(List.of(0.0, 0.0));
        assertThat(rig.read(version).orElseThrow().equals(expected)).as("at %s", version).isTrue();
      }
    }
  }

  @Test
  void anErasureThatWouldHoldTheLogUpIsRefusedWhenItIsCounted() throws IOException {
    List<Polygon> spiral = List.of(Spiral.of(48_000));
    try (var rig = new StoreFixture(SPACE, StoreSettings.DEFAULT)) {
      rig.add(new Points(SPACE, new SplittableRandom(1).doubles(2 * 50_000).toArray()));

      assertThatThrownBy(() ->
              rig.store
                  .removals()
                  .countErasure(StoreFixture.digest("e"), spiral, EntryRules.STRICT))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("Simplify");
      assertThat(
              rig.store
                  .removals()
                  .countErasure(StoreFixture.digest("e"), List.of(circle(2)), EntryRules.STRICT))
          .isEqualTo(new RemovalResult.Removed(1, 50_000, false));
    }
  }

  @Test
  void newLoadsAreRefusedBeyondALimitAndKnownOnesKeepTheirAnswer() throws IOException {
    try (var rig = new StoreFixture(SPACE, StoreFixture.TINY)) {
      rig.store.openLoad(load("open"));
      for (int id = 1; id < LoadTable.MAX_RECORDS; id++) {
        rig.store.openLoad(load("" + id));
        rig.store.closeLoad("" + id, EntryRules.STRICT);
      }

      assertThatThrownBy(() -> rig.store.openLoad(load("one more")))
          .hasMessageContaining("131072 loads");
      assertThat(rig.store.openLoad(load("open")).isOpen()).isTrue();
      assertThat(rig.store.openLoad(load("of an old log"), EntryRules.ORIGINAL).isOpen()).isTrue();
    }
  }

  @Test
  void yearsOfNightlyLoadsTakeLittleHeapAndKeepTheirRules() throws IOException {
    try (var rig = new StoreFixture(SPACE, StoreSettings.DEFAULT)) {
      Points row = Points.of(SPACE, 1, 2);
      for (int night = 0; night < 1_095; night++) {
        String id = "night-" + night;
        rig.store.openLoad(nightly(id, night));
        var part = new BatchPart(StoreFixture.key(id, row), 0, 1);
        rig.store.save(part, Optional.of(new LoadBatch(id, 0, 1, "s")), Drops.of(row));
      }

      for (int start = 0; start < 2; start++) {
        assertThat(rig.store.loadRecords()).isLessThan(200);
        assertThatThrownBy(() -> rig.store.openLoad(nightly("again", 17)))
            .hasMessageContaining("that of load 'night-17'");
        assertThat(rig.store.loads(new LoadQuery("", "", nightly("any", 500).sha256(), "")))
            .singleElement()
            .returns("night-500", Load::id)
            .returns(Map.of("s", 1L), Load::rowsBySender);
        var listed = new ArrayList<String>();
        for (String after = ""; listed.size() % 500 == 0; after = listed.getLast()) {
          rig.store.loads(new LoadQuery("", "", "", after)).forEach(it -> listed.add(it.id()));
        }
        assertThat(listed).hasSize(1_095).isSorted().doesNotHaveDuplicates();
        rig.restore(rig.checkpoint());
      }
      var part = new BatchPart(StoreFixture.key("night-17", row), 0, 1);
      rig.store
          .removals()
          .retract(part, Optional.of(new LoadBatch("night-17", 0, 1, "")), row, false);
      assertThat(rig.store.openLoad(nightly("again", 17)).isOpen()).isTrue();
    }
  }

  private static LoadManifest nightly(String id, int night) {
    var day = new LoadPeriod(Days.FIRST + night, Days.FIRST + night);
    return new LoadManifest(
        id, 1, 1, "%08x".formatted(night + 1).repeat(8), false, Optional.of(day), false);
  }

  /// Or loads that were opened while there was room could take many times that room.
  @Test
  void anOpenLoadCountsWithTheSendersThatItMayGain() throws IOException {
    try (var rig = new StoreFixture(SPACE, StoreFixture.TINY)) {
      rig.store.openLoad(new LoadManifest("l", 100, 1, "0".repeat(64), false));
      long admitted = rig.store.loadRecords();
      Points row = Points.of(SPACE, 1, 2);
      for (int index = 0; index < 40; index++) {
        var part = new BatchPart(StoreFixture.key("" + index, row), 0, 1);
        rig.store.save(part, Optional.of(new LoadBatch("l", index, 1, "s" + index)), Drops.of(row));
      }
      rig.store.closeLoad("l", EntryRules.STRICT);

      assertThat(rig.store.loadRecords()).isEqualTo(33).isEqualTo(admitted);
    }
  }

  /// One pin is taken while the clock is wrong. The clock is then put right, the node restarts, and
  /// sixty nights follow, each with a load and a plan.
  @ParameterizedTest
  @ValueSource(ints = {-365, 0, 365})
  void oldVersionsAreGivenUpWhateverTheClockOnceSaid(int daysAhead) throws IOException {
    var random = new SplittableRandom(1);
    try (var rig = new StoreFixture(SPACE, StoreSettings.DEFAULT)) {
      rig.pass(Duration.ofDays(daysAhead));
      rig.store.pin();
      rig.pass(Duration.ofDays(-daysAhead));
      rig.restore(rig.checkpoint());

      for (int night = 0; night < 60; night++) {
        rig.add(new Points(SPACE, random.doubles(2 * 20_000).toArray()));
        rig.store.pin();
        rig.compactFully();
        rig.pass(Duration.ofDays(1));
        rig.compactFully();
      }

      PartitionStore.Statistics now = rig.store.statistics();
      assertThat(now.retainedBytes())
          .isLessThanOrEqualTo(
              Math.max(StoreSettings.DEFAULT.allowedRetainedBytes(), now.liveBytes() / 8));
    }
  }

  @Test
  void newerRunsAreMergedWhileARemovalWaitsForDisk() throws IOException {
    var random = new SplittableRandom(1);
    try (var rig = new StoreFixture(SPACE, StoreFixture.TINY)) {
      rig.offer("backfill", new Points(SPACE, random.doubles(2 * 100_000).toArray()));
      long erased = eraseSquare(rig, 1);
      long freeBytes = rig.store.statistics().liveBytes() / 2;

      for (int batch = 0; batch < 100; batch++) {
        rig.offer("" + batch, new Points(SPACE, random.doubles(2 * 40).toArray()));
        while (rig.store.compact(() -> freeBytes, () -> {})) {}
      }

      assertThat(rig.store.purges().purge(2)).as("the removal is applied").isFalse();
      assertThat(rig.read(rig.store.version()).orElseThrow()).hasSize(104_000 - (int) erased);
      assertThat(rig.store.liveRuns()).isLessThan(10);
      rig.restore(rig.checkpoint());
      rig.compactFully();
      assertThat(rig.read(rig.store.version()).orElseThrow()).hasSize(104_000 - (int) erased);
    }
  }

  @Test
  void copiesThatPinsKeepBetweenRemovalsAreGivenUpOnceTheDiskIsShort() throws IOException {
    try (var rig = new StoreFixture(SPACE, StoreFixture.TINY)) {
      rig.offer("backfill", new Points(SPACE, new SplittableRandom(1).doubles(20_000).toArray()));
      for (int erasure = 1; erasure <= 10; erasure++) {
        rig.store.pin();
        eraseSquare(rig, 2 * erasure);
        rig.compactFully();
      }
      rig.pass(Duration.ofMinutes(2));
      rig.compactFully();
      long copyBytes = rig.store.statistics().liveBytes();
      assertThat(rig.store.statistics().retainedBytes()).isGreaterThan(9 * copyBytes);
      assertThat(rig.read(3)).as("a backup reads on").isPresent();

      rig.store.compact(() -> 0, () -> {});

      assertThat(rig.store.statistics().retainedBytes()).isLessThan(2 * copyBytes);
      assertThat(rig.read(3)).isPresent();
    }
  }

  /// Returns how many drops it took.
  private static long eraseSquare(StoreFixture rig, int hundredths) throws IOException {
    double side = hundredths / 100.0;
    var square = new Polygon(List.of(Points.of(SPACE, 0, 0, side, 0, side, side, 0, side, 0, 0)));
    long before = rig.store.statistics().drops();
    rig.store.removals().erase(StoreFixture.digest("square " + hundredths), List.of(square), false);
    return before - rig.store.statistics().drops();
  }

  private static LoadManifest load(String id) {
    return new LoadManifest(id, 1, 1, "a".repeat(64), false);
  }

  private static void erase(StoreFixture rig, int night, Polygon polygon) throws IOException {
    rig.offer("bad geocode " + night, ORIGIN);
    rig.store.removals().erase(StoreFixture.digest("night " + night), List.of(polygon), false);
  }

  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  /// Of as many vertices as an erasure may have.
  private static Polygon circle(double radius) {
    int vertices = 50_000;
    var ring = new double[2 * vertices];
    for (int vertex = 0; vertex < vertices; vertex++) {
      double angle = 1 + 2 * Math.PI * (vertex % (vertices - 1)) / (vertices - 1);
      ring[2 * vertex] = radius * Math.cos(angle);
      ring[2 * vertex + 1] = radius * Math.sin(angle);
    }
    return new Polygon(List.of(new Points(SPACE, ring)));
  }
}
