package depot.cli.plans;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import depot.cli.common.ExitCode;
import depot.cli.common.FileOptions;
import depot.cli.common.InputPaths;
import depot.cli.common.PipeSpool;
import depot.cli.common.PlanSummaryText;
import depot.cli.common.Terminal;
import depot.cli.common.ThreadsOption;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.DraftFile;
import depot.formats.PlanFiles;
import depot.formats.RowText;
import depot.geometry.Days;
import depot.geometry.Points;
import depot.plan.ByRoad;
import depot.plan.DateWindow;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.plan.SiteLabel;
import depot.query.DayFilter;
import depot.spatial.Area;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/// `depot assign`.
@Command(
    name = "assign",
    description = {
      "Writes the rows of some files, each with the id of its nearest site and the distance to it (in metres for geo, and in seconds by road).",
      "If the given depots have codes of their own, such as DEP-7, the site's is in the column siteCode.",
      "A row that the plan's question leaves out has neither, and says so in the column leftOut."
    },
    mixinStandardHelpOptions = true,
    sortOptions = false)
public final class AssignCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "DIR", description = "As given to 'depot plan --out'.")
  private Path directory;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "As for 'depot plan'.")
  private List<Path> paths;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FILE",
      description = "The CSV file to write.")
  private Path out;

  @Mixin private RoadOptions roads;
  @Mixin private FileOptions reading;

  @Mixin private ThreadsOption threads;

  /// The files are read twice: a bad one then writes nothing, and the header has all their columns.
  @Override
  public Integer call() throws IOException {
    Plan plan = roads.attachTo(PlanFiles.read(directory));
    SiteFinder finder = SiteFinder.of(plan, threads.here());
    try (Terminal terminal = Terminal.of(spec);
        var spool = new PipeSpool()) {
      reading.restoreColumns(paths, directory, terminal);
      DropFiles given = spool.withoutPipes(reading.files(paths));
      DraftFile draft = InputPaths.draftOfOutput(spec, out);
      DropFiles files = reading.withColumnsOfPlan(given, directory, terminal).asTables();
      requireKnownPartitions(files, plan);
      var assignment = new Assignment(plan, finder, columnsOf(files, plan, terminal));
      try (draft) {
        try (CsvWriter csv =
            CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(draft.open())) {
          csv.writeRecord(assignment.header());
          // One file at a time, so that the rows keep their order.
          for (var file : files.byPartition().entrySet()) {
            var one = new DropFiles(new TreeMap<>(Map.ofEntries(file)), files.columns()).asTables();
            reading.readAgain(one, threads.here(), chunk -> assignment.write(chunk, csv));
          }
        }
        Files.move(draft.path(), out, REPLACE_EXISTING);
      }
      terminal.result("%s. They are in %s".formatted(assignment.summary(), out));
      return ExitCode.DONE;
    }
  }

  /// A file's position says nothing of the partition that it was for the plan.
  private static void requireKnownPartitions(DropFiles files, Plan plan) {
    if (files.columns().partition().isPresent()
        || (plan.question().scope().only().isEmpty() && plan.complete())) {
      return;
    }
    for (DropFile file : files.byPartition().values()) {
      if (file.partitionInName().isEmpty()) {
        throw new BadInputException(
            file.toString(),
            "the plan covers only some partitions, and this file is not named for one, as 17.csv is; rename it, or give --partition-column");
      }
    }
  }

  private List<String> columnsOf(DropFiles files, Plan plan, Terminal terminal) throws IOException {
    var byFile = new ConcurrentHashMap<DropFile, Set<String>>();
    reading.read(
        files,
        threads.here(),
        "Reading",
        terminal,
        chunk -> {
          if (chunk.drops().space() != plan.space()) {
            throw new BadInputException(
                chunk.file().toString(),
                "it is of space %s, but the plan is of space %s"
                    .formatted(chunk.drops().space(), plan.space()));
          }
          Set<String> names = byFile.computeIfAbsent(chunk.file(), _ -> new LinkedHashSet<>());
          chunk.texts().forEach(row -> names.addAll(row.names()));
        });
    return files.byPartition().values().stream()
        .flatMap(file -> byFile.getOrDefault(file, Set.of()).stream())
        .distinct()
        .toList();
  }

  /// Takes the chunks one at a time.
  private static final class Assignment {
    private final Plan plan;
    private final List<String> columns;
    private final Scope scope;
    private final Area area;
    private final DayFilter days;
    private final SiteFinder finder;
    private final boolean mayLeaveOut;
    private final boolean hasCodes;
    private long assigned;
    private long beyondRadius;
    private long leftOut;
    private long unreachable;

    Assignment(Plan plan, SiteFinder finder, List<String> columns) {
      this.plan = plan;
      this.columns = columns;
      this.scope = plan.question().scope();
      this.area = new Area(plan.space(), scope.within(), scope.exclude());
      this.days = DayFilter.of(plan.space(), scope.window());
      this.finder = finder;
      this.mayLeaveOut =
          !scope.equals(Scope.EVERYTHING)
              || !plan.complete()
              || plan.details(ByRoad.MapUse.class).isPresent();
      this.hasCodes = plan.labels().stream().anyMatch(label -> !label.code().isEmpty());
    }

    List<String> header() {
      List<String> added = added("site", "distance", "leftOut", "siteCode");
      return RowText.distinctNames(
          Stream.concat(
                  columns.stream().map(name -> added.contains(name) ? "input_" + name : name),
                  added.stream())
              .toList());
    }

    /// The fields that this plan adds to a row, or their names.
    private List<String> added(String site, String distance, String isLeftOut, String code) {
      var fields = new ArrayList<>(List.of(site, distance));
      if (mayLeaveOut) {
        fields.add(isLeftOut);
      }
      if (hasCodes) {
        fields.add(code);
      }
      return fields;
    }

    void write(DropFiles.Chunk chunk, CsvWriter csv) {
      Points drops = chunk.drops().places();
      for (int drop = 0; drop < drops.size(); drop++) {
        RowText row = chunk.texts().get(drop);
        var fields =
            new ArrayList<>(
                row.names().equals(columns)
                    ? row.values()
                    : columns.stream().map(row::get).toList());
        int partition = chunk.partitions()[drop];
        if (!scope.includes(partition)
            || plan.missing().contains(partition)
            || !area.contains(drops.coordinates(), drops.offset(drop))
            || isOutsideWindow(chunk.drops().day(drop))) {
          leftOut++;
          fields.addAll(added("", "", "true", ""));
        } else if (finder.find(drops, drop) instanceof SiteFinder.Trip(int site, double distance)) {
          assigned++;
          beyondRadius += distance > plan.radius() ? 1 : 0;
          SiteLabel label = plan.labels().get(site);
          fields.addAll(
              added(Long.toString(label.id()), Double.toString(distance), "false", label.code()));
        } else {
          unreachable++;
          fields.addAll(added("", "", "true", ""));
        }
        csv.writeRecord(fields);
      }
    }

    /// A row without a date may be a new order, and gets a site unless the plan excluded such.
    private boolean isOutsideWindow(int day) {
      return day == Days.NONE
          ? scope.window().undated() == DateWindow.Undated.EXCLUDE
          : !days.passes(day);
    }

    String summary() {
      return "Assigned %s%s%s%s"
          .formatted(
              PlanSummaryText.count(assigned, "row"),
              beyondRadius == 0
                  ? ""
                  : ", of which %,d are beyond the plan's radius%s"
                      .formatted(
                          beyondRadius,
                          plan.details(PartialCover.Outcome.class).isPresent()
                              ? ""
                              : ", as it was not made for them"),
              leftOut == 0 ? "" : ", and left out %,d, as the plan did".formatted(leftOut),
              unreachable == 0
                  ? ""
                  : ". No site serves %,d more, which are off the map or cut off by road"
                      .formatted(unreachable));
    }
  }
}
