package depot.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import depot.formats.BadInputException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/// A kind of file that people keep places in, but that depot does not read.
///
/// @param start how its bytes begin, as Latin-1
/// @param name its file names, where its bytes do not tell or have not been read
record ForeignFormat(String kind, Pattern start, Pattern name, String advice) {
  static final int START_BYTES = 128;

  private static final String CONVERT =
      "convert it, as with 'ogr2ogr -t_srs EPSG:4326 out.geojson FILE'";
  private static final String SAVE = "save the sheet as CSV";
  private static final String NEVER = "(?!)";

  /// UTF-16, gzip and Parquet.
  private static final Pattern READABLE =
      Pattern.compile("\u00ff\u00fe|\u00fe\u00ff|\37\u008b|PAR1");

  private static final List<ForeignFormat> ALL =
      List.of(
          new ForeignFormat(
              "a workbook",
              "PK\3\4.{26}(\\[Content_Types|_rels/|docProps/|xl/|mimetypeapplication/vnd.oasis)|\u00d0\u00cf\21\u00e0",
              "xls[xmb]?|ods|numbers",
              SAVE),
          new ForeignFormat("a shapefile", "\0\0'\n", "shp|shx", CONVERT),
          new ForeignFormat("part of a shapefile", NEVER, "dbf|prj|cpg", CONVERT + " on its .shp"),
          new ForeignFormat("a GeoPackage", "SQLite format 3\0.{52}GP", "gpkg", CONVERT),
          new ForeignFormat("an SQLite database", "SQLite format 3\0", NEVER, "export it as CSV"),
          new ForeignFormat("FlatGeobuf", "fgb\3", "fgb", CONVERT),
          new ForeignFormat(
              "KML, GPX or other XML",
              "(\u00ef\u00bb\u00bf)?<(\\?xml|kml|gpx)",
              "km[lz]|gpx",
              CONVERT),
          new ForeignFormat(
              "a zip archive", "PK\3\4", "zip", "unpack it; if it holds a shapefile, " + CONVERT),
          new ForeignFormat("an Arrow file", "ARROW1", "arrow|feather", "write it as Parquet"),
          new ForeignFormat(
              "compressed with Zstandard, bzip2 or xz",
              "\\(\u00b5/\u00fd|BZh\\d1AY|\u00fd7zXZ",
              NEVER,
              "unpack it, or use gzip"));

  private ForeignFormat(String kind, String start, String extensions, String advice) {
    this(
        kind,
        Pattern.compile(start, Pattern.DOTALL),
        Pattern.compile("(?is).*\\.(" + extensions + ")"),
        advice);
  }

  /// Text is never refused for its name alone, since a workbook's name is often given to CSV.
  static Optional<BadInputException> refusal(String source, byte[] start) {
    String text = new String(start, 0, Math.min(start.length, START_BYTES), ISO_8859_1);
    boolean binary =
        text.chars().anyMatch(next -> next < '\t') && !READABLE.matcher(text).lookingAt();
    return ALL.stream()
        .filter(it ->
            it.start.matcher(text).lookingAt() || (binary && it.name.matcher(source).matches()))
        .findFirst()
        .map(it ->
            new BadInputException(
                source, "it is %s, which depot does not read; %s".formatted(it.kind, it.advice)));
  }
}
