package depot.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import depot.geometry.Points;
import depot.geometry.Space;
import java.io.ByteArrayInputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/// The drops that release 0.1.0 took a batch of CSV for: the columns with the axes' names, whatever
/// else the text says. A receipt holds the hash of those drops, so this reading must never change,
/// and shares no rule with [DropCsv]. It only serves to recognize a batch that is saved already.
public final class LiteralCsv {
  private static final int CHUNK_DROPS = 4096;
  private static final int MAX_HEADER_BYTES = 1 << 16;

  private LiteralCsv() {}

  /// Hands over the drops in order.
  ///
  /// @throws IllegalArgumentException if the text has no such reading
  public static void read(byte[] csv, Space space, Consumer<Points> sink) {
    int start = new String(csv, 0, Math.min(csv.length, 3), UTF_8).equals("\uFEFF") ? 3 : 0;
    for (char separator : ",;\t|".toCharArray()) {
      List<String> names = header(csv, start, separator);
      int[] columns = space.axisNames().stream().mapToInt(names::indexOf).toArray();
      if (names.containsAll(space.axisNames())) {
        try {
          readRows(rows(csv, start, csv.length, separator), columns, space, sink);
          return;
        } catch (CsvParseException broken) {
          throw new IllegalArgumentException("the rows are broken", broken);
        }
      }
    }
    throw new IllegalArgumentException("the header lacks one of " + space.axisNames());
  }

  /// The axis that a column or a member of this name was taken for, if it is one's.
  static String axisName(String name) {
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

  private static List<String> header(byte[] csv, int start, char separator) {
    try {
      Iterator<CsvRecord> rows =
          rows(csv, start, Math.min(csv.length, start + MAX_HEADER_BYTES), separator);
      return rows.hasNext()
          ? rows.next().getFields().stream().map(LiteralCsv::axisName).toList()
          : List.of();
    } catch (CsvParseException broken) {
      return List.of();
    }
  }

  private static Iterator<CsvRecord> rows(byte[] csv, int from, int to, char separator) {
    return CsvReader.builder()
        .fieldSeparator(separator)
        .ofCsvRecord(new ByteArrayInputStream(csv, from, to - from), UTF_8)
        .iterator();
  }

  private static void readRows(
      Iterator<CsvRecord> rows, int[] columns, Space space, Consumer<Points> sink) {
    var chunk = new Points.Builder(space);
    var drop = new double[columns.length];
    for (var _ = rows.next(); rows.hasNext(); ) {
      CsvRecord row = rows.next();
      for (int axis = 0; axis < drop.length; axis++) {
        drop[axis] = Double.parseDouble(row.getField(columns[axis]).replace(',', '.'));
        if (!space.allows(axis, drop[axis])) {
          throw new IllegalArgumentException(space.describeError(axis, drop[axis]).orElseThrow());
        }
      }
      if (chunk.add(drop, 0).size() == CHUNK_DROPS) {
        sink.accept(chunk.build());
        chunk.clear();
      }
    }
    sink.accept(chunk.build());
  }
}
