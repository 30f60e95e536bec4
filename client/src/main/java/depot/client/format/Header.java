package depot.client.format;

import static depot.client.format.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/// The first row of a CSV file, which says what space its points are in and where their coordinates
/// are.
///
/// @param names each column's name, with spellings made one
/// @param axisByColumn -1 for a column that holds no coordinate
record Header(String source, Space space, List<String> names, int[] axisByColumn) {
  static final int MOST_BYTES = 1 << 16;

  /// The first space whose columns are all there is the file's.
  private static final List<Space> PREFERENCE =
      List.of(Space.GEO, Space.EUCLIDEAN_4, Space.EUCLIDEAN_3, Space.EUCLIDEAN_2);

  /// @param start the file from its beginning, at least to the end of the header
  static Header parse(String source, byte[] start) {
    CsvRecord row = firstRow(source, start);
    List<String> names = row.getFields().stream().map(Header::usualSpelling).toList();
    String text = quote(String.join(",", row.getFields()));
    long line = row.getStartingLineNumber();
    Optional<Space> found =
        PREFERENCE.stream().filter(space -> names.containsAll(space.axisNames())).findFirst();
    if (found.isEmpty()) {
      throw new BadInputException(
          source, line, "the header %s names neither lat,lon nor x,y[,z[,w]]".formatted(text));
    }
    List<String> axes = found.get().axisNames();
    for (String axis : axes) {
      if (names.indexOf(axis) != names.lastIndexOf(axis)) {
        throw new BadInputException(
            source, line, "the header %s names %s twice".formatted(text, axis));
      }
    }
    return new Header(source, found.get(), names, names.stream().mapToInt(axes::indexOf).toArray());
  }

  /// @param holder what is in the expected space, such as another file
  Header requireSpace(Space expected, String holder) {
    if (space != expected) {
      throw new BadInputException(
          source,
          1,
          "the columns %s are of space %s, but %s is of space %s"
              .formatted(quote(String.join(",", space.axisNames())), space, holder, expected));
    }
    return this;
  }

  /// The bytes after the byte order mark, which some spreadsheets put first.
  static byte[] withoutMark(byte[] start) {
    byte[] mark = "\uFEFF".getBytes(UTF_8);
    boolean marked = Arrays.equals(Arrays.copyOf(start, mark.length), mark);
    return marked ? Arrays.copyOfRange(start, mark.length, start.length) : start;
  }

  private static CsvRecord firstRow(String source, byte[] start) {
    String text = new String(start, 0, Math.min(start.length, MOST_BYTES), UTF_8);
    try {
      var rows = CsvReader.builder().ofCsvRecord(text).iterator();
      if (!rows.hasNext()) {
        throw new BadInputException(source, 1, "it is empty, without even a header like 'lat,lon'");
      }
      return rows.next();
    } catch (CsvParseException e) {
      throw new BadInputException(source, 1, "the quotes are broken in " + quote(text));
    }
  }

  static String usualSpelling(String name) {
    String bare =
        name.toLowerCase(Locale.ROOT)
            .replaceAll("[\\s_()°-]", "")
            .replaceAll("^decimal|(coord|coordinate|dd|deg|degrees)$", "");
    return switch (bare) {
      case "latitude" -> "lat";
      case "longitude", "long", "lng" -> "lon";
      default -> bare;
    };
  }
}
