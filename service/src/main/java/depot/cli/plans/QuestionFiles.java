package depot.cli.plans;

import depot.cli.common.FileOptions;
import depot.cli.common.PlanSummaryText;
import depot.formats.BadInputException;
import depot.formats.CsvLayout;
import depot.formats.FormulaGuard;
import depot.formats.PlanFiles;
import depot.formats.PlanJson;
import depot.formats.RowText;
import depot.formats.SiteFormats;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Capacity;
import depot.plan.SiteCodes;
import depot.plan.SiteColumns;
import depot.plan.Siting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/// The files that are part of a question, and so are read whole.
final class QuestionFiles {
  private QuestionFiles() {}

  /// Some sites in the order of their file, and its other columns.
  ///
  /// @param layouts how each site's capacity is written
  record SiteTable(Points points, SiteColumns columns, Path file, List<CsvLayout> layouts) {
    /// The columns, with the capacities read as the file's weights would be.
    SiteColumns withPlainCapacities() {
      try {
        return withCapacities(CsvLayout::plainWeight);
      } catch (NumberFormatException e) {
        throw new IllegalArgumentException(
            "%s: in the column 'capacity', %s".formatted(file, e.getMessage()), e);
      }
    }

    /// The columns, with capacities that mean in a plan's files what they mean in this one.
    SiteColumns withPortableCapacities() {
      return withCapacities(CsvLayout::portableWeight);
    }

    private SiteColumns withCapacities(BiFunction<CsvLayout, String, String> rewrite) {
      var rewritten = new LinkedHashMap<>(columns.valuesByName());
      rewritten.replaceAll((name, values) ->
          isCapacity(name)
              ? IntStream.range(0, values.size())
                  .mapToObj(site -> rewrite.apply(layouts.get(site), values.get(site)))
                  .toList()
              : values);
      return new SiteColumns(rewritten);
    }
  }

  private static boolean isCapacity(String column) {
    return column.strip().equalsIgnoreCase(Capacity.COLUMN);
  }

  /// A plan's own files have every column as text, with decimal points.
  private static CsvLayout layoutOfCapacity(RowText row, boolean isOwn) {
    return row.names().stream()
        .filter(name -> !isOwn && isCapacity(name))
        .findFirst()
        .map(row::layoutOf)
        .orElse(row.layout());
  }

  /// The candidates of `--sites`; empty if its value is a keyword.
  static Optional<SiteTable> candidates(String sites, FileOptions reading) {
    if (sites.equals("anywhere") || sites.equals("drops")) {
      return Optional.empty();
    }
    if (!Files.exists(Path.of(sites))) {
      throw new IllegalArgumentException(
          "sites must be anywhere or drops, or a CSV file that exists, not '%s'".formatted(sites));
    }
    return Optional.of(sites(Path.of(sites), Siting.Among.MAX_CANDIDATES, reading));
  }

  /// The value of `--sites`, given its [#candidates].
  static Siting siting(String sites, Optional<SiteTable> candidates) {
    return candidates
        .<Siting>map(table -> new Siting.Among(table.points()))
        .orElse(sites.equals("drops") ? Siting.AT_DROPS : Siting.ANYWHERE);
  }

  /// Sites in any format of drops. A plan's directory stands for its sites.
  static SiteTable sites(Path given, int limit, FileOptions reading) {
    Path ofPlan = given.resolve(PlanFiles.SITES);
    Path file = Files.exists(ofPlan) ? ofPlan : given;
    if (Files.isDirectory(file)) {
      throw new BadInputException(file.toString(), "it is a directory that holds no plan");
    }
    var chunks = new ArrayList<Points>();
    var rows = new ArrayList<RowText>();
    var layouts = new ArrayList<CsvLayout>();
    var count = new AtomicLong();
    Space space =
        reading.readSites(
            file,
            chunk -> {
              // Those past the limit are only counted.
              if (count.getAndAdd(chunk.drops().size()) <= limit) {
                chunks.add(chunk.drops().places());
                rows.addAll(chunk.texts());
                boolean isOwn = reading.isOwn(chunk.file());
                chunk.texts().forEach(row -> layouts.add(layoutOfCapacity(row, isOwn)));
              }
            });
    if (count.get() == 0 || count.get() > limit) {
      throw new BadInputException(
          file.toString(),
          "it has %s, but must have from 1 to %s"
              .formatted(PlanSummaryText.count(count.get(), "site"), limit));
    }
    return new SiteTable(
        chunks.stream().reduce(Points.of(space), Points::concat),
        columns(
            isCsvOfPlan(file, rows.getFirst())
                ? rows.stream().map(QuestionFiles::unguarded).toList()
                : rows.stream().map(withPropertyAsId(rows)).toList()),
        file,
        layouts);
  }

  private static boolean isCsvOfPlan(Path file, RowText row) {
    return file.endsWith(PlanFiles.SITES)
        || (!file.toString().matches("(?is).*(json|parquet)")
            && row.names().contains(SiteCodes.ID)
            && (row.names().containsAll(List.of("drops", "radius"))
                || row.names().contains("townDistance")));
  }

  /// In GeoJSON, `id` may be only a feature's number. A property such as `ID` takes its place if it
  /// tells the features apart.
  private static UnaryOperator<RowText> withPropertyAsId(List<RowText> rows) {
    boolean hasBetter =
        rows.stream().anyMatch(RowText::hasFeatureId)
            && rows.stream()
                .flatMap(row -> row.names().stream())
                .filter(name ->
                    !name.equals(SiteCodes.ID) && name.strip().equalsIgnoreCase(SiteCodes.ID))
                .distinct()
                .map(name ->
                    rows.stream().map(row -> row.get(name)).filter(it -> !it.isBlank()).toList())
                .anyMatch(ids -> !ids.isEmpty() && Set.copyOf(ids).size() == ids.size());
    return row -> {
      if (!hasBetter || !row.hasFeatureId()) {
        return row;
      }
      var names = new ArrayList<>(row.names());
      names.set(names.indexOf(SiteCodes.ID), "feature_id");
      return new RowText(
          RowText.distinctNames(names), row.values(), row.coordinates(), row.layout());
    };
  }

  private static RowText unguarded(RowText row) {
    return new RowText(
        row.names().stream().map(FormulaGuard::text).toList(),
        row.values().stream().map(FormulaGuard::text).toList(),
        row.coordinates(),
        row.layout());
  }

  /// The sites of `--from` with their ids and codes and, from a plan's directory, the next id that
  /// is free.
  static SiteTable start(Path given, int limit, FileOptions reading) {
    SiteTable table = sites(given, limit, reading);
    List<String> identifying = new SiteCodes(table.columns()).columnNames();
    var columns = new LinkedHashMap<>(table.columns().only(identifying).valuesByName());
    nextSiteId(given.resolve(PlanFiles.PLAN))
        .ifPresent(next -> {
          var values = new ArrayList<>(Collections.nCopies(table.points().size(), ""));
          values.set(0, next.toString());
          columns.put(SiteColumns.NEXT_SITE_ID, values);
        });
    return new SiteTable(table.points(), new SiteColumns(columns), table.file(), table.layouts());
  }

  private static Optional<Long> nextSiteId(Path plan) {
    try {
      return Files.exists(plan) ? PlanJson.nextSiteId(Files.readAllBytes(plan)) : Optional.empty();
    } catch (IOException e) {
      throw BadInputException.unreadable(plan.toString(), e);
    }
  }

  /// `Name` and `ID` count as `name` and `id`. Spaces around an id are no part of it, nor are those
  /// around the name and values of a column whose name has some, as in `lat, lon, code`.
  private static SiteColumns columns(List<RowText> rows) {
    var names = new LinkedHashSet<String>();
    rows.forEach(row -> names.addAll(row.names()));
    names.removeAll(rows.getFirst().coordinates());
    SiteFormats.computedColumns(names).forEach(names::remove);
    var columns = new LinkedHashMap<String, List<String>>();
    for (String written : names) {
      String name = written.strip();
      boolean padded = !name.equals(written);
      if (padded && (name.isEmpty() || names.contains(name) || columns.containsKey(name))) {
        name = written;
      }
      String lower = name.toLowerCase(Locale.ROOT);
      boolean known =
          lower.matches("name|id") && !names.contains(lower) && !columns.containsKey(lower);
      boolean isId = lower.equals(SiteCodes.ID);
      columns.put(
          known ? lower : name,
          rows.stream()
              .map(row -> isId || padded ? row.get(written).strip() : row.get(written))
              .toList());
    }
    if (rows.getFirst().layout().decimalMark() == ',') {
      readThousandsInIds(columns);
    }
    return new SiteColumns(columns);
  }

  /// An id may have a fraction of zero, but beside decimal commas `1.000` is a thousand. If the ids
  /// are the sites' codes too, those stay as they were written.
  private static void readThousandsInIds(Map<String, List<String>> columns) {
    List<String> written = columns.getOrDefault(SiteCodes.ID, List.of());
    List<String> ids =
        written.stream()
            .map(id -> id.matches("[1-9]\\d{0,2}\\.000") ? id.replace(".", "") : id)
            .toList();
    if (!ids.equals(written)) {
      columns.put(SiteCodes.ID, ids);
      if (!ids.stream().allMatch(id -> id.isEmpty() || SiteCodes.isPlainNumber(id))) {
        columns.putIfAbsent(SiteCodes.CODE, written);
      }
    }
  }
}
