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
/// The file is refused if its last row is bad, or if it ends with a number that is read and that is
/// shorter than nearly all of those above it. Otherwise it is read, with a warning.
public final class TruncationCheck {
  static final int MIN_LAST_BLOCK_BYTES = 8 << 10;

  private static final int COMPARED_ROWS = 100;

  /// A length that under one in this many of the other rows have is unusual.
  private static final int UNUSUAL_ONE_IN = 20;

  /// A mark and four decimals. In degrees, a cut after those moves a drop by 11 m at most.
  private static final int PRECISE_FRACTION_CHARS = 5;

  private static final Pattern NUMBER = Pattern.compile("[-+\u2212]?(\\d*)(.*)");

  /// @param fraction how many characters follow the whole part
  private record Length(int whole, int fraction) {
    static Length of(String field) {
      Matcher number = NUMBER.matcher(field.replace("\"", "").strip());
      return number.matches()
          ? new Length(number.group(1).length(), number.group(2).length())
          : new Length(0, 0);
    }

    /// A number without a fraction may have lost whole digits too.
    boolean isAsShortAs(Length last) {
      return fraction <= last.fraction && (last.fraction > 0 || whole <= last.whole);
    }
  }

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
        line > header.layout().headerLine()
            && header.slotByColumn()[header.slotByColumn().length - 1] >= 0
            && !lines.getLast().endsWith("\"");
    if (endsWithBadRow || (endsWithNumber && looksCut(lines, header))) {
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
  private static boolean looksCut(List<String> lines, ColumnHeader header) {
    char separator = header.separator();
    String field = lastField(lines.getLast(), separator);
    if (field.isBlank() || lines.size() < 2) {
      return false;
    }
    Length last = Length.of(field);
    List<Length> others =
        lines.subList(Math.max(1, lines.size() - 1 - COMPARED_ROWS), lines.size() - 1).stream()
            .map(line -> lastField(line, separator))
            .filter(other -> !other.isBlank())
            .map(Length::of)
            .toList();
    if (last.fraction() == 1) {
      return true;
    } else if (others.isEmpty()) {
      // The only row can be compared with its other coordinate.
      String before =
          lines.getLast().substring(0, Math.max(0, lines.getLast().lastIndexOf(separator)));
      return header.slots() == header.names().size()
          && header.slots() == header.space().axes()
          && Length.of(lastField(before, separator)).fraction()
              >= last.fraction() + PRECISE_FRACTION_CHARS - 1;
    }
    boolean ragged = others.stream().map(Length::fraction).distinct().count() > 1;
    long asShort = others.stream().filter(other -> other.isAsShortAs(last)).count();
    return asShort * UNUSUAL_ONE_IN < others.size()
        && !(ragged && last.fraction() >= PRECISE_FRACTION_CHARS);
  }

  private static String lastField(String line, char separator) {
    return line.substring(line.lastIndexOf(separator) + 1);
  }
}
