package depot.store;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.index.DatedSegments;
import depot.index.Segment;
import depot.query.HeapBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// A store on a small heap, or on a tight disk.
class ShortOfRoomTest {
  private static final Points LARGE = RemovalsInStoreTest.largeBatch();

  @ParameterizedTest
  @CsvSource({"100000, true", "1000000000, false"})
  void partOfAMonthIsOnTheHeapOnlyIfItFits(
      long heapBytes, boolean mapped, @TempDir Path directory) {
    int[] days = IntStream.range(0, LARGE.size()).map(row -> Days.FIRST + row % 30).toArray();
    Segment whole = Segment.of(new Drops(LARGE, null, null, days));
    var budget = new HeapBudget(heapBytes);
    long spare = budget.spareBytes();
    var scratch = new RunScratch(directory, budget);

    List<Segment> part = DatedSegments.onDays(Segment.open(whole.bytes(), scratch), _ -> ~1);
    assertThat(StoreFixture.count(part))
        .isEqualTo(StoreFixture.count(DatedSegments.onDays(whole, _ -> ~1)));
    assertThat(budget.spareBytes()).isBetween(0L, spare - 1);
    Segment copy =
        scratch
            .write(whole.bytes().byteSize(), sink -> Segment.merge(LARGE.space(), part, sink))
            .segment();
    assertThat(copy.bytes().isMapped()).isEqualTo(mapped);
    assertThat(directory).isEmptyDirectory();
    scratch.discardAll();
    assertThat(budget.spareBytes()).isEqualTo(spare);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1", "1000000000, 2"})
  void aRetractionWhoseViewDoesNotFitIsMerged(long heapBytes, int runs) throws Exception {
    var settings =
        new StoreSettings(
            40,
            6,
            2,
            Duration.ofSeconds(20),
            9,
            Duration.ofMinutes(15),
            0,
            new HeapBudget(heapBytes));
    try (var fixture = new StoreFixture(LARGE.space(), settings)) {
      Points drops = fixture.draw(new SplittableRandom(1), 100);
      fixture.add(drops);
      retractFirst(fixture, drops);
      fixture.store.applyRemovals(2, () -> Long.MAX_VALUE);
      assertThat(fixture.store.liveRuns()).isEqualTo(runs);
      assertThat(fixture.read(2).orElseThrow()).isEmpty();
    }
  }

  @Test
  void aCheckpointDoesNotKeepAVersionThatWasGivenUp() throws Exception {
    try (var fixture = new StoreFixture(LARGE.space(), StoreFixture.TINY)) {
      fixture.add(LARGE);
      var _ = fixture.store.pin();
      retractFirst(fixture, LARGE);
      fixture.compactFully();
      fixture.checkpoint();
      assertThat(fixture.store.checkpointHoldsNeededRoom(() -> 0)).isFalse();

      fixture.pass(Duration.ofMinutes(2));
      fixture.store.compact(() -> 0, () -> {});
      assertThat(fixture.store.wantsCheckpoint()).isTrue();
      assertThat(fixture.store.checkpointHoldsNeededRoom(() -> 0)).isTrue();
      assertThat(fixture.store.checkpointHoldsNeededRoom(() -> Long.MAX_VALUE)).isFalse();
      fixture.checkpoint();
      assertThat(fixture.store.wantsCheckpoint()).isFalse();
    }
  }

  private static void retractFirst(StoreFixture fixture, Points drops) throws IOException {
    fixture
        .store
        .removals()
        .retract(new BatchPart(StoreFixture.key("1", drops), 0, 1), Optional.empty(), drops, false);
  }
}
