package depot.lab.fuzz;

import depot.audit.AuditRequest;
import depot.audit.BandAudit;
import depot.audit.TripAudit;
import depot.coreset.HullExtractor;
import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.SegmentTargets;
import depot.plan.Coverage;
import depot.query.AncestryQuery;
import depot.query.AreaFilter;
import depot.query.AuditQuery;
import depot.query.BandQuery;
import depot.query.CountQuery;
import depot.query.CountedCellsQuery;
import depot.query.DensityQuery;
import depot.query.DropLookupQuery;
import depot.query.HullQuery;
import depot.query.InternalQuerySeeds;
import depot.query.NearestDropsQuery;
import depot.query.NetQuery;
import depot.query.OccupancyQuery;
import depot.query.OutermostDropsQuery;
import depot.query.PackedQuery;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.query.PivotCellsQuery;
import depot.query.ShrinkBoxesQuery;
import depot.query.SplitBoxesQuery;
import depot.query.TripQuery;
import depot.query.WeightedQuery;
import depot.spatial.Area;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// Queries, which a data node answers, and their results, which the tree merges.
public final class QueryTargets {
  /// What comes before the segment in a net's bytes.
  private static final int NET_PREFIX_BYTES = 5;

  private static final List<PartitionSnapshot> HOLDINGS =
      Arrays.stream(Space.values()).map(FuzzSeeds::holding).toList();
  private static final List<PartitionQuery<?>> QUERIES = queries();

  private QueryTargets() {}

  static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "query",
            IllegalArgumentException.class,
            QueryTargets::answer,
            () -> QUERIES.stream().map(PartitionQuery::encode).toList()),
        new FuzzTarget(
            "query-result",
            IllegalArgumentException.class,
            input -> merge(FuzzSeeds.choice(input, QUERIES), FuzzSeeds.rest(input)),
            () ->
                IntStream.range(0, QUERIES.size())
                    .mapToObj(i -> FuzzSeeds.choosing(i, result(QUERIES.get(i))))
                    .toList()));
  }

  /// Every kind, in every space.
  public static List<PartitionQuery<?>> queries() {
    var queries = new ArrayList<PartitionQuery<?>>();
    for (Space space : Space.values()) {
      Points points = FuzzSeeds.drops(space, 3);
      var known = Coverage.of(new Coverage.Entry(3, 1, 7));
      queries.add(new NetQuery(space, 62 * space.axes(), NetQuery.MAX_CELLS));
      queries.add(
          new NetQuery(
              space,
              NestedGrid.FINEST,
              9,
              known,
              new ZOrderRange(points.select(0), points.select(1))));
      queries.add(new AncestryQuery(space, List.of(known, Coverage.NONE)));
      queries.add(new AuditQuery(AuditRequest.counting(points)));
      queries.add(new AuditQuery(AuditRequest.beyond(points, 0.5)));
      queries.add(new NearestDropsQuery(points, 0.5));
      if (space != Space.GEO) {
        queries.add(
            new OutermostDropsQuery(
                points, 64 * space.axes(), new byte[points.coordinates().length]));
      }
      queries.add(new DropLookupQuery(points.concat(FuzzSeeds.extremes(space))));
      var triangle = new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, 0, 0, 9, 0, 9, 9, 0, 0)));
      var area = new Area(space, List.of(), List.of(triangle));
      queries.add(new AreaFilter(area).around(new CountQuery(space)));
      queries.add(new AreaFilter(area).around(new AuditQuery(AuditRequest.counting(points))));
    }
    for (Space space : Space.values()) {
      queries.add(new DensityQuery(space, 0.25, 16));
      queries.add(new WeightedQuery(space));
      queries.add(new CountedCellsQuery(space, NestedGrid.FINEST, 16));
      if (space.axes() == 2) {
        queries.add(new OccupancyQuery(space, 134, List.of(0L, -1L), Coverage.NONE));
        queries.add(new HullQuery(space, 1, HullExtractor.ALL_SLICES, Coverage.NONE));
      }
      queries.addAll(InternalQuerySeeds.of(space, FuzzSeeds.area(space)));
    }
    for (Space space : List.of(Space.GEO, Space.EUCLIDEAN_2)) {
      Points boxes = Points.of(space, -80, -80, -0.5, -0.5, 0, 0, 80, 80);
      queries.add(new SplitBoxesQuery(boxes, new byte[] {0, 14}));
      queries.add(new ShrinkBoxesQuery(boxes, new long[] {1, 2_000}));
      queries.add(new PivotCellsQuery(boxes));
      queries.add(new PackedQuery<>(space, new PivotCellsQuery(boxes)));
      queries.add(
          new TripQuery(
              new TripAudit(
                  FuzzSeeds.drops(space, 3), boxes, new int[] {0, 1, 3}, new int[] {2, 0, 1})));
      queries.add(new BandQuery(new BandAudit(FuzzSeeds.drops(space, 3), 0, 0.5)));
    }
    return queries;
  }

  /// Drops in the space of a query, which its third byte names.
  public static PartitionSnapshot holdingFor(PartitionQuery<?> query) {
    return HOLDINGS.get(query.encode()[2]);
  }

  private static void answer(byte[] input) {
    result(PartitionQuery.decode(ByteBuffer.wrap(input)));
  }

  private static <R> byte[] result(PartitionQuery<R> query) {
    return query.encodeResult(query.answer(holdingFor(query)));
  }

  private static <R> void merge(PartitionQuery<R> query, byte[] bytes) {
    if (query instanceof NetQuery && bytes.length > NET_PREFIX_BYTES) {
      SegmentTargets.reseal(bytes, NET_PREFIX_BYTES, bytes.length);
    }
    R result = query.decodeResult(ByteBuffer.wrap(bytes));
    query.encodeResult(query.combine(result, query.answer(holdingFor(query))));
  }
}
