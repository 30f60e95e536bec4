package depot.cut;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.coreset.HullExtractor;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.HullQuery;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.PartitionSnapshot.Layer;
import depot.search.Deadline;
import depot.search.HullSource.HullSummary;
import depot.spatial.CellHulls;
import depot.spatial.HullBuilder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// The hulls of grid cells, from the segments through the query to the planner's cache.
class HullSummaryTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final HullQuery UNIT_CELLS =
      new HullQuery(PLANE, 0, HullExtractor.ALL_SLICES, Coverage.NONE);

  /// A radius for which the cells have side 1.
  private static final double RADIUS = 5;

  /// Drops in a disc, whose rim cuts cells at every angle.
  private static Points disc(double x, double y, double radius, int drops, long seed) {
    var random = new SplittableRandom(seed);
    var points = new Points.Builder(PLANE);
    for (int i = 0; i < drops; i++) {
      double distance = radius * Math.sqrt(random.nextDouble());
      double angle = random.nextDouble(2 * Math.PI);
      points.add(new double[] {y + distance * Math.sin(angle), x + distance * Math.cos(angle)}, 0);
    }
    return points.build();
  }

  private static CellHulls hullsOf(Points drops) {
    return UNIT_CELLS.answer(PartitionSnapshot.of(0, 1, List.of(Segment.of(drops))));
  }

  /// Two convex sets are close if their support functions are, in every direction.
  @ParameterizedTest
  @ValueSource(ints = {100, 5_000, 200_000})
  void eachHullIsCloseToThatOfItsCellsDrops(int count) {
    Points drops = disc(0.3, -0.4, 4, count, count);
    int directions = 32;
    Map<Long, double[]> supports = new HashMap<>();
    for (int i = 0; i < count; i++) {
      double x = drops.coordinate(i, 1);
      double y = drops.coordinate(i, 0);
      double[] support =
          supports.computeIfAbsent(
              CellHulls.keyOf((int) Math.floor(x), (int) Math.floor(y)),
              _ -> IntStream.range(0, directions).mapToDouble(_ -> -9).toArray());
      Arrays.setAll(support, d -> Math.max(support[d], along(d, x, y)));
    }
    CellHulls hulls = hullsOf(drops);
    assertThat(hulls.size()).isEqualTo(supports.size());
    for (int cell = 0; cell < hulls.size(); cell++) {
      for (int direction = 0; direction < directions; direction++) {
        double reach = -9;
        for (int i = 0; i < hulls.vertexCount(cell); i++) {
          char vertex = hulls.vertex(cell, i);
          double x = hulls.column(cell) + (HullBuilder.x(vertex) + 0.5) / 256;
          double y = hulls.row(cell) + (HullBuilder.y(vertex) + 0.5) / 256;
          reach = Math.max(reach, along(direction, x, y));
        }
        // Snapping and simplifying may lose 3 sub-cells. A crowded cell's box may add up to 24.
        double excess = 256 * (reach - requireNonNull(supports.get(hulls.key(cell)))[direction]);
        assertThat(excess).isBetween(-3.0, count > 5_000 ? 25 : 1.0);
      }
    }
  }

  @Test
  void aCellWithACrowdedRoadIsNotReadInFull() {
    var reads = new AtomicLong();
    var road = new double[2 * 500_000];
    Arrays.setAll(road, i -> ((i >> 1) + 0.5) / 500_000 * (i % 2 == 0 ? 0.7 : 1));
    Segment segment = Segment.of(Points.of(PLANE, road)).withYieldPoint(reads::incrementAndGet);
    CellHulls hulls = HullExtractor.of(segment, 0, HullExtractor.ALL_SLICES, 1);
    assertThat(hulls.vertexCount(0)).isEqualTo(2);
    assertThat(reads).as("nodes read, of over 8,000").hasValueLessThan(1_000);
  }

  private static double along(int direction, double x, double y) {
    return x * Math.cos(direction * Math.PI / 16) + y * Math.sin(direction * Math.PI / 16);
  }

  @Test
  void anyTreeMergesToTheSameHullsThroughTheirBytes() {
    var random = new SplittableRandom(1);
    List<CellHulls> parts =
        IntStream.range(0, 12).mapToObj(i -> hullsOf(disc(i, -i, 6, 50 << (i / 2), i))).toList();
    CellHulls inOrder = parts.stream().reduce(UNIT_CELLS.emptyResult(), UNIT_CELLS::combine);
    for (int tree = 0; tree < 20; tree++) {
      var pending = new ArrayList<>(parts);
      while (pending.size() > 1) {
        CellHulls left = pending.remove(random.nextInt(pending.size()));
        CellHulls right = pending.remove(random.nextInt(pending.size()));
        byte[] bytes = UNIT_CELLS.encodeResult(UNIT_CELLS.combine(left, right));
        pending.add(UNIT_CELLS.decodeResult(ByteBuffer.wrap(bytes)));
      }
      assertThat(pending).containsExactly(inOrder);
    }
  }

  @Test
  void slicesPartitionTheCells() {
    Segment segment = Segment.of(disc(0, 0, 100, 50_000, 1));
    CellHulls half = HullExtractor.of(segment, 0, 0xffffffffL, 1 << 20);
    CellHulls rest = HullExtractor.of(segment, 0, ~0xffffffffL, 1 << 20);
    CellHulls all = HullExtractor.of(segment, 0, HullExtractor.ALL_SLICES, 1 << 20);
    assertThat(half.merge(rest, 1 << 20)).isEqualTo(all);
    assertThat((double) half.size() / all.size()).isBetween(0.4, 0.6);
  }

  @Test
  void tooManyCellsOrTooDistantOnesOverflow() {
    CellHulls many = hullsOf(disc(0, 0, 1e4, HullQuery.MAX_CELLS + 1_000, 1));
    CellHulls few = hullsOf(disc(0, 0, 9, 99, 1));
    assertThat(many.overflows()).isTrue();
    assertThat(UNIT_CELLS.combine(few, many).overflows()).isTrue();
    assertThat(few.merge(hullsOf(disc(50, 0, 9, 99, 1)), few.size()).overflows()).isTrue();
    assertThat(hullsOf(Points.of(PLANE, 0, 1e18)).overflows()).isTrue();
    assertThat(UNIT_CELLS.decodeResult(ByteBuffer.wrap(UNIT_CELLS.encodeResult(many))))
        .isEqualTo(CellHulls.OVERFLOW);
  }

  @Test
  void theQuerySurvivesItsBytesAndATruncatedResultIsRefused() {
    var query = new HullQuery(Space.GEO, -4, 0b101, Coverage.of(new Coverage.Entry(3, 7, 9)));
    assertThat(PartitionQuery.decode(ByteBuffer.wrap(query.encode()))).isEqualTo(query);
    byte[] bytes = UNIT_CELLS.encodeResult(hullsOf(disc(0, 0, 3, 99, 1)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> UNIT_CELLS.decodeResult(ByteBuffer.wrap(bytes, 0, bytes.length - 1)));
  }

  @Test
  void aLaterCutShowsANewPlaceWithoutReadingOldSegments() {
    var reads = new AtomicLong();
    var old =
        new Layer(Segment.of(disc(0, 0, 20, 200_000, 1)).withYieldPoint(reads::incrementAndGet), 1);
    var young = new Layer(Segment.of(Points.of(PLANE, 500.5, -700.5)), 2);
    var cache = new HullCache();
    CellHulls before = fetch(cache, old).orElseThrow().hulls();
    reads.set(0);
    CellHulls after = fetch(cache, old, young).orElseThrow().hulls();
    assertThat(reads).hasValue(0);
    assertThat(after.size()).isEqualTo(before.size() + 1);
    assertThat(IntStream.range(0, after.size()).mapToLong(after::key))
        .contains(CellHulls.keyOf(-701, 500));
    assertThat(fetch(cache, old).orElseThrow().hulls()).isEqualTo(before);
  }

  @Test
  void sparseDropsGiveNoHulls() {
    assertThat(fetch(new HullCache(), new Layer(Segment.of(disc(0, 0, 60, 100_000, 1)), 1)))
        .isEmpty();
  }

  /// Only the last partition has a far drop, and only its reads are counted.
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFewPartitionsServeOnlyIfTheyAreLikeAllOthers(boolean alike) {
    var reads = new AtomicLong();
    Points far = Points.of(PLANE, 500.5, -700.5);
    var snapshots = new ArrayList<PartitionSnapshot>();
    for (int partition = 0; partition < 3; partition++) {
      Points own = disc(alike ? 0 : 40 * partition, 0, 16, 250_000, partition);
      snapshots.add(PartitionSnapshot.of(partition, 1, List.of(Segment.of(own))));
    }
    Segment last = Segment.of(disc(0, 0, 16, 100_000, 3).concat(far));
    snapshots.add(PartitionSnapshot.of(3, 1, List.of(last.withYieldPoint(reads::incrementAndGet))));
    var drops = new LocalDropSource(PLANE, snapshots, ForkJoinPool.commonPool());
    Deadline clock = Deadline.after(600, System::nanoTime);
    var cut = new Cut(drops, drops.pin(clock), clock, 600);
    CellHulls all = cut.ask(UNIT_CELLS);
    long readsOfAll = reads.getAndSet(0);

    CellHulls hulls =
        new HullCache()
            .sourceFor(cut, 1 << 16, () -> far)
            .fetch(RADIUS, 200, 0.5, false)
            .orElseThrow()
            .hulls();

    assertThat(hulls.size()).isBetween(all.size() * 99 / 100, all.size());
    assertThat(hulls.fullShare()).isGreaterThan(0.98 * all.fullShare());
    assertThat(IntStream.range(0, hulls.size()).mapToLong(hulls::key))
        .contains(CellHulls.keyOf(-701, 500));
    assertThat(reads.get() < readsOfAll / 2).as("%s of %s", reads, readsOfAll).isEqualTo(alike);
  }

  private static Optional<HullSummary> fetch(HullCache cache, Layer... layers) {
    var snapshot = new PartitionSnapshot(0, layers.length, List.of(layers));
    var drops = new LocalDropSource(PLANE, List.of(snapshot), ForkJoinPool.commonPool());
    Deadline clock = Deadline.after(600, System::nanoTime);
    return cache
        .sourceFor(new Cut(drops, drops.pin(clock), clock, 600), 1 << 16, () -> Points.of(PLANE))
        .fetch(RADIUS, 20, 0.5, false);
  }
}
