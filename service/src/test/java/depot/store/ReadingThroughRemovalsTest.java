package depot.store;

import static org.assertj.core.api.Assertions.assertThat;

import depot.RoadMaps;
import depot.audit.AuditRequest;
import depot.audit.AuditResult;
import depot.audit.BandAudit;
import depot.audit.TripAudit;
import depot.coreset.DensityGrid;
import depot.coreset.OccupancyBitmap;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.RoadMap;
import depot.query.AreaFilter;
import depot.query.AuditQuery;
import depot.query.BandQuery;
import depot.query.CountedCellsQuery;
import depot.query.DayFilter;
import depot.query.DensityQuery;
import depot.query.DropLookupQuery;
import depot.query.HeapBudget;
import depot.query.HullQuery;
import depot.query.NearestDropsQuery;
import depot.query.NetQuery;
import depot.query.OccupancyQuery;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.PartitionSummary;
import depot.query.PivotCellsQuery;
import depot.query.SplitBoxesQuery;
import depot.query.StopDemandCache;
import depot.query.StopDemandQuery;
import depot.query.TripQuery;
import depot.spatial.Area;
import depot.spatial.CellBoxes;
import depot.spatial.CellHulls;
import depot.spatial.NestedGrid;
import java.io.IOException;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Holds a store's answers against a plain list of drops, in random histories. `-Dhistories=N` runs
/// more of them.
class ReadingThroughRemovalsTest {
  private static final int JANUARY = Days.monthOf(YearMonth.of(2024, 1));
  private static final RoadMap ROADS = roads();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("histories", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyQuerySeesExactlyTheDropsThatAreLeft(int seed) throws Exception {
    Space space = Space.values()[seed % Space.values().length];
    try (var fixture = new StoreFixture(space, StoreFixture.TINY)) {
      new Story(fixture, seed).play();
    }
  }

  private static RoadMap roads() {
    RoadMaps.Builder roads = new RoadMaps.Builder().maxLeg(1_000);
    for (int stop = 0; stop < 5; stop++) {
      roads.addVertex(stop * 0.003, stop * 0.003, true);
    }
    for (int stop = 0; stop < 5; stop++) {
      roads.addArc(stop, (stop + 1) % 5, 60_000);
    }
    return roads.build(_ -> {});
  }

  private record Row(List<Double> place, long weight, int day) {}

  private record Rectangle(int xAxis, double left, double bottom, double right, double top) {
    boolean holds(Row row) {
      double x = row.place.get(xAxis);
      double y = row.place.get(1 - xAxis);
      return left <= x && x <= right && bottom <= y && y <= top;
    }

    List<Polygon> polygons() {
      return List.of(Polygon.rectangle(left, bottom, right, top));
    }
  }

  private static final class Story {
    private final StoreFixture fixture;
    private final Space space;
    private final SplittableRandom random;
    private final int spread;
    private final boolean dated;
    private final List<Drops> sent = new ArrayList<>();
    private final Map<Integer, List<Row>> left = new TreeMap<>();
    private final Map<Long, List<Row>> pinned = new TreeMap<>();
    private final List<PartitionSummary> summaries = new ArrayList<>();
    private final StopDemandCache stops =
        new StopDemandCache(new HeapBudget(1 << 30), _ -> ROADS.stopIndex().paged());
    private int month = JANUARY;

    Story(StoreFixture fixture, int seed) {
      this.fixture = fixture;
      this.space = fixture.space;
      this.random = new SplittableRandom(seed);
      this.spread = seed / Space.values().length % 6;
      this.dated = random.nextBoolean();
    }

    void play() throws IOException {
      for (int step = 0; step < 30; step++) {
        switch (step < 2 ? -1 : random.nextInt(15)) {
          case 0 -> fixture.store.compact(() -> Long.MAX_VALUE, () -> {});
          case 1 -> fixture.restore(fixture.checkpoint());
          case 2, 3 -> retract(random.nextInt(sent.size()));
          case 4, 5 -> {
            Rectangle erased = rectangle();
            fixture
                .store
                .removals()
                .erase(StoreFixture.digest("e" + step), erased.polygons(), false);
            left.values().forEach(rows -> rows.removeIf(erased::holds));
          }
          case 6 -> {
            int first = Days.firstOf(++month);
            fixture.store.removals().expire(month, false);
            left.values()
                .forEach(rows -> rows.removeIf(it -> it.day != Days.NONE && it.day < first));
          }
          case 7, 8, 9 -> {
            long version = fixture.store.pin().version();
            pinned.put(version, left.values().stream().flatMap(List::stream).toList());
            check(version);
          }
          default -> save();
        }
      }
      fixture.compactFully();
      pinned.keySet().forEach(this::check);
    }

    private double coordinate(int kind) {
      return switch (kind) {
        case 0 -> random.nextInt(-9, 30) / 2_048.0;
        case 1 -> random.nextDouble(-60, 80);
        case 2 -> 32 + random.nextInt(-40, 40) * Math.ulp(16.0);
        case 3 ->
            (random.nextInt(3) - 1)
                * Math.clamp(
                    Math.scalb(random.nextDouble(1, 2), random.nextInt(-340, 64)),
                    Space.MIN_MAGNITUDE,
                    space == Space.GEO ? 89 : Space.MAX_MAGNITUDE);
        case 4 -> -random.nextInt(1, 4) - random.nextInt(50) / 1e6;
        default -> coordinate(random.nextInt(5));
      };
    }

    private Rectangle rectangle() {
      double[] x =
          DoubleStream.generate(() -> coordinate(spread)).distinct().limit(2).sorted().toArray();
      double[] y =
          DoubleStream.generate(() -> coordinate(spread)).distinct().limit(2).sorted().toArray();
      return new Rectangle(space == Space.GEO ? 1 : 0, x[0], y[0], x[1], y[1]);
    }

    private List<Double> place() {
      return Stream.generate(() -> coordinate(spread)).limit(space.axes()).toList();
    }

    private void save() throws IOException {
      List<Row> earlier = left.values().stream().flatMap(List::stream).toList();
      boolean weighted = random.nextBoolean();
      boolean hasDays = dated && random.nextInt(4) > 0;
      var rows = new ArrayList<Row>();
      for (int more = random.nextInt(1, random.nextInt(3) == 0 ? 1_200 : 30); more > 0; more--) {
        rows.add(
            new Row(
                earlier.isEmpty() || random.nextInt(4) > 0 ? place() : any(earlier).place,
                weighted ? random.nextLong(1, 9_000) : 1_000,
                hasDays && random.nextInt(9) > 0
                    ? Days.firstOf(month) + random.nextInt(100)
                    : Days.NONE));
      }
      left.put(sent.size(), rows);
      sent.add(drops(rows));
      fixture.store.save(part(sent.size() - 1), Optional.empty(), sent.getLast());
    }

    private void retract(int batch) throws IOException {
      left.remove(batch);
      fixture
          .store
          .removals()
          .retract(part(batch), Optional.empty(), sent.get(batch), false, EntryRules.STRICT);
    }

    private BatchPart part(int batch) {
      return new BatchPart(StoreFixture.key("" + batch, sent.get(batch).places()), 0, 1);
    }

    private void check(long version) {
      List<Row> rows = Objects.requireNonNull(pinned.get(version));
      try (SnapshotHandle handle = fixture.store.read(version).orElseThrow()) {
        PartitionSnapshot seen = handle.snapshot();
        compareWhatIsKept(seen, plain(version, rows));
        if (random.nextInt(3) == 0) {
          Rectangle within = rectangle();
          seen = new AreaFilter(new Area(space, within.polygons(), List.of())).view(seen);
          rows = rows.stream().filter(within::holds).toList();
        }
        if (dated && random.nextBoolean()) {
          int first = Days.firstOf(month) + random.nextInt(-30, 40);
          int last = first + random.nextInt(70);
          seen = new DayFilter(space, first, last, 0xfff, false).view(seen);
          rows =
              rows.stream()
                  .filter(it -> it.day != Days.NONE && first <= it.day && it.day <= last)
                  .map(it -> new Row(it.place, it.weight, Days.NONE))
                  .toList();
        }
        assertThat(seen.entry().drops()).isEqualTo(rows.size());
        assertThat(totals(exported(seen))).isEqualTo(totals(List.of(drops(rows))));
        if (!rows.isEmpty()) {
          compareQueries(seen, plain(version, rows), drops(rows).places());
        }
      }
    }

    private List<Drops> exported(PartitionSnapshot seen) {
      var pages = new ArrayList<Drops>();
      Optional<double[]> after = Optional.empty();
      while (true) {
        Drops page = Segment.page(space, seen.segments(), after, random.nextInt(1, 900)).toDrops();
        if (page.size() == 0) {
          return pages;
        }
        pages.add(page);
        after = Optional.of(page.places().at(page.size() - 1));
      }
    }

    private void compareWhatIsKept(PartitionSnapshot seen, PartitionSnapshot plain) {
      var net = new NetQuery(space, 70 * space.axes(), 100_000);
      for (PartitionSummary summary : summaries) {
        summary.answer(net, seen).ifPresent(answer -> assertAnswers(net, answer, plain));
      }
      summaries.add(
          PartitionSummary.of(new PartitionSummary.Kind(net.type(), net.level()), space, seen));
      if (space == Space.GEO) {
        var demand = new StopDemandQuery(ROADS.hash(), ROADS.stopIndex().paged(), 1);
        assertAnswers(demand, stops.answer(demand, seen, (_, _) -> Optional.empty()), plain);
      }
    }

    private void compareQueries(PartitionSnapshot seen, PartitionSnapshot plain, Points places) {
      Points sites =
          Segment.of(places.select(random.ints(5, 0, places.size()).toArray())).toDrops().places();
      int level =
          Math.min(
              NestedGrid.FINEST,
              NestedGrid.splitLevel(sites.at(0), 0, sites.at(sites.size() - 1), 0, space.axes())
                  + random.nextInt(9));
      var queries =
          new ArrayList<PartitionQuery<?>>(
              List.of(
                  new NetQuery(space, level, 1_000),
                  new NetQuery(space, NestedGrid.FINEST, random.nextInt(16, 3_000)),
                  new CountedCellsQuery(space, level, random.nextInt(16, 200)),
                  new DropLookupQuery(any(sent).places()),
                  new NearestDropsQuery(any(sent).places().select(0), 1e7),
                  new AuditQuery(AuditRequest.counting(sites)),
                  new DensityQuery(space, 0.25, 64)));
      if (space.axes() == 2) {
        Points everywhere = new Points(space, CellBoxes.everywhere(space).corners());
        Points tight = new Points(space, new CountedCellsQuery(space, 0, 16).answer(plain).boxes());
        int bitmapLevel = 2 * random.nextInt(62, 74);
        List<Long> pages =
            OccupancyBitmap.pagesMeeting(
                new NetQuery(space, bitmapLevel - 12, 100_000).answer(plain), bitmapLevel);
        queries.add(
            new OccupancyQuery(
                space, bitmapLevel, pages.stream().limit(8).toList(), Coverage.NONE));
        queries.add(new SplitBoxesQuery(everywhere, new byte[] {(byte) random.nextInt(15)}));
        queries.add(new PivotCellsQuery(sites));
        queries.add(
            new TripQuery(
                new TripAudit(
                    sites,
                    tight,
                    new int[] {0, sites.size()},
                    IntStream.range(0, sites.size()).toArray())));
        queries.add(new BandQuery(new BandAudit(sites, 0, space == Space.GEO ? 5e6 : 50)));
        var hulls = new HullQuery(space, random.nextInt(-16, 4), random.nextLong(), Coverage.NONE);
        assertThat(keys(hulls.answer(seen)))
            .as("cells with hulls")
            .isEqualTo(keys(hulls.answer(plain)));
      }
      queries.forEach(query -> assertSame(query, seen, plain));
    }

    private static long[] keys(CellHulls hulls) {
      return IntStream.range(0, hulls.size()).mapToLong(hulls::key).toArray();
    }

    private static <R> void assertSame(
        PartitionQuery<R> query, PartitionSnapshot seen, PartitionSnapshot plain) {
      assertAnswers(query, query.answer(seen), plain);
    }

    private static <R> void assertAnswers(
        PartitionQuery<R> query, R answer, PartitionSnapshot plain) {
      assertThat(comparable(query, answer, plain))
          .as("%s", query.type())
          .isEqualTo(comparable(query, query.answer(plain), plain));
    }

    private static <R> Object comparable(
        PartitionQuery<R> query, R answer, PartitionSnapshot plain) {
      return switch (answer) {
        case DensityGrid grid -> grid;
        case AuditResult audit -> withoutTies(audit, plain);
        case TripAudit.Result trips ->
            List.of(
                trips.drops()[0],
                withoutTies(trips.trips(), plain).stream().map(it -> it.subList(0, 4)).toList());
        default -> query.encodeResult(answer);
      };
    }

    /// Of several drops at one distance, any may be named that is left.
    private static List<List<Number>> withoutTies(AuditResult audit, PartitionSnapshot plain) {
      Set<List<Double>> places = StoreFixture.count(plain.segments()).keySet();
      assertThat(audit.findings())
          .allMatch(it -> places.contains(Arrays.stream(it.drop()).boxed().toList()));
      return audit.findings().stream()
          .map(it ->
              List.<Number>of(
                  it.site(), it.sector(), it.distance(), it.nearest(), it.drops(), it.weight()))
          .toList();
    }

    private PartitionSnapshot plain(long version, List<Row> rows) {
      return PartitionSnapshot.of(
          StoreFixture.PARTITION, version, List.of(Segment.of(drops(rows))));
    }

    private Drops drops(List<Row> rows) {
      var drops = new Drops.Builder(space, rows.size());
      rows.forEach(it ->
          drops.add(it.place.stream().mapToDouble(x -> x).toArray(), 0, 1, it.weight, it.day));
      return drops.build();
    }

    /// The count and the weight at each place on each day.
    private static Map<Row, List<Long>> totals(List<Drops> pages) {
      var totals = new HashMap<Row, List<Long>>();
      for (Drops page : pages) {
        for (int row = 0; row < page.size(); row++) {
          totals.merge(
              new Row(Arrays.stream(page.places().at(row)).boxed().toList(), 0, page.day(row)),
              List.of(page.count(row), page.weight(row)),
              (a, b) -> List.of(a.get(0) + b.get(0), a.get(1) + b.get(1)));
        }
      }
      return totals;
    }

    private <T> T any(List<T> items) {
      return items.get(random.nextInt(items.size()));
    }
  }
}
