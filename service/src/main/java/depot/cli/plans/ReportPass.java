package depot.cli.plans;

import depot.assign.Assigner;
import depot.cli.common.ClusterOptions;
import depot.cli.common.FileOptions;
import depot.cli.common.Measure;
import depot.cli.common.PipeSpool;
import depot.cli.common.Terminal;
import depot.cli.plans.ReportOptions.Band;
import depot.geometry.Drops;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.DailyCapacities;
import depot.planner.PlanOutcome;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/// The second pass over a new plan's or score's drops, which makes its [ServiceReport].
final class ReportPass implements AutoCloseable {
  private final ReportOptions options;
  private final ServiceOptions service;
  private final FileOptions reading;
  private final Question question;
  private final @Nullable ClusterOptions cluster;
  private final boolean isWanted;
  private final SequencedMap<String, List<Polygon>> districts;
  private final PipeSpool spool = new PipeSpool();

  /// Under a capacity per day, files get it unasked. A cluster would have to export every drop.
  ReportPass(
      ReportOptions options,
      ServiceOptions service,
      FileOptions reading,
      Question question,
      @Nullable ClusterOptions cluster) {
    this.options = options;
    this.service = service;
    this.reading = reading;
    this.question = question;
    this.cluster = cluster;
    isWanted = options.areGiven() || (cluster == null && DailyCapacities.areIn(question));
    if (isWanted && !question.smallerKs().isEmpty()) {
      throw new IllegalArgumentException(
          "a report is of one plan; give one value of k, or report on each plan with 'depot compare'");
    }
    districts = options.districts(service.scope().polygonFiles(), reading.polygons());
  }

  /// One whose drops can be read twice, if they must.
  PlanSource source(List<Path> files, int threads, Terminal terminal) throws IOException {
    return isWanted && cluster == null && !files.isEmpty()
        ? new FilePlanSource(spool.withoutPipes(reading.files(files)), reading, threads, terminal)
        : PlanSource.of(files, reading, cluster, threads, terminal);
  }

  /// Checks the units of the question's lengths and of the bands.
  void requireIn(Space space) {
    service.requireIn(space);
    var _ = options.bands(space, Measure.of(space, question), 0);
  }

  /// Null if none is wanted, or there is no plan.
  ///
  /// @param name the plan's, in the report's files
  @Nullable ServiceReport reportOn(
      PlanSource.Answer answer, String name, PlanSource source, int threads) throws IOException {
    if (!isWanted || !(answer.outcome() instanceof PlanOutcome.Issued(Plan issued))) {
      return null;
    }
    if (source instanceof ClusterPlanSource onCluster) {
      service.roads().fetchFor(issued, onCluster.connection());
    }
    Plan plan = service.roads().attachTo(issued);
    List<Band> bands = options.bands(plan.space(), Measure.of(plan), plan.radius());
    var areas = new Districts(plan.space(), districts);
    var survey = new TripSurvey(plan, Assigner.measuredAs(plan, plan, threads), bands, areas);
    var inScope = new PlanRows(plan, PlanRows.Use.TOTALS, new RowOptions());
    BiConsumer<Integer, Drops> sink =
        (partition, rows) -> survey.add(rows, inScope.included(partition, rows));
    if (source instanceof FilePlanSource inFiles) {
      reading.readAgain(
          inFiles.within(question.scope()), threads, it -> it.byPartition().forEach(sink));
    } else {
      var _ = source.feed(plan, Share.ALL, "Reporting", sink);
    }
    var side = new ServiceReport.Side(name, plan, survey.totals());
    return new ServiceReport(List.of(side), plan, bands, areas);
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
