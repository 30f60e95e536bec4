package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException.Fault;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/// Decides whether a CSV file's points are in its columns of numbers or in a column of
/// [GeometryText], whose ordinates are named `NAME.x`, `NAME.y` and `NAME.z`.
///
/// As in Parquet, columns that were asked for come first, then `lat,lon`, then a geometry on the
/// Earth, then `x,y[,z[,w]]`.
///
/// @param sample the first rows
record CsvGeometryColumns(String source, List<String> names, List<List<String>> sample) {
  /// What tools call a row's own geometry. A column such as `depot_point` may be another place.
  private static final Pattern USUAL_NAME =
      Pattern.compile(
          "(the|wkb|wkt|ogr)?(e?wk[tb]|geom|geometry|geog|geography|shape)(wkt)?|\\.?geo(json)?|point|location|stas.*");

  private static final Pattern LATITUDE = Pattern.compile("^lat|latitude|lat\\d*$");
  private static final Pattern LONGITUDE = Pattern.compile("^(lon|lng)|longitude|(long?|lng)\\d*$");
  private static final Pattern NULL = Pattern.compile("(?i)\\s*(null|\\\\N|na|none)?\\s*");
  private static final List<String> ORDINATES = List.of(".x", ".y", ".z");

  /// @param column and `ordinateByAxis` are as in [CsvLayout]
  record Choice(ColumnHeader header, int column, List<Integer> ordinateByAxis) {}

  /// Whether some canonical names, of which none is a number, could be those of a header of drops.
  static boolean namesAPlace(List<String> names) {
    return ColumnHeader.inferSpace(names).isPresent()
        || (names.stream().noneMatch(name -> name.matches("[\\d.,]+"))
            && (names.stream().anyMatch(name -> name.matches("e?wk[tb]|(the)?geom(etry)?"))
                || (names.stream().anyMatch(LATITUDE.asPredicate())
                    && names.stream().anyMatch(LONGITUDE.asPredicate()))));
  }

  /// The first row decides how a geometry of a usual name is read, so it must be no stray. Here the
  /// rows of the commonest kind come first.
  CsvGeometryColumns withTypicalRowsFirst() {
    int[] usual = IntStream.range(0, names.size()).filter(this::hasUsualName).toArray();
    if (usual.length == 0 || sample.stream().limit(1).anyMatch(CsvGeometryColumns::isHeader)) {
      return this;
    }
    Map<List<Boolean>, List<List<String>>> byKind =
        sample.stream()
            .collect(
                Collectors.groupingBy(
                    row -> kindOf(row, usual), LinkedHashMap::new, Collectors.toList()));
    return new CsvGeometryColumns(
        source,
        names,
        byKind.values().stream()
            .sorted(Comparator.comparingInt(rows -> -rows.size()))
            .flatMap(List::stream)
            .toList());
  }

  static boolean isHeader(List<String> row) {
    return namesAPlace(row.stream().map(ColumnHeader::canonicalName).toList());
  }

  private List<Boolean> kindOf(List<String> row, int[] usual) {
    var alone = new CsvGeometryColumns(source, names, List.of(row));
    boolean planar = ColumnHeader.inferSpace(names).filter(it -> it != Space.GEO).isPresent();
    var kind = new ArrayList<Boolean>();
    kind.add(row.size() <= names.size());
    kind.add(
        planar && PositionResolver.lookLikeDegrees(alone.firstNumber("x"), alone.firstNumber("y")));
    for (int column : usual) {
      GeometryValue value = GeometryText.parse(alone.firstValue(column), false);
      kind.add(value instanceof GeometryValue.Point);
      kind.add(value instanceof GeometryValue.Point point && point.fitsDegrees());
    }
    return kind;
  }

  /// The columns that must agree with the coordinates' own: all of a usual name that hold a
  /// geometry, or that may further down.
  List<Integer> comparedWith(Choice chosen) {
    if (chosen.header().namedByUser() || !chosen.ordinateByAxis().isEmpty()) {
      return List.of();
    }
    return IntStream.range(0, names.size())
        .filter(column -> column != chosen.column() && hasUsualName(column))
        .filter(column ->
            firstValue(column).isEmpty()
                || sample.stream()
                    .anyMatch(row -> column < row.size() && isGeometry(row.get(column))))
        .boxed()
        .toList();
  }

  Choice ignore(ColumnMapping asked) {
    return new Choice(ColumnHeader.of(source, names, asked), -1, List.of());
  }

  Choice choose(ColumnMapping asked, RowRules rules) {
    BooleanSupplier planar = rules.planar();
    if (asked.space().isPresent()) {
      return IntStream.range(0, names.size())
          .filter(column -> asked.byAxis().values().stream().allMatch(it -> isOf(column, it)))
          .mapToObj(column -> read(column, asked, true))
          .findFirst()
          .orElseGet(() -> ignore(asked));
    }
    Optional<Space> ofNumbers = ColumnHeader.inferSpace(names);
    List<Integer> usual =
        geometries(IntStream.range(0, names.size()).filter(this::hasUsualName).toArray());
    if (ofNumbers.isEmpty()) {
      return withoutNumbers(usual, asked, planar);
    } else if (usual.isEmpty() || (usual.size() > 1 && !rules.current())) {
      return ignore(asked);
    }
    int column = usual.getFirst();
    boolean onEarth =
        ofNumbers.get() != Space.GEO
            && GeometryText.parse(firstValue(column), false) instanceof GeometryValue.Point point
            && (point.fitsDegrees() || !point.system().isEmpty())
            && !planar.getAsBoolean();
    if (!onEarth) {
      return new Choice(ColumnHeader.of(source, names, asked), column, List.of());
    }
    return xyInDegrees(column)
        .map(axes ->
            ColumnHeader.of(source, names, asked.withAxes(axes)).narrowedTo(names.size(), false))
        .map(header -> new Choice(header, column, List.of()))
        .orElseGet(() -> read(column, asked.withAxes(axesOf(column, false)), false));
  }

  /// Columns `x,y` that are no degrees declare no system, so nothing shows whether they or a
  /// geometry in degrees were meant.
  ///
  /// @param chosen what [#choose] gave, with its layout
  void requireUnambiguous(ColumnHeader chosen) {
    if (chosen.namedByUser()
        || !chosen.layout().readsGeometry()
        || ColumnHeader.inferSpace(names).isEmpty()) {
      return;
    }
    int column = chosen.layout().geometryColumn();
    if (GeometryText.parse(firstValue(column), false) instanceof GeometryValue.Point point
        && point.fitsDegrees()
        && Math.hypot(firstNumber("x") - point.x(), firstNumber("y") - point.y()) > 0) {
      String name = names.get(column);
      throw new BadInputException(
          source,
          0,
          "it has x,y on a plane, and also degrees in %s; read the columns with --columns %s, or the geometry with --columns lon=%s.x,lat=%s.y"
              .formatted(
                  quote(name),
                  ColumnHeader.inferSpace(names).orElseThrow().axisNames().stream()
                      .map(axis -> axis + "=" + axis)
                      .collect(Collectors.joining(",")),
                  name,
                  name),
          Fault.DOUBT);
    }
  }

  /// If `x,y` are degrees too, they are read as `lat,lon` would be, and so compared with the
  /// geometry. Surveyors call the latitude `x`.
  private Optional<TreeMap<String, String>> xyInDegrees(int geometry) {
    double x = firstNumber("x");
    double y = firstNumber("y");
    if (!(GeometryText.parse(firstValue(geometry), false) instanceof GeometryValue.Point point)
        || !point.fitsDegrees()
        || !PositionResolver.lookLikeDegrees(x, y)) {
      return Optional.empty();
    }
    boolean swapped =
        Math.hypot(y - point.x(), x - point.y()) < Math.hypot(x - point.x(), y - point.y());
    return Optional.of(
        new TreeMap<>(Map.of("lon", swapped ? "y" : "x", "lat", swapped ? "x" : "y")));
  }

  private double firstNumber(String axis) {
    int column = names.stream().map(ColumnHeader::canonicalName).toList().indexOf(axis);
    char[] text = firstValue(column).replace(',', '.').toCharArray();
    return CsvRowParser.parseDecimal(text, 0, text.length);
  }

  private Choice withoutNumbers(List<Integer> usual, ColumnMapping asked, BooleanSupplier planar) {
    List<Integer> all = geometries(IntStream.range(0, names.size()).toArray());
    List<Integer> found = usual.size() == 1 ? usual : all;
    if (found.isEmpty()) {
      // An export's empty part has the header alone.
      found =
          IntStream.range(0, names.size())
              .filter(column ->
                  hasUsualName(column)
                      && firstValue(column).isEmpty()
                      && (sample.isEmpty() || isHeaderOfSample()))
              .limit(1)
              .boxed()
              .toList();
    }
    if (found.size() == 1) {
      int column = found.getFirst();
      if (!hasUsualName(column) && hasName(LATITUDE) && hasName(LONGITUDE)) {
        throw refusal(
            "it has latitudes and longitudes, and also places in %s; choose with --columns lat=NAME,lon=NAME, or lon=NAME.x,lat=NAME.y for the geometry"
                .formatted(quote(names.get(column))));
      }
      return read(column, asked.withAxes(axesOf(column, planar.getAsBoolean())), false);
    } else if (!found.isEmpty()) {
      throw refusal(
          "%s and %s both hold geometries; choose one, as with --columns lon=NAME.x,lat=NAME.y"
              .formatted(quote(names.get(found.get(0))), quote(names.get(found.get(1)))));
    }
    for (int column = 0; column < names.size() && isHeaderOfSample(); column++) {
      if (names.size() > 1 && GeometryText.isBarePair(firstValue(column))) {
        throw refusal(
            "%s in the column %s does not say which is the latitude; give --columns lat=NAME.x,lon=NAME.y if it is the first, or else lon=NAME.x,lat=NAME.y"
                .formatted(quote(firstValue(column)), quote(names.get(column))));
      }
    }
    return ignore(asked);
  }

  private Choice read(int column, ColumnMapping mapping, boolean namedByUser) {
    if (isGeometry(names.get(column))) {
      throw refusal("its first line is a row; put a header above it, such as 'id,WKT'");
    }
    var extended = new ArrayList<>(names);
    ORDINATES.forEach(ordinate -> extended.add(names.get(column) + ordinate));
    ColumnHeader wide = ColumnHeader.of(source, extended, mapping);
    List<Integer> slots = Arrays.stream(wide.slotByColumn()).skip(names.size()).boxed().toList();
    return new Choice(
        wide.narrowedTo(names.size(), namedByUser),
        column,
        IntStream.range(0, wide.space().axes()).mapToObj(slots::indexOf).toList());
  }

  private TreeMap<String, String> axesOf(int column, boolean planar) {
    String name = names.get(column);
    return new TreeMap<>(
        Map.of(planar ? "x" : "lon", name + ".x", planar ? "y" : "lat", name + ".y"));
  }

  private boolean isOf(int column, String ordinate) {
    return ORDINATES.stream().anyMatch(suffix -> ordinate.equals(names.get(column) + suffix))
        && !names.contains(ordinate);
  }

  private boolean hasName(Pattern pattern) {
    return names.stream().map(ColumnHeader::canonicalName).anyMatch(pattern.asPredicate());
  }

  private boolean hasUsualName(int column) {
    return USUAL_NAME.matcher(ColumnHeader.canonicalName(names.get(column))).matches();
  }

  private List<Integer> geometries(int[] among) {
    return Arrays.stream(among)
        .filter(column -> isHeaderOfSample() && isGeometry(firstValue(column)))
        .boxed()
        .toList();
  }

  /// A title has fewer fields than the rows below it.
  private boolean isHeaderOfSample() {
    return !sample.isEmpty() && sample.getFirst().size() <= names.size();
  }

  private static boolean isGeometry(String field) {
    return !GeometryText.parse(field, false).equals(GeometryValue.NonPoint.MALFORMED);
  }

  /// Whether a field is blank, or is how some tool writes that.
  static boolean isNull(String field) {
    return NULL.matcher(field).matches();
  }

  private String firstValue(int column) {
    return sample.stream()
        .filter(row -> column < row.size() && !isNull(row.get(column)))
        .map(row -> row.get(column))
        .findFirst()
        .orElse("");
  }

  private BadInputException refusal(String reason) {
    return new BadInputException(source, 0, reason, Fault.OTHER);
  }
}
