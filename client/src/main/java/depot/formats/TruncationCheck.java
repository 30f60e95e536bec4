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
/// The file is refused if its last coordinate also has fewer decimals than that of every row just
/// before it; otherwise it is read, with a warning.
public final class TruncationCheck {
  static final int MIN_LAST_BLOCK_BYTES = 8 << 10;

  private static final int COMPARED_ROWS = 100;
  private static final Pattern LAST_DECIMALS = Pattern.compile("[.,](\\d*)[^,.]*$");

  private TruncationCheck() {}

  public static void check(ColumnHeader header, CsvBlock last, Consumer<String> warnings) {
    if (last.endsWithLineBreak()) {
      return;
    }
    List<String> lines = last.lines();
    long line = last.firstLine() + lines.size() - 1;
    if (header.slotByColumn()[header.slotByColumn().length - 1] >= 0
        && lastRowHasFewerDecimals(lines, header.separator())) {
      throw new BadInputException(
          header.source(),
          line,
          "the file seems cut off at %s, which has fewer decimals than the rows before it; if it is whole, end it with a line break"
              .formatted(quote(lines.getLast())));
    }
    warnings.accept(
        "%s:%s: no line break ends the file; check that it was not cut off"
            .formatted(header.source(), line));
  }

  /// The first line is left out, as it may be the header.
  private static boolean lastRowHasFewerDecimals(List<String> lines, char separator) {
    int last = lines.size() - 1;
    return last > 1
        && lines.subList(Math.max(1, last - COMPARED_ROWS), last).stream()
                .filter(line -> !line.isEmpty())
                .mapToInt(line -> decimals(line, separator))
                .min()
                .orElse(0)
            > decimals(lines.getLast(), separator);
  }

  private static int decimals(String line, char separator) {
    // A quoted number may have a decimal comma that is also the separator.
    int start =
        line.endsWith("\"")
            ? line.lastIndexOf('"', line.length() - 2)
            : line.lastIndexOf(separator);
    Matcher matcher = LAST_DECIMALS.matcher(line.substring(start + 1));
    return matcher.find() ? matcher.group(1).length() : 0;
  }
}
