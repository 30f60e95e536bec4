package depot.lab.fuzz;

import depot.audit.Audit;
import depot.geometry.Area;
import depot.geometry.Grid;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.SegmentTargets;
import depot.plan.Coverage;
import depot.plan.survey.AncestrySurvey;
import depot.plan.survey.AreaSurvey;
import depot.plan.survey.AuditSurvey;
import depot.plan.survey.CensusSurvey;
import depot.plan.survey.DensitySurvey;
import depot.plan.survey.HiddenSurveys;
import depot.plan.survey.Holding;
import depot.plan.survey.NearestSurvey;
import depot.plan.survey.NetSurvey;
import depot.plan.survey.RollCallSurvey;
import depot.plan.survey.Survey;
import depot.summary.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/// Surveys, which a data node answers, and their results, which the tree merges.
public final class SurveyTargets {
  /// What comes before the segment in a net's bytes.
  private static final int NET_PREFIX_BYTES = 5;

  private static final List<Holding> HOLDINGS =
      Arrays.stream(Space.values()).map(Samples::holding).toList();
  private static final List<Survey<?>> SURVEYS = surveys();

  private SurveyTargets() {}

  static List<Target> all() {
    return List.of(
        new Target(
            "survey",
            IllegalArgumentException.class,
            SurveyTargets::answer,
            () -> SURVEYS.stream().map(Survey::encode).toList()),
        new Target(
            "survey-result",
            IllegalArgumentException.class,
            input -> merge(Samples.choice(input, SURVEYS), Samples.rest(input)),
            () ->
                IntStream.range(0, SURVEYS.size())
                    .mapToObj(i -> Samples.choosing(i, result(SURVEYS.get(i))))
                    .toList()));
  }

  /// Every kind, in every space.
  public static List<Survey<?>> surveys() {
    var surveys = new ArrayList<Survey<?>>();
    for (Space space : Space.values()) {
      Points points = Samples.drops(space, 3);
      var known = Coverage.of(new Coverage.Entry(3, 1, 7));
      surveys.add(new NetSurvey(space, 62 * space.axes(), NetSurvey.MOST_CELLS));
      surveys.add(
          new NetSurvey(
              space, Grid.FINEST, 9, known, new Slice(points.select(0), points.select(1))));
      surveys.add(new AncestrySurvey(space, List.of(known, Coverage.NONE)));
      surveys.add(new AuditSurvey(Audit.tally(points)));
      surveys.add(new AuditSurvey(Audit.beyond(points, 0.5)));
      surveys.add(new NearestSurvey(points, 0.5));
      surveys.add(new RollCallSurvey(points.concat(Samples.extremes(space))));
      var triangle = new Polygon(List.of(Points.of(Space.EUCLIDEAN_2, 0, 0, 9, 0, 9, 9, 0, 0)));
      var area = new Area(space, List.of(), List.of(triangle));
      surveys.add(new AreaSurvey<>(area, new CensusSurvey(space)));
      surveys.add(new AreaSurvey<>(area, new AuditSurvey(Audit.tally(points))));
    }
    for (Space space : Space.values()) {
      surveys.add(new DensitySurvey(space, 0.25, 16));
      surveys.addAll(HiddenSurveys.of(space, Samples.area(space)));
    }
    return surveys;
  }

  /// Drops in the space of a survey, which its third byte names.
  public static Holding holdingFor(Survey<?> survey) {
    return HOLDINGS.get(survey.encode()[2]);
  }

  private static void answer(byte[] input) {
    result(Survey.decode(ByteBuffer.wrap(input)));
  }

  private static <R> byte[] result(Survey<R> survey) {
    return survey.encodeResult(survey.answer(holdingFor(survey)));
  }

  private static <R> void merge(Survey<R> survey, byte[] bytes) {
    if (survey instanceof NetSurvey && bytes.length > NET_PREFIX_BYTES) {
      SegmentTargets.reseal(bytes, NET_PREFIX_BYTES, bytes.length);
    }
    R result = survey.decodeResult(ByteBuffer.wrap(bytes));
    survey.encodeResult(survey.combine(result, survey.answer(holdingFor(survey))));
  }
}
