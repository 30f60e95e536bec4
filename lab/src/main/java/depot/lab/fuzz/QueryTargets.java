package depot.lab.fuzz;

import depot.audit.AuditRequest;
import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.SegmentTargets;
import depot.plan.Coverage;
import depot.query.AncestryQuery;
import depot.query.AreaQuery;
import depot.query.AuditQuery;
import depot.query.CountQuery;
import depot.query.DensityQuery;
import depot.query.DropLookupQuery;
import depot.query.InternalQuerySeeds;
import depot.query.NearestDropsQuery;
import depot.query.NetQuery;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.spatial.Area;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// Surveys, which a data node answers, and their results, which the tree merges.
public final class QueryTargets {
  /// What comes before the segment in a net's bytes.
  private static final int NET_PREFIX_BYTES = 5;

  private static final List<PartitionSnapshot> HOLDINGS =
      Arrays.stream(Space.values()).map(FuzzSeeds::holding).toList();
  private static final List<PartitionQuery<?>> SURVEYS = surveys();

  private QueryTargets() {}

  static List<FuzzTarget> all() {
    return List.of(
        new FuzzTarget(
            "survey",
            IllegalArgumentException.class,
            QueryTargets::answer,
            () -> SURVEYS.stream().map(PartitionQuery::encode).toList()),
        new FuzzTarget(
            "survey-result",
            IllegalArgumentException.class,
            input -> merge(FuzzSeeds.choice(input, SURVEYS), FuzzSeeds.rest(input)),
            () ->
                IntStream.range(0, SURVEYS.size())
                    .mapToObj(i -> FuzzSeeds.choosing(i, result(SURVEYS.get(i))))
                    .toList()));
  }

  /// Every kind, in every space.
  public static List<PartitionQuery<?>> surveys() {
    var surveys = new ArrayList<PartitionQuery<?>>();
    for (Space space : Space.values()) {
      Points points = FuzzSeeds.drops(space, 3);
      var known = Coverage.of(new Coverage.Entry(3, 1, 7));
      surveys.add(new NetQuery(space, 62 * space.axes(), NetQuery.MAX_CELLS));
      surveys.add(
          new NetQuery(
              space,
              NestedGrid.FINEST,
              9,
              known,
              new ZOrderRange(points.select(0), points.select(1))));
      surveys.add(new AncestryQuery(space, List.of(known, Coverage.NONE)));
      surveys.add(new AuditQuery(AuditRequest.tally(points)));
      surveys.add(new AuditQuery(AuditRequest.beyond(points, 0.5)));
      surveys.add(new NearestDropsQuery(points, 0.5));
      surveys.add(new DropLookupQuery(points.concat(FuzzSeeds.extremes(space))));
      var triangle = new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, 0, 0, 9, 0, 9, 9, 0, 0)));
      var area = new Area(space, List.of(), List.of(triangle));
      surveys.add(new AreaQuery<>(area, new CountQuery(space)));
      surveys.add(new AreaQuery<>(area, new AuditQuery(AuditRequest.tally(points))));
    }
    for (Space space : Space.values()) {
      surveys.add(new DensityQuery(space, 0.25, 16));
      surveys.addAll(InternalQuerySeeds.of(space, FuzzSeeds.area(space)));
    }
    return surveys;
  }

  /// Drops in the space of a survey, which its third byte names.
  public static PartitionSnapshot holdingFor(PartitionQuery<?> survey) {
    return HOLDINGS.get(survey.encode()[2]);
  }

  private static void answer(byte[] input) {
    result(PartitionQuery.decode(ByteBuffer.wrap(input)));
  }

  private static <R> byte[] result(PartitionQuery<R> survey) {
    return survey.encodeResult(survey.answer(holdingFor(survey)));
  }

  private static <R> void merge(PartitionQuery<R> survey, byte[] bytes) {
    if (survey instanceof NetQuery && bytes.length > NET_PREFIX_BYTES) {
      SegmentTargets.reseal(bytes, NET_PREFIX_BYTES, bytes.length);
    }
    R result = survey.decodeResult(ByteBuffer.wrap(bytes));
    survey.encodeResult(survey.combine(result, survey.answer(holdingFor(survey))));
  }
}
