package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException.Fault;
import depot.geometry.Space;
import java.util.Optional;

/// Applies declared reference systems to the rows of one chunk, and compares coordinate columns
/// with a geometry beside them. For one thread.
public final class PositionResolver {
  /// About 11 m: more than a float's rounding, or the difference between two datum shifts.
  private static final double SAME_PLACE_DEGREES = 1e-4;

  /// Columns with three decimals may have been rounded from the geometry.
  private static final double COARSE_STEP_DEGREES = 1e-3;

  private static final double SAME_PLACE_UNITS = 1;

  private final ColumnHeader header;
  private final RowRules rules;
  private final ParsedRows rows;
  private final String geometry;

  private String lastSystem = "";
  private Optional<Reprojection> lastReprojection = Optional.of(Reprojection.NONE);

  /// @param geometry the geometry's column, for messages; empty in GeoJSON
  public PositionResolver(ColumnHeader header, RowRules rules, ParsedRows rows, String geometry) {
    this.header = header;
    this.rules = rules;
    this.rows = rows;
    this.geometry = geometry.isEmpty() ? "" : geometry + ".";
  }

  /// Converts the coordinates in a row's slots, which came from a geometry, to the header's space.
  ///
  /// @throws BadInputException if that is `geo`, and the system cannot be converted. If the user
  ///   named the longitude and latitude, those of such a system are taken as they stand
  public void resolve(String system, double[] slots) {
    if (system.isEmpty() || rules.literal()) {
      return;
    }
    if (header.space() != Space.GEO) {
      rows.declarePlane(system);
      return;
    }
    if (reprojection(system).isEmpty() && !header.namedByUser()) {
      throw new BadInputException(
          header.source(),
          0,
          "%s; to plan on its plane, in its own units, give --columns x=%sx,y=%sy"
              .formatted(cannotConvert(system), geometry, geometry),
          Fault.DOUBT);
    }
    Reprojection reprojection = reprojection(system).orElse(Reprojection.NONE);
    if (!reprojection.equals(Reprojection.NONE)) {
      double[] lonLat;
      try {
        lonLat = reprojection.toLonLat(slots[1], slots[0]);
      } catch (IllegalArgumentException inexact) {
        throw new BadInputException(
            header.source(), 0, String.valueOf(inexact.getMessage()), Fault.DOUBT);
      }
      slots[0] = lonLat[1];
      slots[1] = lonLat[0];
    }
  }

  public static String cannotConvert(String system) {
    return "its reference system %s is not one that depot can convert to longitude and latitude; convert the file, as with 'ogr2ogr -t_srs EPSG:4326'"
        .formatted(quote(system));
  }

  /// Why a row's coordinate columns and its geometry cannot both be right, if they are comparable.
  ///
  /// @param columns the coordinates in the columns, in the order of the header's space
  public Optional<BadInputException> disagreement(
      long line, double[] columns, GeometryValue.Point point) {
    if (header.space() != Space.GEO) {
      // The columns may be a projection of degrees. Beside a projected geometry, they are stale.
      var asPoint = new GeometryValue.Point(columns[0], columns[1], Double.NaN, "");
      return (asPoint.fitsDegrees() == point.fitsDegrees()
                  || (rules.current() && !point.fitsDegrees()))
              && Math.hypot(columns[0] - point.x(), columns[1] - point.y()) > SAME_PLACE_UNITS
          ? Optional.of(conflict(line, columns, new double[] {point.x(), point.y()}))
          : Optional.empty();
    }
    if (reprojection(point.system()).isEmpty()) {
      return Optional.empty();
    }
    double[] lonLat;
    try {
      lonLat = reprojection(point.system()).get().toLonLat(point.x(), point.y());
    } catch (IllegalArgumentException inexact) {
      return Optional.empty();
    }
    boolean agree =
        isSame(columns[0], lonLat[1], 1)
            && isSame(columns[1], lonLat[0], Math.cos(Math.toRadians(columns[0])));
    return agree || !(Math.abs(lonLat[0]) <= 180 && Math.abs(lonLat[1]) <= 180)
        ? Optional.empty()
        : Optional.of(conflict(line, columns, new double[] {lonLat[1], lonLat[0]}));
  }

  /// The same for columns `x,y` beside a geometry in degrees. They may be in either order, and are
  /// not compared unless they [#lookLikeDegrees].
  public Optional<BadInputException> disagreementOfXy(
      long line, double x, double y, GeometryValue.Point point) {
    return lookLikeDegrees(x, y) && disagreement(line, new double[] {x, y}, point).isPresent()
        ? disagreement(line, new double[] {y, x}, point)
        : Optional.empty();
  }

  /// Whole numbers may be a tile's, or a cell's.
  static boolean lookLikeDegrees(double x, double y) {
    return Math.max(Math.abs(x), Math.abs(y)) <= 180
        && Math.min(Math.abs(x), Math.abs(y)) <= 90
        && (x != Math.rint(x) || y != Math.rint(y));
  }

  private static boolean isSame(double column, double exact, double scale) {
    double steps = column / COARSE_STEP_DEGREES;
    double rounding = Math.abs(steps - Math.rint(steps)) < 1e-6 ? COARSE_STEP_DEGREES / 2 : 0;
    return (Math.abs(Math.IEEEremainder(column - exact, 360)) - rounding) * scale
        <= SAME_PLACE_DEGREES;
  }

  private BadInputException conflict(long line, double[] columns, double[] ofGeometry) {
    boolean geo = header.space() == Space.GEO;
    String choice = (geo ? "lon=%sx,lat=%sy" : "x=%sx,y=%sy").formatted(geometry, geometry);
    return new BadInputException(
        header.source(),
        line,
        "its columns say %s,%s but its geometry says %s,%s; remove the stale ones, or read the geometry with --columns %s%s"
            .formatted(
                columns[0],
                columns[1],
                ofGeometry[0],
                ofGeometry[1],
                choice,
                geometry.isEmpty()
                    ? ""
                    : ", or the columns with --columns "
                        + (!geo
                            ? "x=x,y=y"
                            : ColumnHeader.inferSpace(header.names()).equals(Optional.of(Space.GEO))
                                ? "lat=lat,lon=lon"
                                : "lon=x,lat=y")),
        Fault.DOUBT);
  }

  private Optional<Reprojection> reprojection(String system) {
    if (!system.equals(lastSystem)) {
      lastSystem = system;
      lastReprojection =
          system.isEmpty() ? Optional.of(Reprojection.NONE) : rules.systems().find(system);
    }
    return lastReprojection;
  }
}
