package depot.cli.plans;

import depot.cli.common.FileOptions;
import depot.cli.common.NotedColumns;
import depot.cli.common.PipeSpool;
import depot.cli.common.Terminal;
import depot.files.DropFile;
import depot.files.DropFiles;
import depot.formats.BadInputException;
import depot.formats.DateSource;
import depot.geometry.Days;
import depot.geometry.Drops;
import depot.plan.DateWindow;
import depot.plan.Plan;
import depot.plan.Scope;
import depot.query.DayFilter;
import depot.spatial.Area;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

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
  private final RowOptions described;

  PlanRows(Plan plan, Use use, RowOptions described) {
    this.plan = plan;
    this.use = use;
    this.described = described;
    scope = plan.question().scope();
    area = Area.ofPlaces(plan.space(), scope.within(), scope.exclude());
    days = DayFilter.of(plan.space(), scope.window());
    window = described.undated().map(scope.window()::withUndated).orElse(scope.window());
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
      requireWeights(files, directories.getFirst());
    }
    if (window.filters()
        && described.undated().isEmpty()
        && files.columns().dates().equals(DateSource.NONE)) {
      throw new IllegalArgumentException(
          "the plan is for a window (%s). Name the rows' dates with --date-column or --date, or if they have none, as new orders do, give --undated include"
              .formatted(window));
    }
    if (!scope.only().isEmpty() || (use != Use.TOTALS && !plan.complete())) {
      requireKnownPartitions(files);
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

  void requireWeights(DropFiles files, Path planDirectory) {
    NotedColumns noted = NotedColumns.in(planDirectory);
    boolean weightsAreRead = files.columns().weight().isPresent();
    if (weightsAreRead && described.areUnweighted()) {
      throw new IllegalArgumentException(
          "--unweighted says that the rows have no weights, but they are read from the column %s"
              .formatted(BadInputException.quote(files.columns().weight().get())));
    } else if (!weightsAreRead && plan.weighsOtherThanItsDrops()) {
      throw new IllegalArgumentException(
          "the plan was made for the drops' weights; name their column with --weight-column");
    } else if (!weightsAreRead && !described.areUnweighted() && plan.weighted().orElse(true)) {
      throw new IllegalArgumentException(
          "%s; name their column with --weight-column, or if each of these drops weighs 1, give --unweighted"
              .formatted(
                  plan.weighted().isPresent()
                      ? "the plan's drops came with weights"
                      : "the plan is too old to say whether its drops had weights"));
    } else if (noted.countColumn() != null
        && files.columns().count().isEmpty()
        && !(weightsAreRead && use == Use.ASSIGNMENT)) {
      throw new IllegalArgumentException(
          "the plan took each row's number of drops from the column %s, which these files lack; name theirs with --count-column"
              .formatted(BadInputException.quote(noted.countColumn())));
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
