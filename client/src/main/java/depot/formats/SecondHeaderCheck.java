package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException.Fault;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// Refuses a CSV file in which a bad row is a header with the columns in another order, as when two
/// exports are joined. To set it aside would misread every row below it.
public final class SecondHeaderCheck {
  /// Spares most other rejects from being split.
  private static final Pattern DECIMAL = Pattern.compile("\\d\\.\\d{4}");

  private SecondHeaderCheck() {}

  public static void check(ColumnHeader header, List<RejectedRow> rejects) {
    int[] read =
        IntStream.range(0, header.names().size())
            .filter(column -> header.slotByColumn()[column] >= 0)
            .toArray();
    if (rejects.isEmpty() || header.layout().readsGeometry()) {
      return;
    }
    List<String> wanted =
        IntStream.of(read).mapToObj(header.names()::get).map(ColumnHeader::canonicalName).toList();
    Pattern separator = Pattern.compile(String.valueOf(header.separator()), Pattern.LITERAL);
    for (RejectedRow reject : rejects) {
      if (!DECIMAL.matcher(reject.row()).find()) {
        List<String> names =
            separator
                .splitAsStream(reject.row().replace("\"", ""))
                .map(ColumnHeader::canonicalName)
                .toList();
        if (names.containsAll(wanted)
            && IntStream.range(0, read.length)
                .anyMatch(i -> names.indexOf(wanted.get(i)) != read[i])) {
          throw new BadInputException(
              header.source(),
              reject.line(),
              "%s is a second header, with the columns in another order than on line %s; give each table a file of its own, with one header"
                  .formatted(quote(reject.row()), header.layout().headerLine()),
              Fault.DOUBT);
        }
      }
    }
  }
}
