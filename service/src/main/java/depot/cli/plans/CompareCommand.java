package depot.cli.plans;

import depot.assign.Assigner;
import depot.cli.common.ClusterOptions;
import depot.cli.common.ExitCode;
import depot.cli.common.FileOptions;
import depot.cli.common.InputPaths;
import depot.cli.common.Measure;
import depot.cli.common.ParallelTasks;
import depot.cli.common.PipeSpool;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.cli.plans.PlanComparison.Band;
import depot.cli.plans.PlanComparison.Side;
import depot.client.ClusterConnection;
import depot.client.PartitionClient;
import depot.files.DropFiles;
import depot.formats.DistanceLiteral;
import depot.formats.OutputFile;
import depot.formats.PlanFiles;
import depot.formats.TimeLiteral;
import depot.geometry.Drops;
import depot.plan.Assignment;
import depot.plan.Plan;
import depot.plan.Scope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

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

  @Option(
      names = "--bands",
      split = ",",
      paramLabel = "LENGTH",
      description =
          "Give the share within each of these, such as 10km,25km, or 15min by road (default: about a quarter, half and all of the lesser radius).")
  private List<String> bandTexts = List.of();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Gets comparison.json and changes.csv.")
  private @Nullable Path out;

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
          List.of(out.resolve(PlanComparison.FIGURES), out.resolve(PlanComparison.CHANGES)));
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
    var before = survey(firstDirectory, first, measuredAs, bands);
    var after = survey(secondDirectory, second, measuredAs, bands);
    var ofSecond = new PlanRows(second, PlanRows.Use.TOTALS, described);
    BiConsumer<Integer, Drops> sink =
        (partition, rows) -> {
          if (rows.space() != second.space()) {
            throw new IllegalArgumentException(
                "the drops are of space %s, but the plans are of space %s"
                    .formatted(rows.space(), second.space()));
          }
          int[] inScope =
              IntStream.range(0, rows.size())
                  .filter(row -> ofSecond.includes(partition, rows, row))
                  .toArray();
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
      if (after.totals().drops() == 0) {
        throw new IllegalArgumentException(
            "there are no drops in the partitions, area and dates of " + secondDirectory);
      }
      deliver(
          new PlanComparison(
              new Side(firstDirectory.toString(), first, before.totals()),
              new Side(secondDirectory.toString(), second, after.totals()),
              measuredAs,
              bands,
              SiteChange.between(first, second),
              versions),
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

  private void deliver(PlanComparison comparison, Terminal terminal) throws IOException {
    comparison.lines().forEach(terminal::result);
    Scope scope = comparison.second().plan().question().scope();
    if (!scope.equals(comparison.first().plan().question().scope())) {
      terminal.result(
          "The plans were made for different partitions, areas or dates. These drops are in those of "
              + secondDirectory);
    } else if (!scope.equals(Scope.EVERYTHING)) {
      terminal.result("These are only the drops in the plans' partitions, area and dates");
    }
    if (out != null) {
      Files.createDirectories(out);
      OutputFile.write(out.resolve(PlanComparison.CHANGES), comparison.changesCsv());
      OutputFile.write(out.resolve(PlanComparison.FIGURES), comparison.json());
      terminal.result("The comparison is in " + out);
    }
  }

  private List<Band> bands(Plan measuredAs, Plan first, Plan second) {
    Measure measure = Measure.of(measuredAs);
    double radius =
        Measure.of(first) == Measure.of(second)
            ? Math.min(first.radius(), second.radius())
            : measuredAs.radius();
    List<String> texts =
        !bandTexts.isEmpty() || radius == 0
            ? bandTexts
            : DoubleStream.of(radius / 4, radius / 2, radius)
                .mapToObj(measure::roundLiteral)
                .distinct()
                .toList();
    return texts.stream()
        .map(String::strip)
        .map(text ->
            new Band(
                text,
                measure == Measure.SECONDS
                    ? TimeLiteral.seconds("a band", text)
                    : DistanceLiteral.parse("a band", text).in(measuredAs.space())))
        .sorted(Comparator.comparingDouble(Band::distance))
        .toList();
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

  /// Returns the version at which each partition was read. An old plan's own may be gone.
  private SortedMap<Integer, Long> readCluster(
      ClusterOptions options, Plan second, Terminal terminal, BiConsumer<Integer, Drops> sink)
      throws IOException {
    reading.finishWithoutDrops(terminal);
    var versions = new ConcurrentSkipListMap<Integer, Long>();
    LongConsumer meter =
        terminal.meter("Comparing", second.coverage().drops() + second.dropsLeftOut(), "drops");
    try (ClusterConnection connection = options.connect()) {
      var client = new PartitionClient(connection);
      List<Integer> all = IntStream.range(0, client.confirmedCounts().open()).boxed().toList();
      Scope scope = second.question().scope();
      scope.requireAmong(Set.copyOf(all));
      ParallelTasks.forEach(
          all.stream().filter(scope::includes).toList(),
          threads.here(),
          partition ->
              versions.put(
                  partition,
                  client.exportCurrent(
                      partition,
                      page -> {
                        sink.accept(partition, page.toDrops());
                        meter.accept(page.drops());
                      })));
    }
    return versions;
  }

  private TripSurvey survey(Path directory, Plan plan, Plan measuredAs, List<Band> bands) {
    if (plan.details(Assignment.class).isPresent() && Measure.of(measuredAs) == Measure.SECONDS) {
      throw new IllegalArgumentException(
          "%s assigns drops under a capacity, and those trips cannot be measured by road. To compare its sites alone, score them with 'depot score --roads' first"
              .formatted(directory));
    }
    return new TripSurvey(
        plan,
        Assigner.measuredAs(plan, measuredAs, threads.here()),
        bands.stream().mapToDouble(Band::distance).toArray());
  }
}
