package depot.cli.plans;

import depot.assign.Assigner;
import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.FileOptions;
import depot.cli.common.InputPaths;
import depot.cli.common.Measure;
import depot.cli.common.PipeSpool;
import depot.cli.common.PolygonFiles;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.cli.plans.ReportOptions.Band;
import depot.cli.plans.ServiceReport.Side;
import depot.client.ClusterConnection;
import depot.files.DropFiles;
import depot.files.PolygonReader;
import depot.formats.OutputFile;
import depot.formats.PlanFiles;
import depot.geometry.Drops;
import depot.geometry.Space;
import depot.plan.Assignment;
import depot.plan.ByRoad;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.web.MapPage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/// `depot compare`.
@Command(
    name = "compare",
    description = {
      "Gives two plans side by side on the same drops, and lists the depots that moved, opened and closed.",
      "The drops are those in the second plan's partitions, area and dates; on a cluster, as they are now."
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class CompareCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "DIR",
      description = "The first plan, such as the one in use.")
  private Path firstDirectory;

  @Parameters(index = "1", paramLabel = "DIR", description = "The second plan.")
  private Path secondDirectory;

  @Parameters(index = "2..*", paramLabel = "FILE", description = "As for 'depot plan'.")
  private List<Path> paths = List.of();

  @ArgGroup(exclusive = false)
  private @Nullable ClusterOptions cluster;

  @Mixin private ReportOptions reported;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "Gets comparison.json, changes.csv, the report's tables as CSV, and map.html, which prints.")
  private @Nullable Path out;

  @Mixin private PolygonFiles polygonFiles;
  @Mixin private RowOptions described;
  @Mixin private RoadOptions roads;
  @Mixin private FileOptions reading;
  @Mixin private ThreadsOption threads;

  @Override
  public Integer call() throws IOException {
    if (paths.isEmpty() == (cluster == null)) {
      throw new IllegalArgumentException("give either files of drops or --url");
    }
    if (out != null) {
      InputPaths.requireNotInputs(
          spec,
          "--out",
          Stream.concat(
                  Stream.of(PlanComparison.FIGURES, PlanComparison.CHANGES),
                  ServiceReport.FILES.stream())
              .map(out::resolve)
              .toList());
      PlanOutput.requireWritableAncestor(out);
    }
    Plan first = PlanFiles.read(firstDirectory);
    Plan second = PlanFiles.read(secondDirectory);
    if (first.space() != second.space()) {
      throw new IllegalArgumentException(
          "%s is of space %s, but %s is of space %s"
              .formatted(firstDirectory, first.space(), secondDirectory, second.space()));
    }
    Plan measuredAs = withRoads(Measure.of(second) == Measure.SECONDS ? second : first);
    List<Band> bands = bands(measuredAs, first, second);
    var polygons =
        new PolygonReader(() -> second.space() != Space.GEO, reading.polygons().planes());
    var districts = new Districts(second.space(), reported.districts(polygonFiles, polygons));
    var before = survey(firstDirectory, first, measuredAs, bands, districts);
    var after = survey(secondDirectory, second, measuredAs, bands, districts);
    var ofSecond = new PlanRows(second, PlanRows.Use.TOTALS, described);
    BiConsumer<Integer, Drops> sink =
        (partition, rows) -> {
          if (rows.space() != second.space()) {
            throw new IllegalArgumentException(
                "the drops are of space %s, but the plans are of space %s"
                    .formatted(rows.space(), second.space()));
          }
          int[] inScope = ofSecond.included(partition, rows);
          before.add(rows, inScope);
          after.add(rows, inScope);
        };
    try (Terminal terminal = Terminal.of(spec)) {
      SortedMap<Integer, Long> versions = new TreeMap<>();
      if (cluster == null) {
        readFiles(first, ofSecond, terminal, sink);
      } else {
        versions = readCluster(cluster, second, terminal, sink);
      }
      var sides =
          List.of(
              new Side(firstDirectory.toString(), first, before.totals()),
              new Side(secondDirectory.toString(), second, after.totals()));
      if (sides.getLast().trips().drops() == 0) {
        throw new IllegalArgumentException(
            "there are no drops in the partitions, area and dates of " + secondDirectory);
      }
      deliver(
          new PlanComparison(
              sides.getFirst(),
              sides.getLast(),
              measuredAs,
              bands,
              SiteChange.between(first, second),
              versions),
          new ServiceReport(sides, measuredAs, bands, districts),
          terminal);
      return ExitCode.DONE;
    }
  }

  private Plan withRoads(Plan plan) throws IOException {
    if (cluster != null) {
      try (ClusterConnection connection = cluster.connect()) {
        roads.fetchFor(plan, connection);
      }
    }
    return roads.attachTo(plan);
  }

  private void deliver(PlanComparison comparison, ServiceReport report, Terminal terminal)
      throws IOException {
    comparison.lines().forEach(terminal::result);
    Scope scope = comparison.second().plan().question().scope();
    if (!scope.equals(comparison.first().plan().question().scope())) {
      terminal.result(
          "The plans were made for different partitions, areas or dates. These drops are in those of "
              + secondDirectory);
    } else if (!scope.equals(Scope.EVERYTHING)) {
      terminal.result("These are only the drops in the plans' partitions, area and dates");
    }
    report.tables().forEach(table -> table.firstLines().forEach(terminal::result));
    if (out != null) {
      Files.createDirectories(out);
      OutputFile.write(out.resolve(PlanComparison.CHANGES), comparison.changesCsv());
      OutputFile.write(out.resolve(PlanComparison.FIGURES), comparison.json());
      if (PlanFiles.holdsPlan(out)) {
        terminal.warn(
            "%s holds a plan, so it gets no report or map of the comparison".formatted(out));
      } else {
        ServiceReport.removeFrom(out);
        for (Map.Entry<String, byte[]> file : report.files().entrySet()) {
          OutputFile.write(out.resolve(file.getKey()), file.getValue());
        }
        JsonNode tables =
            ReportTable.toJson(
                Stream.concat(Stream.of(comparison.table()), report.tables().stream()).toList());
        OutputFile.write(
            out.resolve(MapPage.FILE_NAME),
            MapPage.ofComparison(comparison.second().plan(), comparison.first().plan(), tables));
      }
      terminal.result("The comparison is in " + out);
    }
  }

  private List<Band> bands(Plan measuredAs, Plan first, Plan second) {
    Measure measure = Measure.of(measuredAs);
    double radius =
        Measure.of(first) == Measure.of(second)
            ? Math.min(first.radius(), second.radius())
            : measuredAs.radius();
    return reported.bands(measuredAs.space(), measure, radius);
  }

  private void readFiles(
      Plan first, PlanRows ofSecond, Terminal terminal, BiConsumer<Integer, Drops> sink)
      throws IOException {
    try (var spool = new PipeSpool()) {
      DropFiles files =
          ofSecond.open(paths, List.of(secondDirectory, firstDirectory), reading, spool, terminal);
      if (first.details(Assignment.class).isPresent()) {
        new PlanRows(first, PlanRows.Use.ASSIGNMENT, described)
            .requireWeights(files, firstDirectory);
      }
      reading.read(
          files, threads.here(), "Comparing", terminal, chunk -> chunk.byPartition().forEach(sink));
    }
  }

  /// Returns the version at which each partition was read.
  private SortedMap<Integer, Long> readCluster(
      ClusterOptions options, Plan second, Terminal terminal, BiConsumer<Integer, Drops> sink)
      throws IOException {
    reading.finishWithoutDrops(terminal);
    try (ClusterConnection connection = options.connect()) {
      return new CurrentDrops(connection, threads.here(), terminal)
          .read(second, Share.ALL, "Comparing", sink);
    }
  }

  private TripSurvey survey(
      Path directory, Plan plan, Plan measuredAs, List<Band> bands, Districts districts) {
    if (plan.details(Assignment.class).isPresent()
        && !plan.question()
            .rules()
            .find(ByRoad.class)
            .equals(measuredAs.question().rules().find(ByRoad.class))) {
      throw new IllegalArgumentException(
          "%s assigns drops under a capacity, and those trips cannot be measured by road unless both plans are on the same roads. To compare its sites alone, score them with 'depot score --roads' first"
              .formatted(directory));
    }
    return new TripSurvey(
        plan, Assigner.measuredAs(plan, measuredAs, threads.here()), bands, districts);
  }
}
