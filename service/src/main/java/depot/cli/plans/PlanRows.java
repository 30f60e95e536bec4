package depot.cli.plans;

import depot.cli.common.FileOptions;
import depot.cli.common.NotedColumns;
import depot.cli.common.PipeSpool;
import depot.cli.common.Terminal;
import depot.files.ColumnSample;
import depot.files.DateEvidence;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.DateSource;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Weights;
import depot.plan.Assignment;
import depot.plan.DateWindow;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.query.DayFilter;
import depot.spatial.Area;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Rows that a plan may never have seen, read by the rules that made it. Rows that lack the
/// weights, counts, dates or partitions that those rules need are refused.
final class PlanRows {
  /// What is done with the rows.
  enum Use {
    /// Each gets its nearest site, whatever it weighs. One without a date is a new order.
    NEAREST_SITE,
    /// The same, but its weight is dealt to the sites of an assignment.
    ASSIGNMENT,
    /// They are added up, as a plan's drops are.
    TOTALS
  }

  private final Plan plan;
  private final Use use;
  private final Scope scope;
  private final Area area;
  private final DayFilter days;
  private final DateWindow window;
  private final boolean undatedWasGiven;

  /// @param undated as `--undated` gives it, in place of the plan's own rule
  PlanRows(Plan plan, Use use, @Nullable String undated) {
    this.plan = plan;
    this.use = use;
    scope = plan.question().scope();
    area = Area.ofPlaces(plan.space(), scope.within(), scope.exclude());
    days = DayFilter.of(plan.space(), scope.window());
    undatedWasGiven = undated != null;
    window =
        undated == null
            ? scope.window()
            : scope.window().withUndated(DateWindow.Undated.parse(undated));
  }

  /// @param directories the plan's own, and then any other whose noted columns are to be read too
  DropFiles open(
      List<Path> paths,
      List<Path> directories,
      FileOptions reading,
      PipeSpool spool,
      Terminal terminal)
      throws IOException {
    DropFiles given = spool.withoutPipes(reading.files(paths));
    List<DropFile> each = List.copyOf(given.byPartition().values());
    directories.forEach(directory -> reading.restoreColumns(paths, each, directory, terminal));
    var files = new DropFiles(given.byPartition(), reading.columns());
    if (use != Use.NEAREST_SITE) {
      requireWeights(files, NotedColumns.in(directories.getFirst()));
    }
    if (window.filters() && !undatedWasGiven && files.columns().dates().equals(DateSource.NONE)) {
      each.forEach(file -> requireNoUnreadDates(file, reading));
    }
    if (!scope.only().isEmpty() || (use != Use.TOTALS && !plan.complete())) {
      requireKnownPartitions(files);
    }
    if (use != Use.NEAREST_SITE && files.columns().weight().isEmpty() && statesWeights()) {
      requireNoUnreadWeights(files, reading);
    }
    return switch (use) {
      case NEAREST_SITE ->
          new DropFiles(inGivenOrder(each, paths), files.columns()).asTables().inTurn();
      case ASSIGNMENT ->
          new DropFiles(inGivenOrder(each, paths), files.columns(), true, true, true);
      case TOTALS -> files;
    };
  }

  /// Numbers the files anew. Where partitions matter, their names or rows state them.
  private static SortedMap<Integer, DropFile> inGivenOrder(List<DropFile> files, List<Path> paths) {
    var positions = new HashMap<Path, Integer>();
    paths.forEach(path -> positions.putIfAbsent(path, positions.size()));
    var ordered = new TreeMap<Integer, DropFile>();
    files.stream()
        .sorted(
            Comparator.comparingInt(file ->
                Stream.iterate(file.path(), Objects::nonNull, Path::getParent)
                    .map(positions::get)
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(0)))
        .forEachOrdered(file -> ordered.put(ordered.size(), file));
    return ordered;
  }

  private void requireWeights(DropFiles files, NotedColumns noted) {
    boolean weightsAreRead = files.columns().weight().isPresent();
    if (!weightsAreRead
        && statesWeights()
        && (noted.weightColumn() != null || !splitsUnweightedDrops())) {
      throw new IllegalArgumentException(
          "the plan was made for the drops' weights; name their column with --weight-column");
    } else if (noted.countColumn() != null
        && files.columns().count().isEmpty()
        && !(weightsAreRead && use == Use.ASSIGNMENT)) {
      throw new IllegalArgumentException(
          "the plan took each row's number of drops from the column %s, which these files lack; name theirs with --count-column"
              .formatted(BadInputException.quote(noted.countColumn())));
    }
  }

  /// A plan states no weight if only the drops that it leaves unserved have any.
  private boolean statesWeights() {
    return plan.weight().isPresent()
        || plan.details(PartialCover.Outcome.class)
            .map(PartialCover.Outcome::beyond)
            .filter(beyond -> beyond.weight().compareTo(BigDecimal.valueOf(beyond.drops())) != 0)
            .isPresent();
  }

  /// A capacity may share a drop between sites, which gives them weights though the drops have
  /// none. The drops still weigh as much as they number, and each box that is served whole has a
  /// whole weight.
  private boolean splitsUnweightedDrops() {
    Optional<Assignment> assignment = plan.details(Assignment.class);
    if (assignment.isEmpty()) {
      return false;
    }
    long[] weights = assignment.get().weights();
    int[] starts = assignment.get().boxStarts();
    BigDecimal unserved =
        plan.details(PartialCover.Outcome.class)
            .map(it -> it.beyond().weight())
            .orElse(BigDecimal.ZERO);
    BigDecimal total = Weights.decimal(Arrays.stream(weights).sum()).add(unserved);
    return total.compareTo(BigDecimal.valueOf(plan.coverage().drops())) == 0
        && (unserved.signum() > 0
            || IntStream.range(1, starts.length)
                .allMatch(box ->
                    Arrays.stream(weights, starts[box - 1], starts[box]).sum() % Weights.UNIT
                        == 0));
  }

  /// A cluster's plan notes no columns, and weights whose mean is 1 may look in it like [split
  /// drops][#splitsUnweightedDrops]. A column that adds up to the plan's weight gives them away.
  private void requireNoUnreadWeights(DropFiles files, FileOptions reading) {
    boolean isOverFiles = plan.issuedAt().equals(plan.publishedAt());
    if (isOverFiles) {
      return;
    }
    var columns = new TreeSet<String>();
    for (DropFile file : files.byPartition().values()) {
      ColumnSample sample = reading.sample(file);
      sample.columnsWithValuesBelowOne().stream()
          .filter(column -> !sample.isRead(column, files.columns()))
          .forEach(columns::add);
    }
    for (String column : columns) {
      var weighted =
          new DropFiles(files.byPartition(), files.columns().withWeight(Optional.of(column)));
      if (weighsAsThePlan(weighted, reading)) {
        throw new IllegalArgumentException(
            "the column %s adds up to the plan's weight, and is not read. If the cluster has those weights, name it with --weight-column; if not, give the rows without it"
                .formatted(BadInputException.quote(column)));
      }
    }
  }

  private boolean weighsAsThePlan(DropFiles files, FileOptions reading) {
    var thousandths = new LongAdder();
    BiConsumer<Integer, Drops> add =
        (partition, rows) ->
            IntStream.range(0, rows.size())
                .filter(row -> includes(partition, rows, row))
                .forEach(row -> thousandths.add(rows.weight(row)));
    try {
      reading.readAgain(files, 1, chunk -> chunk.byPartition().forEach(add));
    } catch (BadInputException _) {
      return false;
    }
    return thousandths.sum() == plan.coverage().drops() * Weights.UNIT;
  }

  private void requireNoUnreadDates(DropFile file, FileOptions reading) {
    LocalDate issued = LocalDate.ofInstant(plan.issuedAt(), ZoneOffset.UTC);
    var evidence =
        new DateEvidence(
            Stream.of(issued, window.since(), window.until()).filter(Objects::nonNull).toList());
    Optional<String> column =
        reading.sample(file).withLateValues().columnOfDates(reading.columns(), evidence);
    if (column.isPresent()) {
      throw new BadInputException(
          file.toString(),
          "the plan is for a window (%s), and the column %s, which is not read, seems to hold dates. Name the drops' dates with --date-column, or if they have none, give --undated include"
              .formatted(window, BadInputException.quote(column.get())));
    }
  }

  /// A file's position says nothing of the partition that it was for the plan.
  private static void requireKnownPartitions(DropFiles files) {
    if (files.columns().partition().isPresent()) {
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

  /// Whether the plan's question is about a row.
  boolean includes(int partition, Drops rows, int row) {
    int day = rows.day(row);
    return scope.includes(partition)
        && area.contains(rows.places().coordinates(), rows.places().offset(row))
        && (day == Days.NONE ? includesUndated() : days.passes(day));
  }

  private boolean includesUndated() {
    if (use == Use.TOTALS && window.refusesUndated()) {
      throw new IllegalArgumentException(
          "the plan is for a window (%s), and some drops have no date. Say whether they count with --undated, or name the files' dates with --date-column"
              .formatted(window));
    }
    return window.undated() != DateWindow.Undated.EXCLUDE;
  }
}
