package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException.Fault;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// Refuses a CSV file in which a bad row is a header that lacks a read column in its place, as when
/// two exports are joined. To set it aside would misread every row below it.
public final class SecondHeaderCheck {
  /// Spares most other rejects from having their fields compared.
  private static final Pattern DECIMAL = Pattern.compile("\\d[.,]\\d{4}");

  private final List<String> first;
  private final List<String> coordinates;
  private final int[] read;

  private SecondHeaderCheck(ColumnHeader header, boolean readsAll) {
    first = header.names().stream().map(SecondHeaderCheck::nameIn).toList();
    coordinates = header.coordinateNames().stream().map(SecondHeaderCheck::nameIn).toList();
    read =
        IntStream.range(0, first.size())
            .filter(column ->
                readsAll
                    || header.slotByColumn()[column] >= 0
                    || coordinates.contains(first.get(column)))
            .toArray();
  }

  /// @param readsAll whether the text of every column is used, as in a table of sites
  public static void check(ColumnHeader header, List<RejectedRow> rejects, boolean readsAll) {
    var check = new SecondHeaderCheck(header, readsAll);
    Pattern separator = Pattern.compile(String.valueOf(header.separator()), Pattern.LITERAL);
    int width = header.names().size();
    for (RejectedRow reject : rejects) {
      List<String> fields = List.of(separator.split(reject.row(), CsvHeaderReader.MAX_BYTES));
      // If the first export has no final line break, its last field runs into the header's first.
      boolean runsOn =
          width > 1
              && fields.size() == 2 * width - 1
              && check.movesAColumn(namesIn(fields.subList(width - 1, fields.size())));
      if (runsOn
          || (!DECIMAL.matcher(reject.row()).find() && check.isOtherHeader(namesIn(fields)))) {
        throw new BadInputException(
            header.source(),
            reject.line(),
            "%s is a second header, with the columns in another order or under other names than on line %s; give each table a file of its own, with one header"
                .formatted(quote(reject.row()), header.layout().headerLine()),
            Fault.DOUBT);
      }
    }
  }

  private boolean isOtherHeader(List<String> names) {
    return (names.containsAll(coordinates) || CsvGeometryColumns.namesAPlace(names))
        && IntStream.of(read)
            .anyMatch(column -> column >= names.size() || !isSame(names.get(column), column));
  }

  /// A name that repeats in the first header was given a number.
  private boolean isSame(String name, int column) {
    return first.get(column).equals(name)
        || (first.subList(0, column).contains(name) && first.get(column).startsWith(name));
  }

  private boolean movesAColumn(List<String> names) {
    return IntStream.of(read)
        .filter(column -> !first.get(column).isEmpty())
        .anyMatch(
            column -> names.contains(first.get(column)) && !isSame(names.get(column), column));
  }

  private static List<String> namesIn(List<String> fields) {
    return fields.stream().map(SecondHeaderCheck::nameIn).toList();
  }

  private static String nameIn(String field) {
    return ColumnHeader.canonicalName(field.replace("\"", "").replace("\uFEFF", ""));
  }
}
