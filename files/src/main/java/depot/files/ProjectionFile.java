package depot.files;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import depot.formats.BadInputException;
import depot.formats.ColumnHeader;
import depot.formats.Reprojection;
import depot.formats.RowRules;
import depot.geometry.Space;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// The `NAME.prj` in which GDAL and QGIS declare the reference system of `NAME.csv`, as well-known
/// text. It seldom has a code, so nothing is converted: a table is refused unless it is read as
/// what it is declared to be, or the user has named its columns. Those are read as degrees on WGS
/// 84 only if it shows no other datum.
///
/// @param system its EPSG code if it has one, and otherwise its name
/// @param geographic whether its positions are angles
/// @param oldEllipsoid whether it names one that is not of the size of WGS 84's
record ProjectionFile(
    Path table, Path path, String system, boolean geographic, boolean oldEllipsoid) {
  private static final int MAX_BYTES = 1 << 16;
  private static final String CONVERT =
      "convert it, as with 'ogr2ogr -t_srs EPSG:4326', or remove the .prj if lat and lon are on WGS 84";
  private static final Pattern NAME = Pattern.compile("\"([^\"]*)\"");

  /// Only the last element is the code of the whole.
  private static final Pattern CODE =
      Pattern.compile("(?:AUTHORITY|ID)\\[\"EPSG\",\\s*\"?(\\d+)\"?]\\s*]\\s*$");

  private static final Pattern GEOGRAPHIC = Pattern.compile("\\W*GEO[GD]\\w*\\[");

  private static final Pattern OLD_ELLIPSOID =
      Pattern.compile("(?:SPHEROID|ELLIPSOID)\\[\"[^\"]*\",\\s*+(?!6378137\\b)");

  /// WGS 84, and the datums that are within about two metres of it.
  private static final Pattern LIKE_WGS84 =
      Pattern.compile("(?i)(GCS_)?(WGS.?(19)?84.*|ETRS.?(19)?89|NAD.?83|North_American_1983)");

  static Optional<ProjectionFile> beside(Path table) {
    String stem = String.valueOf(table.getFileName()).replaceFirst("(?i)(\\.[^.]*)?(\\.gz)?$", "");
    return Stream.of(".prj", ".PRJ")
        .map(extension -> table.resolveSibling(stem + extension))
        .filter(Files::isRegularFile)
        .findFirst()
        .flatMap(path -> read(table, path));
  }

  private static Optional<ProjectionFile> read(Path table, Path path) {
    String text;
    try (InputStream in = Files.newInputStream(path)) {
      text = new String(in.readNBytes(MAX_BYTES), ISO_8859_1);
    } catch (IOException e) {
      throw BadInputException.unreadable(path.toString(), e);
    }
    Matcher code = CODE.matcher(text);
    Matcher name = NAME.matcher(text);
    String system =
        code.find() ? "EPSG:" + code.group(1) : name.find() ? name.group(1) : text.strip();
    return text.isBlank()
        ? Optional.empty()
        : Optional.of(
            new ProjectionFile(
                table,
                path,
                system,
                GEOGRAPHIC.matcher(text).lookingAt(),
                OLD_ELLIPSOID.matcher(text).find()));
  }

  /// For a table whose positions can only be longitudes and latitudes.
  void requireLonLat() {
    if (!isLonLat()) {
      throw refusal(CONVERT);
    }
  }

  /// Returns the system of the plane that the table's positions stay on, if they do.
  Optional<String> requireAgreement(ColumnHeader header, RowRules rules) {
    boolean onEarth = header.space() == Space.GEO;
    if (header.namedByUser() && onEarth && rules.current() && showsOtherDatum()) {
      requireLonLat();
    }
    if (header.namedByUser()
        || (onEarth ? isLonLat() : !geographic && rules.planar().getAsBoolean())) {
      return Optional.of(system).filter(_ -> !onEarth && !geographic);
    }
    throw refusal(
        isLonLat()
            ? "name its columns of degrees, as with --columns lon=X,lat=Y"
            : showsOtherDatum()
                ? CONVERT
                : "convert it, as with 'ogr2ogr -t_srs EPSG:4326', or say what is meant: --columns x=NAME,y=NAME plans on its plane, in its own units, and --columns lon=NAME,lat=NAME reads degrees on WGS 84. A geometry's are NAME.x and NAME.y");
  }

  /// Its degrees are then up to hundreds of metres from those of WGS 84.
  private boolean showsOtherDatum() {
    return geographic
        && EpsgCatalog.INSTANCE
            .find(system)
            .map(conversion -> !conversion.equals(Reprojection.NONE))
            .orElse(oldEllipsoid);
  }

  private boolean isLonLat() {
    return geographic
        && (LIKE_WGS84.matcher(system).matches()
            || EpsgCatalog.INSTANCE.find(system).filter(Reprojection.NONE::equals).isPresent());
  }

  private BadInputException refusal(String advice) {
    return new BadInputException(
        table.toString(),
        0,
        "%s says that its reference system is %s; %s"
            .formatted(path.getFileName(), quote(system), advice),
        BadInputException.Fault.DOUBT);
  }
}
