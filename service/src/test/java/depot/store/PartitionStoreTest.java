package depot.store;

import static depot.store.StoreFixture.TINY;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Coverage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class PartitionStoreTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Property(tries = 40, seed = "1", shrinking = ShrinkingMode.OFF)
  void agreesWithAPlainListOfBatches(@ForAll long seed, @ForAll Space space) throws IOException {
    var script = new SplittableRandom(seed);
    var pinned = new TreeSet<Long>();
    try (var rig = new StoreFixture(space, TINY)) {
      for (int step = 0; step < 250; step++) {
        switch (script.nextInt(20)) {
          case 0, 1 -> pinned.add(pinAndCheck(rig));
          case 2, 3, 4 -> rig.store.compact(() -> Long.MAX_VALUE, () -> {});
          case 5 -> rig.restore(rig.checkpoint());
          case 6 -> rig.pass(Duration.ofSeconds(script.nextInt(30)));
          case 7, 8 -> offerAgain(rig, script);
          case 9 -> {
            long version = script.nextInt(rig.batches.size() + 1);
            rig.read(version).ifPresent(read -> assertThat(read).isEqualTo(rig.expected(version)));
          }
          default -> {
            Points drops = rig.draw(script, 1 + script.nextInt(step % 10 == 0 ? 300 : 12));
            assertThat(rig.add(drops))
                .isEqualTo(new SaveResult.Saved(rig.batches.size(), drops.size()));
          }
        }
      }
      rig.compactFully();
      pinned.forEach(version -> assertThat(rig.read(version)).contains(rig.expected(version)));
      assertThat(rig.read(rig.batches.size() + 1)).isEmpty();
      rig.store.scrub(_ -> {});
    }
  }

  private static long pinAndCheck(StoreFixture rig) {
    long drops = rig.batches.stream().mapToLong(Points::size).sum();
    assertThat(rig.store.pin())
        .isEqualTo(
            new Coverage.Entry(
                StoreFixture.PARTITION,
                rig.batches.size(),
                drops,
                rig.digestAt(rig.batches.size())));
    return rig.batches.size();
  }

  private static void offerAgain(StoreFixture rig, SplittableRandom script) throws IOException {
    if (!rig.batches.isEmpty()) {
      int version = 1 + script.nextInt(rig.batches.size());
      Points same = rig.batches.get(version - 1);
      assertThat(rig.offer("" + version, same))
          .isEqualTo(new SaveResult.Saved(version, same.size()));
      assertThat(rig.offer("" + version, same.concat(same)))
          .isEqualTo(new SaveResult.Conflict(version, same.size()));
    }
  }

  @Test
  void readersSeeTheirVersionWhileBatchesAndMergesGoOn() throws Exception {
    var done = new AtomicBoolean();
    try (var rig = new StoreFixture(Space.GEO, TINY);
        var threads = Executors.newCachedThreadPool()) {
      Callable<Void> reader =
          () -> {
            do {
              long version = rig.store.pin().version();
              assertThat(rig.read(version)).contains(rig.expected(version));
            } while (!done.get());
            return null;
          };
      Callable<Void> merger =
          () -> {
            while (!done.get()) {
              rig.compactFully();
            }
            return null;
          };
      var work = List.of(reader, reader, merger, merger).stream().map(threads::submit).toList();
      try {
        for (int batch = 0; batch < 2000; batch++) {
          rig.add(rig.draw(random, 1 + random.nextInt(20)));
        }
      } finally {
        done.set(true);
      }
      for (Future<Void> each : work) {
        each.get();
      }
    }
  }

  @Test
  void aLeaseOutlivesItsFilesAndItsStore() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, TINY)) {
      rig.add(rig.draw(random, 100));
      try (SnapshotHandle handle = rig.store.read(1).orElseThrow()) {
        rig.store.close();
        assertThat(StoreFixture.filesIn(rig.scratch)).isEmpty();
        assertThat(StoreFixture.count(handle.snapshot().segments())).isEqualTo(rig.expected(1));
      }
    }
  }

  @Test
  void aCheckpointIsUntouchedByWhatComesAfter() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, TINY)) {
      addMany(rig, 25);
      Path checkpoint = rig.checkpoint();
      addMany(rig, 100);
      rig.restore(checkpoint);
      assertThat(rig.store.pin().version()).isEqualTo(25);
      assertThat(rig.read(25)).contains(rig.expected(25));
      assertThat(rig.offer("100", rig.draw(random, 2))).isEqualTo(new SaveResult.Saved(26, 2));
    }
  }

  @Test
  void pinningEveryVersionKeepsTheFilesBounded() throws IOException {
    var fewPins = new StoreSettings(40, 6, 2, TINY.idleAfter(), 10, TINY.pinLifetime(), 0);
    try (var rig = new StoreFixture(Space.GEO, fewPins)) {
      addMany(rig, 8);
      long longSearch = rig.store.pin().version();
      for (int batch = 0; batch < 2000; batch++) {
        addMany(rig, 1);
        rig.store.pin();
        if (batch % 20 == 0) {
          assertThat(rig.read(longSearch)).isPresent();
        }
        assertThat(rig.store.liveRuns()).isLessThan(15);
      }
      assertThat(StoreFixture.filesIn(rig.scratch)).hasSizeLessThan(45);
      assertThat(rig.read(longSearch)).contains(rig.expected(longSearch));
      assertThat(rig.read(1990)).contains(rig.expected(1990));
      assertThat(rig.read(1001)).isEmpty();
    }
  }

  @Test
  void aStalePinGoesOnlyIfItCostsDisk() throws IOException {
    for (long freeBytes : List.of(0L, 1L << 20)) {
      var settings =
          new StoreSettings(40, 6, 2, TINY.idleAfter(), 10, TINY.pinLifetime(), freeBytes);
      try (var rig = new StoreFixture(Space.GEO, settings)) {
        addMany(rig, 50);
        rig.store.pin();
        addMany(rig, 150);
        assertThat(rig.store.statistics().retainedBytes()).isPositive();
        rig.pass(Duration.ofHours(12));
        rig.compactFully();
        assertThat(rig.read(50).isPresent()).isEqualTo(freeBytes > 0);
      }
    }
  }

  @Test
  void aPlanAfterABackfillDoesNotDoubleTheDisk() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, TINY)) {
      for (int batch = 0; batch < 20; batch++) {
        rig.add(rig.draw(random, 50));
      }
      long pinned = rig.store.pin().version();
      rig.add(rig.draw(random, 50));

      rig.compactFully();

      assertThat(rig.store.statistics().runs()).isEqualTo(2);
      assertThat(rig.store.statistics().retainedBytes()).isZero();
      assertThat(rig.read(pinned)).contains(rig.expected(pinned));
    }
  }

  @Test
  void aBackfillGathersMoreRunsBeforeItMergesThem() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, TINY)) {
      int batches = 0;
      while (batches < 100 && !rig.store.compact(() -> 1 << 20, () -> {})) {
        rig.add(rig.draw(random, 2 * TINY.memtableDrops()));
        batches++;
      }
      assertThat(batches).isEqualTo(4 * TINY.busyMergeRatio() + 1);
    }
  }

  @Test
  void aMergeWaitsForRoom() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, TINY)) {
      for (int batch = 0; batch < 5; batch++) {
        rig.add(rig.draw(random, 50));
      }
      assertThat(rig.store.compact(() -> 0, () -> {})).isFalse();
      assertThat(rig.store.compact(() -> 1 << 20, () -> {})).isTrue();
    }
  }

  @Test
  void aBatchInPartsCountsOnceAndOnlyWhenWhole() throws IOException {
    try (var rig = new StoreFixture(Space.EUCLIDEAN_3, TINY)) {
      var parts = new ArrayList<Points>();
      for (int part = 0; part < 3; part++) {
        parts.add(rig.draw(random, 70));
      }
      Points whole = parts.stream().reduce(Points::concat).orElseThrow();
      BatchKey key = StoreFixture.key("large", whole);
      BatchKey rival = StoreFixture.key("large", parts.getFirst());
      for (int index : List.of(2, 0, 0)) {
        assertThat(rig.store.save(new BatchPart(key, index, 3), parts.get(index)))
            .isEqualTo(new SaveResult.Incomplete());
      }
      rig.store.save(new BatchPart(rival, 1, 3), parts.getFirst());
      assertThat(rig.read(rig.store.pin().version())).contains(Map.of());
      addMany(rig, 1);
      rig.restore(rig.checkpoint());

      rig.batches.add(whole);
      for (int index : List.of(1, 0, 1, 2)) {
        assertThat(rig.store.save(new BatchPart(key, index, 3), parts.get(index)))
            .isEqualTo(new SaveResult.Saved(2, 210));
      }
      assertThat(rig.store.save(new BatchPart(rival, 0, 3), parts.getFirst()))
          .isEqualTo(new SaveResult.Conflict(2, 210));
      assertThat(rig.read(rig.store.pin().version())).contains(rig.expected(2));
      assertThat(StoreFixture.filesIn(rig.scratch))
          .noneMatch(file -> file.toString().endsWith("part"));
    }
  }

  @Test
  void abandonedPartsAreForgotten() throws IOException {
    try (var rig = new StoreFixture(Space.GEO, TINY)) {
      for (int batch = 0; batch < 400; batch++) {
        Points drops = rig.draw(random, 3);
        rig.store.save(new BatchPart(StoreFixture.key("" + batch, drops), 0, 2), drops);
      }
      assertThat(StoreFixture.filesIn(rig.scratch)).hasSize(256);
    }
  }

  private void addMany(StoreFixture rig, int batches) throws IOException {
    for (int batch = 0; batch < batches; batch++) {
      rig.add(rig.draw(random, 1 + random.nextInt(5)));
      rig.compactFully();
    }
  }

  @Test
  void everyVersionsDigestOutlivesMergesAndARestart() throws IOException {
    try (var rig = new StoreFixture(Space.EUCLIDEAN_2, StoreFixture.TINY)) {
      for (int batch = 1; batch <= 50; batch++) {
        Points drops = Points.of(rig.space, batch, 0);
        rig.store.save(new BatchPart(StoreFixture.key("" + batch, drops), 0, 1), drops);
        rig.batches.add(drops);
        if (batch == 45) {
          rig.compactFully();
          rig.restore(rig.checkpoint());
        }
      }
      try (SnapshotHandle handle = rig.store.read(50).orElseThrow()) {
        for (long version = 0; version <= 50; version++) {
          assertThat(handle.snapshot().digests().applyAsLong(version))
              .isEqualTo(rig.digestAt(version));
        }
      }
    }
  }
}
