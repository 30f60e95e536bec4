package depot.index;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.audit.DropLookup;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.query.DayFilter;
import depot.query.PartitionSnapshot;
import depot.spatial.Area;
import java.lang.foreign.MemorySegment;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DatedSegmentTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int FIRST_DAY = Days.of(LocalDate.of(2023, 12, 20));
  private static final Area TRIANGLE =
      new Area(
          PLANE,
          List.of(new Polygon(List.of(Points.of(PLANE, 0.5, 0.5, 70, 3, 9, 80, 0.5, 0.5)))),
          List.of());

  /// @param side how many values each coordinate takes
  private static Drops draw(Random random, int rows, int side, int days) {
    var drops = new Drops.Builder(PLANE, rows);
    boolean weighted = random.nextBoolean();
    boolean someUndated = random.nextBoolean();
    for (int row = 0; row < rows; row++) {
      long count = random.nextInt(50) == 0 ? random.nextLong(1, 1L << 34) : 1;
      drops.add(
          new double[] {random.nextInt(side), random.nextInt(side)},
          0,
          count,
          weighted ? count * random.nextInt(1, 3_000) : count * Weights.UNIT,
          days == 0 || (someUndated && random.nextInt(9) == 0)
              ? Days.NONE
              : FIRST_DAY + random.nextInt(days));
    }
    return drops.build();
  }

  /// The count and the weight at each place on each day.
  private static Map<List<Number>, List<Long>> totals(List<Drops> parts) {
    var totals = new HashMap<List<Number>, List<Long>>();
    for (Drops part : parts) {
      for (int row = 0; row < part.size(); row++) {
        totals.merge(
            List.of(
                part.places().coordinate(row, 0), part.places().coordinate(row, 1), part.day(row)),
            List.of(part.count(row), part.weight(row)),
            (a, b) -> List.of(a.get(0) + b.get(0), a.get(1) + b.get(1)));
      }
    }
    return totals;
  }

  private static Drops where(Drops drops, IntPredicate wanted) {
    var kept = new Drops.Builder(PLANE, 0);
    IntStream.range(0, drops.size()).filter(wanted).forEach(row -> kept.add(drops, row, row + 1));
    return kept.build();
  }

  private static void assertSame(List<Segment> segments, Drops... expected) {
    assertThat(
            totals(segments.stream().map(Segment::toDrops).toList())
                .equals(totals(List.of(expected))))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 1", "40, 3, 1", "300, 9, 12", "20000, 100, 45", "20000, 30, 500"})
  void mergesDifferencesAndPagesKeepEveryDay(int rows, int side, int days) {
    var random = new Random(rows + days);
    Drops a = draw(random, rows, side, days);
    Drops b = draw(random, rows, side, 2 * days);
    Drops undated = draw(random, rows, side, 0);
    List<Segment> parts = Stream.of(a, b, undated).map(Segment::of).toList();
    Segment all = Segment.of(PLANE, parts);
    all.check();
    assertSame(List.of(all), a, b, undated);
    assertSame(List.of(all.undated()), a.undated(), b.undated(), undated.undated());

    var sink = new HeapSink();
    Segment.difference(
        PLANE,
        List.of(all.clippedTo(TRIANGLE)),
        parts.stream().skip(1).map(part -> part.clippedTo(TRIANGLE)).toList(),
        sink);
    sink.segment().check();
    assertSame(
        List.of(sink.segment()),
        where(a, row -> TRIANGLE.contains(a.places().coordinates(), 2 * row)));

    var pages = new ArrayList<Segment>();
    for (Optional<double[]> after = Optional.empty(); pages.isEmpty() || after.isPresent(); ) {
      pages.add(Segment.page(PLANE, parts, after, 5_000));
      Drops page = pages.getLast().toDrops();
      assertThat(Segment.page(PLANE, List.of(all), after, 5_000).toDrops()).isEqualTo(page);
      after =
          page.size() < 5_000 ? Optional.empty() : Optional.of(page.places().at(page.size() - 1));
    }
    assertSame(pages, a, b, undated);

    DropLookup.Found found = DropLookup.onTheirDays(b, parts.getFirst());
    Map<List<Number>, List<Long>> inA = totals(List.of(a));
    for (int row = 0; row < rows; row++) {
      List<Number> key =
          List.of(b.places().coordinate(row, 0), b.places().coordinate(row, 1), b.day(row));
      assertThat(List.of(found.counts()[row], found.weights()[row]))
          .isEqualTo(inA.getOrDefault(key, List.of(0L, 0L)));
    }
  }

  @Test
  void placesThatASegmentLacksAreLookedUpWithoutADescentForEach() {
    var random = new SplittableRandom(1);
    Segment held = Segment.of(Points.of(PLANE, random.doubles(40_000).toArray()));
    Drops sought = Segment.of(Points.of(PLANE, random.doubles(40_000).toArray())).toDrops();
    var nodesRead = new AtomicInteger();
    var counts = new long[sought.size()];
    DatedSegments.lookUp(
        held.withYieldPoint(nodesRead::incrementAndGet), sought, counts, new long[sought.size()]);

    assertThat(counts).containsOnly(0);
    assertThat(nodesRead).hasValueBetween(1, 2 * sought.size());
  }

  @Test
  void aWindowHasExactlyTheDropsOfItsDays() {
    var random = new Random(1);
    Drops drops = draw(random, 5_000, 40, 120);
    var snapshot = PartitionSnapshot.of(0, 1, List.of(Segment.of(drops)));
    for (int first = FIRST_DAY - 2; first < FIRST_DAY + 122; first++) {
      var filter =
          new DayFilter(
              PLANE,
              first,
              first + random.nextInt(70),
              random.nextBoolean() ? 4095 : random.nextInt(4096),
              random.nextBoolean());
      IntPredicate passes =
          day ->
              day == Days.NONE
                  ? filter.undated()
                  : day >= filter.first()
                      && day <= filter.last()
                      && (filter.monthsOfYear() >> (LocalDate.ofEpochDay(day).getMonthValue() - 1)
                              & 1)
                          == 1;
      assertSame(
          filter.view(snapshot).segments(),
          where(drops, row -> passes.test(drops.day(row))).undated());
    }
  }

  @Test
  void aDropIsNotTakenFromAnotherDay() {
    Drops place = Drops.of(Points.of(PLANE, 1, 1));
    List<Segment> held = List.of(Segment.of(place.on(LocalDate.of(2026, 1, 1))));
    for (Drops other : List.of(place, place.on(LocalDate.of(2026, 1, 2)))) {
      assertThatThrownBy(
              () -> Segment.difference(PLANE, held, List.of(Segment.of(other)), new HeapSink()))
          .hasMessageContaining("more drops are taken");
    }
  }

  /// Disks hold these bytes, so they must never change.
  @Test
  void theBytesOfADatedSegmentAreFixed() {
    LocalDate day = LocalDate.of(2026, 1, 5);
    Drops drops =
        Drops.of(Points.of(Space.GEO, 1, 2, 1, 2, 3, 4, 3, 4))
            .dated(day, day.plusDays(26), day.plusDays(27), null);
    byte[] sample =
        HexFormat.of()
            .parseHex(
                """
                7635f684090701030100000000000000000000000000000000000000000008400000000000001040
                000000000000084000000000000010402c146db644534547010001cddc93fe090701030200000000
                00000052d016a0ffffffff000000000000f03f0000000000000040000000000000f03f0000000000
                0000402d146db6445345470100dfd2d60000000000000000000200a40f7635f68409070103010000
                00000000000000000000000000000000000000084000000000000010400000000000000840000000
                00000010402c146db6445345470100000000005a62020000006889597a74cfc17600020304000000
                0000000014cf9c5a00000000000000000000f03f0000000000000040000000000000084000000000
                0000104039146db6445345470100e019b0fa00000000010000000100000000000000420000000000
                00000000000000000000a00200001000004002000000000000004300000000000000100000000000
                0000a10200000100000001000000000000004200000000000000000000000000000088c4452a0300
                0000ac242891445345470300
                """
                    .replace("\n", ""));

    assertThat(Segment.of(drops).bytes().toArray(JAVA_BYTE)).isEqualTo(sample);
    assertSame(List.of(Segment.open(MemorySegment.ofArray(sample))), drops);
  }

  @Test
  void everyDamagedByteIsNoticed() {
    byte[] bytes = Segment.of(draw(new Random(2), 60, 9, 50)).bytes().toArray(JAVA_BYTE);
    for (int at = 0; at < bytes.length; at++) {
      byte[] damaged = bytes.clone();
      damaged[at] ^= 4;
      assertThatThrownBy(() -> Segment.open(MemorySegment.ofArray(damaged)).check(), "byte %s", at)
          .isInstanceOf(DamagedSegmentException.class);
    }
  }
}
