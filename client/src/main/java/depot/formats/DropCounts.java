package depot.formats;

import static depot.formats.BadInputException.quote;

import java.util.Locale;
import java.util.Optional;
import java.util.Set;

/// Each row of a batch is one drop, so a batch that counts its rows otherwise is refused.
final class DropCounts {
  private static final Set<String> NAMES = Set.of("count", "counts", "dropcount", "drops");

  private DropCounts() {}

  /// Whether a column or a member of this name says how many drops a row stands for.
  static boolean isCount(String name) {
    return name.length() >= "count".length()
        && NAMES.contains(name.toLowerCase(Locale.ROOT).replaceAll("[\\s_-]", ""));
  }

  /// @throws BadInputException at the first row whose count is not 1
  static void requireOnes(ColumnHeader header, CsvBlock block, RowRules rules) {
    for (int column = 0; column < header.names().size(); column++) {
      String name = header.names().get(column);
      if (isCount(name) && header.slotByColumn()[column] < 0) {
        var _ =
            CsvRowParser.parse(
                header,
                block,
                rules,
                column,
                value ->
                    objection(name, value)
                        .ifPresent(reason -> {
                          throw new NumberFormatException(reason);
                        }));
      }
    }
  }

  /// Why a count cannot be ignored; empty if it is 1, or blank. `1.000` may be a thousand.
  static Optional<String> objection(String name, String value) {
    return value.equals("1") || value.strip().matches("(1([.,](0|00|0000+))?)?")
        ? Optional.empty()
        : Optional.of(
            "%s is %s, but each row of a batch is one drop. Repeat the row, or use 'depot ingest --count-column'; if it is no number of drops, leave it out"
                .formatted(quote(name), quote(value)));
  }
}
