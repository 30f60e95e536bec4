package depot.cli.common;

import depot.files.DropFile;
import depot.files.DropFiles;
import depot.files.FileColumns;
import depot.files.PolygonReader;
import depot.files.ReadOptions;
import depot.files.ReferenceSystemCheck;
import depot.files.RejectsFile;
import depot.formats.BadInputException;
import depot.formats.ColumnMapping;
import depot.formats.DateSource;
import depot.formats.OutputFile;
import depot.formats.ParsedRows;
import depot.formats.PlanFiles;
import depot.formats.RejectedRow;
import depot.formats.RowRules;
import depot.geometry.Space;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/// How to read files of drops, the same for every command that does.
public final class FileOptions {
  /// How a plan's `sites.csv` begins, wherever it has been copied.
  private static final Pattern HEADER_OF_SITES =
      Pattern.compile(
          "(lat,lon|x,y(,z(,w)?)?),drops,radius,(fixed,)?id(,.*)?"
              + "|lat,lon,(fixed,)?id,(.*,)?townDistance,unit(,.*)?");

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = "--columns",
      paramLabel = "AXIS=NAME,...",
      description =
          "The coordinates' columns, if not named as usual: lat=pickup_lat,lon=pickup_lng.")
  private String coordinates = "";

  @Option(
      names = "--partition-column",
      paramLabel = "NAME",
      description =
          "The column with each row's partition, a number (default: a file is a partition).")
  private @Nullable String partition;

  @Option(
      names = "--count-column",
      paramLabel = "NAME",
      description = "The column that says how many drops each row stands for (default: one).")
  private @Nullable String count;

  @Option(
      names = "--weight-column",
      paramLabel = "NAME",
      description =
          "The column with each row's weight, such as parcels or kilograms, to a thousandth (default: a drop weighs 1).")
  private @Nullable String weight;

  @Option(
      names = "--date-column",
      paramLabel = "NAME",
      description = "The column with each row's date or timestamp (default: drops have no date).")
  private @Nullable String dateColumn;

  @Option(
      names = "--date-format",
      paramLabel = "PATTERN",
      description =
          "How those are written, if that is ambiguous: such as dd/MM/yyyy, or excel, epoch-days, epoch-seconds or epoch-millis.")
  private @Nullable String dateFormat;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description =
          "Take the days of timestamps in this zone, such as America/Chicago (default: in their own; instants that have none need it).")
  private @Nullable String timeZone;

  @Option(
      names = "--date",
      paramLabel = "DAY",
      description = "In place of a column: the day of every row, such as 2026-12-31.")
  private @Nullable String date;

  @Option(
      names = "--rejects",
      paramLabel = "FILE",
      description =
          "Set bad rows aside in this file, NAME.csv or NAME.csv.gz, with their reasons (default: a bad row is an error).")
  private @Nullable Path rejects;

  @Mixin private RowLimits limits = new RowLimits();

  private final List<RejectedRow> rejectedSites = new ArrayList<>();
  private final List<String> warningsOfSites = new ArrayList<>();
  private final ReferenceSystemCheck systems = new ReferenceSystemCheck();
  private final SitesInDegreesCheck sitesInDegrees = new SitesInDegreesCheck();
  private final List<RowTally.Count> siteCounts = new ArrayList<>();
  private final Map<DropFile, FileColumns> columnsByFile = new ConcurrentHashMap<>();
  private final Map<DropFile, RowRules.Edition> editions = new ConcurrentHashMap<>();
  private TargetSpace target = new TargetSpace(Optional::empty);
  private boolean dropsDecideSpace = true;
  private RowTally tally = new RowTally();

  /// Says where the drops are, before sites and polygons are read into their space.
  public void readFor(List<Path> paths, @Nullable ClusterOptions cluster) {
    target =
        new TargetSpace(
            cluster != null
                ? TargetSpace.of(cluster)
                : () ->
                    paths.isEmpty()
                        ? Optional.empty()
                        : DropFiles.of(paths, columns()).peekSpace());
  }

  /// Says which space a cluster or a plan has, so that the drops are read into it too.
  public void readInto(TargetSpace.Lookup space) {
    target = new TargetSpace(space);
    dropsDecideSpace = false;
  }

  public DropFiles files(List<Path> paths) throws IOException {
    limits.requireValid();
    DropFiles files = DropFiles.of(paths, columns());
    for (DropFile file : files.byPartition().values()) {
      if (rejects != null
          && Files.exists(rejects)
          && Files.exists(file.path())
          && Files.isSameFile(rejects, file.path())) {
        throw new BadInputException(
            rejects.toString(), "it is among the files of drops, so bad rows cannot go there");
      }
    }
    if (rejects != null) {
      InputPaths.requireNotAnInput(command, "--rejects", rejects);
    }
    return files;
  }

  public PolygonReader polygons() {
    return new PolygonReader(target, systems);
  }

  public ColumnMapping columns() {
    return ColumnMapping.parse(coordinates, Optional.ofNullable(partition))
        .withCount(Optional.ofNullable(count))
        .withWeight(Optional.ofNullable(weight))
        .withDates(
            DateSource.of(
                Optional.ofNullable(dateColumn),
                Optional.ofNullable(dateFormat),
                Optional.ofNullable(date),
                Optional.ofNullable(timeZone)));
  }

  public LocalDate today() {
    return LocalDate.now(
        timeZone == null ? ZoneId.systemDefault() : DateSource.parseZone(timeZone));
  }

  /// Reads a table of sites in order: by `--columns` if it has those, and otherwise by the usual
  /// names, as always for a plan's own. Its bad rows go to `--rejects` too.
  public Space readSites(Path file, Consumer<DropFiles.Chunk> sink) {

    try (var spool = new PipeSpool()) {
      DropFiles given = spool.withoutPipes(DropFiles.of(List.of(file)));
      DropFile table = given.byPartition().firstEntry().getValue();
      if (isOfPlan(table)) {
        editions.put(table, RowRules.Edition.LITERAL);
      } else if (!coordinates.isEmpty()) {
        try {
          return readSites(given, ColumnMapping.parse(coordinates, Optional.empty()), sink);
        } catch (BadInputException bad) {
          if (bad.fault() != BadInputException.Fault.COLUMNS) {
            throw bad;
          }
        }
      }
      return readSites(
          given,
          ColumnMapping.DEFAULT,
          editions.containsKey(table) ? sink : sink.andThen(sitesInDegrees::add));
    } catch (BadInputException bad) {
      throw withAdvice(bad);
    } catch (IOException e) {
      throw BadInputException.unreadable(file.toString(), e);
    }
  }

  /// Whether [#readSites] has found that depot wrote the file.
  public boolean isOwn(DropFile sites) {
    return editions.get(sites) == RowRules.Edition.LITERAL;
  }

  private static boolean isOfPlan(DropFile file) throws IOException {
    return (PlanFiles.holdsPlan(file.path().resolveSibling("")) && PlanFiles.isOfPlan(file.path()))
        || HEADER_OF_SITES.matcher(file.firstLine()).matches()
        || PlanFiles.beginsLikeGeoJsonOfSites(file.start());
  }

  private Space readSites(DropFiles file, ColumnMapping columns, Consumer<DropFiles.Chunk> sink) {
    DropFiles table = new DropFiles(file.byPartition(), columns).asTables();
    var counts = new RowTally();
    Space space =
        table.read(
            1,
            systems.andThen(sink),
            options(
                target,
                warningsOfSites::add,
                (part, rows) -> {
                  counts.add(part, rows);
                  rejectedSites.addAll(rows.rejects());
                }));
    siteCounts.add(counts.total());
    return space;
  }

  private ReadOptions options(
      BooleanSupplier planar, Consumer<String> warnings, BiConsumer<DropFile, ParsedRows> parsed) {
    return new ReadOptions(
        rejects != null,
        file -> editions.getOrDefault(file, RowRules.Edition.CURRENT),
        planar,
        warnings,
        parsed);
  }

  private ReadOptions optionsForDrops(
      Consumer<String> warnings, BiConsumer<DropFile, ParsedRows> parsed) {
    return options(dropsDecideSpace ? () -> false : target, warnings, parsed);
  }

  /// For drops in a cluster, where the options can apply only to tables of sites.
  public void finishWithoutDrops(Terminal terminal) throws IOException {
    sitesInDegrees.requireNoGeometry();
    warningsOfSites.forEach(terminal::warn);
    if (!siteCounts.isEmpty()
        && partition == null
        && count == null
        && weight == null
        && timeZone == null
        && columns().dates().equals(DateSource.NONE)
        && !limits.statesRows()) {
      if (rejects != null) {
        InputPaths.requireNotAnInput(command, "--rejects", rejects);
        try (var aside = open(rejects)) {
          aside.add(rejectedSites);
        }
        report(terminal);
      }
    } else if (!columns().equals(ColumnMapping.DEFAULT)
        || timeZone != null
        || rejects != null
        || limits.statesRows()) {
      throw new IllegalArgumentException(
          "--columns, --partition-column, --count-column, --weight-column, --date-column, --date, --time-zone, --rejects and --rows are for files, not for --url");
    }
  }

  /// Notes beside a plan which columns of its drops were read, if not the usual ones. With no files
  /// of drops, the options describe only tables of sites.
  public void saveColumns(List<Path> paths, Path planDirectory) throws IOException {
    Path note = planDirectory.resolve(PlanFiles.COLUMNS);
    if (PlanFiles.isOfPlan(note)) {
      Files.deleteIfExists(note);
    }
    if (!paths.isEmpty() && !columns().equals(ColumnMapping.DEFAULT)) {
      JsonMapper.shared()
          .writeValue(
              note,
              new NotedColumns(
                  namesOf(paths),
                  coordinates,
                  partition,
                  count,
                  weight,
                  dateColumn,
                  dateFormat,
                  date,
                  timeZone));
    }
  }

  /// Reads files into a plan's space, and by each column that it noted, unless an option names
  /// another. That takes paths of the same names as the plan's, or a file that has the column.
  ///
  /// @param others the files to look for the columns in, which must be no pipes
  public void restoreColumns(
      List<Path> paths, List<DropFile> others, Path planDirectory, Terminal terminal) {
    readInto(() -> Optional.of(PlanFiles.read(planDirectory).space()));
    NotedColumns noted = NotedColumns.in(planDirectory);
    ColumnMapping given = columns();
    boolean own = namesOf(paths).equals(noted.files());
    String axes = Objects.requireNonNullElse(noted.columns(), "");
    if (coordinates.isEmpty()
        && !axes.isEmpty()
        && (own
            || others.stream()
                .anyMatch(file -> !file.isPipe() && FileColumns.of(file, axes).hasCoordinates()))) {
      coordinates = axes;
      columnsByFile.clear();
    }
    // A pipe cannot be sampled. If it lacks a column, reading it says so.
    Predicate<String> isThere =
        name ->
            own
                || others.parallelStream()
                    .anyMatch(file -> file.isPipe() || columnsOf(file).has(name));
    partition = givenOrNoted(partition, noted.partitionColumn(), isThere);
    count = givenOrNoted(count, noted.countColumn(), isThere);
    weight = givenOrNoted(weight, noted.weightColumn(), isThere);
    if (given.dates().equals(DateSource.NONE)) {
      dateColumn = givenOrNoted(null, noted.dateColumn(), isThere);
      dateFormat = dateColumn == null ? null : noted.dateFormat();
      date = own ? noted.date() : null;
    }
    // The zone belongs to the plan's window, whichever column has the dates.
    if (timeZone == null && dateColumn != null) {
      timeZone = noted.timeZone();
    }
    if (!columns().equals(given)) {
      announce(planDirectory.resolve(PlanFiles.COLUMNS), terminal);
    }
  }

  /// Whether a plan noted a column in place of which none has been given or restored.
  public boolean lacksNotedColumns(Path planDirectory) {
    NotedColumns noted = NotedColumns.in(planDirectory);
    return (coordinates.isEmpty() && !Objects.requireNonNullElse(noted.columns(), "").isEmpty())
        || (partition == null && noted.partitionColumn() != null)
        || (count == null && noted.countColumn() != null)
        || (weight == null && noted.weightColumn() != null)
        || (dateColumn == null && date == null && noted.dateColumn() != null);
  }

  /// A column that has been given another use keeps it.
  private @Nullable String givenOrNoted(
      @Nullable String given, @Nullable String noted, Predicate<String> isThere) {
    return given == null
            && noted != null
            && Stream.of(partition, count, weight, dateColumn).noneMatch(noted::equals)
            && isThere.test(noted)
        ? noted
        : given;
  }

  /// The columns of a file that is no pipe.
  public FileColumns columnsOf(DropFile file) {
    return columnsByFile.computeIfAbsent(file, _ -> FileColumns.of(file, coordinates));
  }

  /// The note comes with the plan, so whoever made that chose these columns.
  private void announce(Path note, Terminal terminal) {
    String options =
        (coordinates.isEmpty() ? "" : " --columns " + BadInputException.quote(coordinates))
            + (partition == null ? "" : " --partition-column " + BadInputException.quote(partition))
            + (count == null ? "" : " --count-column " + BadInputException.quote(count))
            + (weight == null ? "" : " --weight-column " + BadInputException.quote(weight))
            + (dateColumn == null ? "" : " --date-column " + BadInputException.quote(dateColumn))
            + (dateFormat == null ? "" : " --date-format " + BadInputException.quote(dateFormat))
            + (timeZone == null ? "" : " --time-zone " + BadInputException.quote(timeZone))
            + (date == null ? "" : " --date " + BadInputException.quote(date));
    terminal.result(
        "Reading the columns that the plan read, as noted in %s:%s. If you mean others, give them"
            .formatted(note, options));
  }

  private static List<String> namesOf(List<Path> paths) {
    return paths.stream().map(path -> String.valueOf(path.getFileName())).toList();
  }

  /// Reads every drop, shows progress, reports how many rows were set aside, and refuses too many.
  public Space read(
      DropFiles files, int threads, String work, Terminal terminal, Consumer<DropFiles.Chunk> sink)
      throws IOException {
    Space space = scan(files, threads, work, terminal, sink);
    report(terminal);
    requireFewRejects(_ -> true);
    return space;
  }

  /// The same, but the caller is to [#report] and to [#requireFewRejects].
  public Space scan(
      DropFiles files, int threads, String work, Terminal terminal, Consumer<DropFiles.Chunk> sink)
      throws IOException {
    warningsOfSites.forEach(terminal::warn);
    LongConsumer meter = terminal.meter(work, files.bytes(), "bytes");
    var degrees = new DegreesOnPlaneCheck();
    Consumer<DropFiles.Chunk> metered =
        systems
            .andThen(sink)
            .andThen(chunk -> {
              degrees.add(chunk.drops().places());
              meter.accept(chunk.bytes());
            });
    var counts = new RowTally();
    Space space;
    try (RejectsFile aside = rejects == null ? null : open(rejects)) {
      if (aside != null) {
        aside.add(rejectedSites);
      }
      space =
          files.read(
              threads,
              metered,
              optionsForDrops(
                  terminal::warn,
                  (file, rows) -> {
                    counts.add(file, rows);
                    if (aside != null) {
                      aside.add(rows.rejects());
                    }
                  }));
    } catch (BadInputException bad) {
      throw withAdvice(bad);
    }
    tally = counts;
    limits.requireStatedRows(tally.total());
    // A cluster or a plan that is Euclidean says that a plane is meant, as --columns does.
    Optional<String> suspicion = degrees.suspicion().filter(_ -> coordinates.isEmpty());
    if (dropsDecideSpace && suspicion.isPresent() && !degrees.beginsAtOrigin()) {
      throw new BadInputException(
          files.byPartition().firstEntry().getValue().toString(), suspicion.get());
    } else if (dropsDecideSpace) {
      target.requireAsAssumed(space);
    }
    sitesInDegrees.requireLike(degrees);
    suspicion.ifPresent(terminal::warn);
    return space;
  }

  /// Replaces what is at the path, so that an earlier run's rows are not taken for this one's.
  private static RejectsFile open(Path rejects) throws IOException {
    OutputFormat format = OutputFormat.ofTable("--rejects", rejects);
    return new RejectsFile(format.encoding(new OutputFile(rejects)));
  }

  /// Of the latest reading of drops.
  public RowTally tally() {
    return tally;
  }

  /// Empty unless bad rows may be set aside.
  public OptionalLong rejectedRows() {
    return rejects == null ? OptionalLong.empty() : OptionalLong.of(tally.total().rejected());
  }

  public boolean statesRows() {
    return limits.statesRows();
  }

  /// Holds rows that other processes have read to `--rows`, and says whether few are bad.
  public boolean allows(long rows, long rejected) {
    var count = new RowTally.Count(rows, rejected, Optional.empty());
    limits.requireStatedRows(count);
    return limits.allowsRejects(count);
  }

  public boolean hasFewRejects() {
    return limits.allowsRejects(tally.total())
        && tally.byFile(_ -> true).stream().allMatch(limits::allowsRejects);
  }

  public void requireFewRejects(Predicate<DropFile> among) {
    limits.requireFewRejects(tally.byFile(among));
  }

  /// Says how many rows were set aside, and refuses a table of sites that lost too many.
  public void report(Terminal terminal) {
    if (rejects != null) {
      long rows = tally.total().rejected() + rejectedSites.size();
      terminal.result(
          "Set %s aside in %s".formatted(PlanSummaryText.count(rows, "bad row"), rejects));
    }
    siteCounts.forEach(limits::requireFewRejects);
  }

  private BadInputException withAdvice(BadInputException bad) {
    return switch (bad.fault()) {
      case ROW -> bad.withAdvice("correct it, or set bad rows aside with --rejects FILE");
      case COLUMNS ->
          coordinates.isEmpty()
              ? bad.withAdvice("name the columns with --columns lat=NAME,lon=NAME")
              : bad;
      case DOUBT, OTHER -> bad;
    };
  }

  /// Reads the same drops again, without progress or warnings.
  public void readAgain(DropFiles files, int threads, Consumer<DropFiles.Chunk> sink) {
    files.read(threads, sink, optionsForDrops(_ -> {}, (_, _) -> {}));
  }
}
