package depot.formats;

import static depot.formats.BadInputException.quote;
import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/// The names of a file's columns, which say what space its points are in and where their
/// coordinates are.
///
/// A row is read into *slots*: one for each axis, and then one for its partition.
///
/// @param names each column's name, in its canonical spelling
/// @param slotByColumn -1 for a column that fills no slot
public record ColumnHeader(String source, Space space, List<String> names, int[] slotByColumn) {
  static final int MAX_BYTES = 1 << 16;
  private static final int MAX_PARTITIONS = 1_000_000;

  /// The first space whose columns are all there is the file's.
  private static final List<Space> SPACES_BY_PRIORITY =
      List.of(Space.GEO, Space.EUCLIDEAN_4, Space.EUCLIDEAN_3, Space.EUCLIDEAN_2);

  /// @param start a CSV file from its beginning, at least to the end of the header
  static ColumnHeader parse(String source, byte[] start, ColumnMapping columns) {
    CsvRecord row = firstRow(source, start);
    try {
      return of(source, row.getFields(), columns);
    } catch (BadInputException bad) {
      throw new BadInputException(source, row.getStartingLineNumber(), bad.reason());
    }
  }

  public static ColumnHeader of(String source, List<String> written, ColumnMapping columns) {
    Space space =
        columns
            .space()
            .or(() -> inferSpace(written))
            .orElseThrow(
                () -> headerError(source, written, "names neither lat,lon nor x,y[,z[,w]]"));
    List<String> names = written.stream().map(ColumnHeader::canonicalName).toList();
    var wanted = new ArrayList<String>();
    space.axisNames().forEach(axis -> wanted.add(columns.byAxis().getOrDefault(axis, axis)));
    columns.partition().ifPresent(wanted::add);
    var slotByColumn = new int[names.size()];
    Arrays.fill(slotByColumn, -1);
    for (int slot = 0; slot < wanted.size(); slot++) {
      // If the user named the column, an exact match is preferred to other spellings of it.
      boolean exact =
          (slot == space.axes() || columns.space().isPresent())
              && written.contains(wanted.get(slot));
      List<String> among = exact ? written : names;
      String name = exact ? wanted.get(slot) : canonicalName(wanted.get(slot));
      int column = among.indexOf(name);
      if (column < 0) {
        throw headerError(source, written, "has no column " + quote(wanted.get(slot)));
      } else if (column != among.lastIndexOf(name)) {
        throw headerError(source, written, "names %s twice".formatted(wanted.get(slot)));
      } else if (slotByColumn[column] >= 0) {
        throw new BadInputException(
            source, "the column %s is given two uses".formatted(quote(name)));
      }
      slotByColumn[column] = slot;
    }
    return new ColumnHeader(source, space, names, slotByColumn);
  }

  private static BadInputException headerError(String source, List<String> written, String fault) {
    return new BadInputException(
        source, "the header %s %s".formatted(quote(String.join(",", written)), fault));
  }

  /// The space that columns of these names are taken to be of.
  public static Optional<Space> inferSpace(List<String> written) {
    List<String> names = written.stream().map(ColumnHeader::canonicalName).toList();
    return SPACES_BY_PRIORITY.stream()
        .filter(space -> names.containsAll(space.axisNames()))
        .findFirst();
  }

  int slots() {
    return Arrays.stream(slotByColumn).max().orElseThrow() + 1;
  }

  public boolean allows(int slot, double value) {
    return slot < space.axes()
        ? space.allows(slot, value)
        : value >= 0 && value < MAX_PARTITIONS && value == Math.rint(value);
  }

  /// Why a slot does not take a value, which the file gave as `text`.
  public String describeError(int slot, double value, String text) {
    if (slot == space.axes()) {
      return "partition %s is not a whole number from 0 to %s"
          .formatted(quote(text), MAX_PARTITIONS - 1);
    }
    String name = space.axisNames().get(slot);
    return space
        .describeError(slot, value)
        .orElseThrow()
        .replace(name + " " + value, name + " " + quote(text));
  }

  /// @param holder what is in the expected space, such as another file
  public ColumnHeader requireSpace(Space expected, String holder) {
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
  static byte[] withoutByteOrderMark(byte[] start) {
    byte[] mark = "\uFEFF".getBytes(UTF_8);
    boolean marked = Arrays.equals(Arrays.copyOf(start, mark.length), mark);
    return marked ? Arrays.copyOfRange(start, mark.length, start.length) : start;
  }

  private static CsvRecord firstRow(String source, byte[] start) {
    String text = new String(start, 0, Math.min(start.length, MAX_BYTES), UTF_8);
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

  static String canonicalName(String name) {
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
