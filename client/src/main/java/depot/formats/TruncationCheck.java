package depot.formats;

import static depot.formats.BadInputException.quote;

import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// Decides whether a file that does not end with a line break was truncated.
///
/// Most truncations leave too few columns or half a number, which no parser accepts. But
/// `-74.0060152` cut to `-7` is still a number, and so far from the rest that it would get a site
/// of its own. RFC 4180 makes the last line break optional, so its absence alone proves nothing.
/// The file is refused if its last row is bad, or if it ends with a number that is read, unless all
/// the rows just before have as many decimals there. Otherwise it is read, with a warning.
public final class TruncationCheck {
  static final int MIN_LAST_BLOCK_BYTES = 8 << 10;

  private static final int COMPARED_ROWS = 100;
  private static final Pattern FRACTION = Pattern.compile("[.,]\\d[^,.]*$");

  private TruncationCheck() {}

  /// @param rejects those of the block
  public static void check(
      ColumnHeader header, CsvBlock last, List<RejectedRow> rejects, Consumer<String> warnings) {
    if (last.endsWithLineBreak()) {
      return;
    }
    List<String> lines = last.lines();
    long line = last.firstLine() + lines.size() - 1;
    boolean endsWithBadRow =
        !rejects.isEmpty()
            && rejects.getLast().line() + rejects.getLast().row().lines().count() > line;
    boolean endsWithNumber =
        line > 1
            && header.slotByColumn()[header.slotByColumn().length - 1] >= 0
            && !lines.getLast().endsWith("\"");
    if (endsWithBadRow || (endsWithNumber && !hasFixedDecimals(lines, header.separator()))) {
      throw new BadInputException(
          header.source(),
          line,
          "the file seems cut off at %s, as no line break follows; if it is whole, end it with one"
              .formatted(quote(lines.getLast())));
    }
    warnings.accept(
        "%s:%s: no line break ends the file; check that it was not cut off"
            .formatted(header.source(), line));
  }

  /// The first line is left out, as it may be the header.
  private static boolean hasFixedDecimals(List<String> lines, char separator) {
    List<String> fractions =
        lines.subList(Math.max(1, lines.size() - 1 - COMPARED_ROWS), lines.size()).stream()
            .filter(line -> !line.isEmpty())
            .map(line -> lastFraction(line, separator))
            .toList();
    return fractions.size() > 1
        && fractions.stream().allMatch(it -> !it.isEmpty() && it.equals(fractions.getLast()));
  }

  /// The last field from its decimal mark on, with zeros for digits and signs; or empty.
  private static String lastFraction(String line, char separator) {
    Matcher fraction = FRACTION.matcher(line.substring(line.lastIndexOf(separator) + 1));
    return fraction.find() ? fraction.group().replaceAll("[\\d+-]", "0") : "";
  }
}
