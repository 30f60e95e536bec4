package depot.files;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.ColumnMapping;
import depot.formats.CsvBlockReader;
import depot.formats.DateFormat;
import depot.formats.DateSource;
import depot.formats.RowRules;
import depot.formats.RowText;
import depot.geometry.Days;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// The columns of a file of drops, each with its first values that are not blank.
public final class ColumnSample {
  private static final int MAX_VALUES = 100;
  private static final Pattern NUMBER = Pattern.compile("\\d+([.,]\\d+)?");
  private static final Pattern COUNT = Pattern.compile("\\d+([ ',.]\\d{3})*(\\.0+)?");
  private static final Pattern BELOW_ONE = Pattern.compile("0?[.,]\\d*[1-9]\\d*");
  private static final Pattern NAME_OF_DATES =
      Pattern.compile(
          "(?i).*(date|datum|fecha|jour|giorno|day|time|epoch|([_ ]|ed)(at|on)$|(liefer|(^|_))tag$|(deliver|creat|shipp|order|dispatch|complet|receiv)ed$|delivery$|(^|_)(ts|dt|ds|data|dia|ymd)$).*");

  private static final Pattern NAME_OF_PERIODS =
      Pattern.compile("(?i)(year|yr|yyyy|jahr|ann[eé]e|a[nñ]o|anno|month|monat|mois|mes|mese)");
  private static final Pattern YEAR_OR_MONTH = Pattern.compile("20\\d\\d([-/]?\\d\\d)?(\\.0)?");

  private final Map<String, List<String>> valuesByName = new LinkedHashMap<>();

  private final Set<String> axes = new HashSet<>();
  private final List<String> declaredPeriods = new ArrayList<>();
  private final DropFile file;
  private final String coordinates;
  private boolean hasHeader = true;

  private ColumnSample(DropFile file, String coordinates) {
    this.file = file;
    this.coordinates = coordinates;
  }

  /// It has no column unless the file, which must be no pipe, has these coordinates.
  public static ColumnSample of(DropFile file, String coordinates) {
    return of(file, coordinates, false);
  }

  private static ColumnSample of(DropFile file, String coordinates, boolean untilAllHaveValues) {
    var sample = new ColumnSample(file, coordinates);
    var options =
        new ChunkReader.Options(
            ColumnMapping.parse(coordinates, Optional.empty()),
            new RowRules(true, RowRules.Edition.CURRENT, () -> false, EpsgCatalog.INSTANCE),
            _ -> {},
            true);
    try (ChunkReader reader = ChunkReader.open(file, options)) {
      // GeoJSON has no header, and shows only in its features whether it has the coordinates.
      var buffer = new byte[CsvBlockReader.BLOCK_BYTES];
      Optional<ChunkReader.RawChunk> chunk = reader.next(buffer);
      reader.header().names().forEach(name -> sample.add(name, ""));
      sample.axes.addAll(reader.header().coordinateNames());
      sample.hasHeader = !(reader instanceof GeoJsonChunkReader);
      if (reader instanceof ParquetChunkReader parquet) {
        sample.declaredPeriods.addAll(parquet.columnsOfPeriods());
      }
      while (chunk.isPresent()) {
        for (RowText row : chunk.get().parse().get().texts()) {
          for (int column = 0; column < row.names().size(); column++) {
            sample.add(row.names().get(column), row.values().get(column));
          }
        }
        chunk =
            untilAllHaveValues && sample.mayLackValues() ? reader.next(buffer) : Optional.empty();
      }
    } catch (BadInputException | IOException _) {
      // Only the coordinates were read, so reading the file will say what is wrong with it.
    }
    return sample;
  }

  /// The same, from as much of the file as it takes to find a value in each column.
  public ColumnSample withLateValues() {
    return mayLackValues() ? of(file, coordinates, true) : this;
  }

  private boolean mayLackValues() {
    return !hasHeader || valuesByName.values().stream().anyMatch(List::isEmpty);
  }

  private void add(String name, String value) {
    List<String> values = valuesByName.computeIfAbsent(name, _ -> new ArrayList<>());
    if (values.size() < MAX_VALUES && DateFormat.USUAL.parse(value) != Days.NONE) {
      values.add(value.strip());
    }
  }

  public boolean hasCoordinates() {
    return !valuesByName.isEmpty();
  }

  /// A directory such as `region=17` counts as a column too.
  public boolean has(String column) {
    return file.valueInPath(column).isPresent()
        || valuesByName.keySet().stream()
            .map(ColumnHeader::canonicalName)
            .anyMatch(ColumnHeader.canonicalName(column)::equals);
  }

  /// The columns of which most values are positive numbers, as weights are.
  public List<String> columnsOfNumbers() {
    return columnsMostlyOf(NUMBER);
  }

  /// Those of which most values are whole numbers, as counts are.
  public List<String> columnsOfCounts() {
    return columnsMostlyOf(COUNT);
  }

  /// Those that have a value between 0 and 1.
  public List<String> columnsWithValuesBelowOne() {
    return valuesByName.entrySet().stream()
        .filter(column -> column.getValue().stream().anyMatch(BELOW_ONE.asMatchPredicate()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<String> columnsMostlyOf(Pattern value) {
    return valuesByName.entrySet().stream()
        .filter(column ->
            2 * column.getValue().stream().filter(value.asMatchPredicate()).count()
                > column.getValue().size())
        .map(Map.Entry::getKey)
        .toList();
  }

  /// Each way to read most of a column as dates: as usual, and then under a `--date-format`.
  public List<DateSource> possibleDates() {
    var sources = new ArrayList<DateSource>();
    for (String name : columnsOfDates()) {
      sources.add(DateSource.of(Optional.of(name), Optional.empty(), Optional.empty()));
    }
    withDirectories()
        .forEach((name, values) -> {
          for (String pattern : DatePatterns.fitting(values)) {
            sources.add(DateSource.of(Optional.of(name), Optional.of(pattern), Optional.empty()));
          }
        });
    return sources;
  }

  /// The first of the [#columnsOfDates], or else one whose dates need a `--date-format` or are bare
  /// numbers. Many a code fits some format, so that takes a month's name, a column's name that says
  /// so, or other evidence.
  public Optional<String> columnOfDates(ColumnMapping read, DateEvidence evidence) {
    Stream<String> formatted =
        withDirectories().entrySet().stream()
            .filter(column ->
                DatePatterns.fitting(column.getValue()).stream()
                        .anyMatch(pattern ->
                            pattern.contains("MMM")
                                || NAME_OF_DATES.matcher(column.getKey()).matches())
                    || (!isRead(column.getKey(), read)
                        && evidence.showsDates(column.getKey(), column.getValue())))
            .map(Map.Entry::getKey);
    return Stream.of(columnsOfDates().stream(), formatted, columnsOfPeriods())
        .flatMap(names -> names)
        .findFirst();
  }

  /// Such as the directory `year=2026`, which says that the rows have dates.
  private Stream<String> columnsOfPeriods() {
    Stream<String> named =
        withDirectories().entrySet().stream()
            .filter(column ->
                (NAME_OF_PERIODS.matcher(column.getKey()).matches()
                        || isYearBesideItsMonth(column.getKey()))
                    && column.getValue().stream().anyMatch(YEAR_OR_MONTH.asMatchPredicate()))
            .map(Map.Entry::getKey);
    return Stream.concat(declaredPeriods.stream(), named)
        .filter(name -> !withDirectories().getOrDefault(name, List.of()).isEmpty());
  }

  private boolean isYearBesideItsMonth(String name) {
    String month = name.replaceFirst("(?i)year$", "month");
    return !month.equals(name)
        && withDirectories().keySet().stream().anyMatch(month::equalsIgnoreCase);
  }

  /// Whether a column gives the rows' places, partitions, counts or weights.
  public boolean isRead(String column, ColumnMapping read) {
    return axes.contains(column)
        || Stream.of(read.partition(), read.count(), read.weight())
            .flatMap(Optional::stream)
            .map(ColumnHeader::canonicalName)
            .anyMatch(ColumnHeader.canonicalName(column)::equals);
  }

  /// The columns of which most values are dates. A bare number may be an id or a postcode, so it is
  /// a date only under a name that says so.
  public List<String> columnsOfDates() {
    return withDirectories().entrySet().stream()
        .filter(column -> {
          boolean named = NAME_OF_DATES.matcher(column.getKey()).matches();
          long dates =
              column.getValue().stream()
                  .filter(value -> named || !NUMBER.matcher(value).matches())
                  .filter(value -> DateFormat.USUAL.parse(value) != DateFormat.BAD)
                  .count();
          return 2 * dates > column.getValue().size();
        })
        .map(Map.Entry::getKey)
        .toList();
  }

  /// A directory such as `day=2026-03-04` is a column too.
  private Map<String, List<String>> withDirectories() {
    var columns = new LinkedHashMap<>(valuesByName);
    file.valuesInPath()
        .forEach((name, value) ->
            columns.putIfAbsent(name, value.isEmpty() ? List.of() : List.of(value)));
    return columns;
  }
}
