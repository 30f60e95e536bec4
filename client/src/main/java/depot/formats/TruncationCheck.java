package depot.formats;

import static depot.formats.BadInputException.quote;

import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/// Decides whether a file that does not end with a line break was truncated.
///
/// Most truncations leave too few columns or half a number, which no parser accepts. But
/// `-74.0060152` cut to `-7` is still a number, and so far from the rest that it would get a site
/// of its own. RFC 4180 makes the last line break optional, so its absence alone proves nothing.
/// The file is refused if its last row is bad, or if it ends with a number that is read and that
/// those above it show may have been longer. Otherwise it is read, with a warning.
public final class TruncationCheck {
  static final int MIN_LAST_BLOCK_BYTES = 8 << 10;

  private static final int COMPARED_ROWS = 100;

  /// A length that under one in this many of the other rows have is unusual.
  private static final int UNUSUAL_ONE_IN = 20;

  /// A mark and four decimals. In degrees, a cut after those moves a drop by 11 m at most.
  private static final int PRECISE_FRACTION_CHARS = 5;

  /// Fewer rows show nothing of how much a column's lengths vary.
  private static final int MIN_ROWS_SHOWING_LENGTHS = 3;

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
      throw cutOff(header.source(), line, lines.getLast());
    }
    warnings.accept(
        "%s:%s: no line break ends the file; check that it was not cut off"
            .formatted(header.source(), line));
  }

  /// The refusal of a file that ends with this row.
  public static BadInputException cutOff(String source, long line, String row) {
    return new BadInputException(
        source,
        line,
        "the file seems cut off at %s, as no line break follows; if it is whole, end it with one"
            .formatted(quote(row)));
  }

  /// Refuses a last value that has a usual length, but may still have lost digits that matter.
  ///
  /// @param readsCapacity whether a column `capacity` is read too, as in a table of sites
  public static void requireWholeValue(ColumnHeader header, CsvBlock last, boolean readsCapacity) {
    List<String> lines = last.endsWithLineBreak() ? List.of() : last.lines();
    if (lines.size() < 2 || lines.getLast().endsWith("\"") || isBlankRow(lines.getLast(), header)) {
      return;
    }
    List<String> column =
        lines.stream().skip(1).map(line -> lastField(line, header.separator()).strip()).toList();
    String field = column.getLast();
    List<String> above =
        column.subList(0, column.size() - 1).stream()
            .filter(it -> !CsvGeometryColumns.isNull(it))
            .toList();
    int slot = header.slotByColumn()[header.slotByColumn().length - 1];
    boolean isRead =
        slot >= 0
            || (readsCapacity && header.names().getLast().strip().equalsIgnoreCase("capacity"));
    boolean cut;
    if (CsvGeometryColumns.isNull(field)) {
      cut = field.isEmpty() && above.size() >= MIN_ROWS_SHOWING_LENGTHS;
    } else if (slot >= 0 && slot == header.dateSlot()) {
      cut = beginsAnotherDate(field, header.dates().format(), above);
    } else {
      cut = mayBeCut(field, above, slot >= 0 && slot < header.space().axes());
    }
    if (isRead && cut) {
      throw cutOff(header.source(), last.firstLine() + lines.size() - 1, lines.getLast());
    }
  }

  private static boolean isBlankRow(String line, ColumnHeader header) {
    return line.replace(header.separator(), ' ').isBlank();
  }

  /// As `2026/3/1` begins `2026/3/15`, and `4-MAR-20` begins `4-MAR-2026` where others are so long.
  private static boolean beginsAnotherDate(String field, DateFormat format, List<String> above) {
    boolean othersAreLonger = above.stream().anyMatch(it -> it.length() > field.length() + 1);
    return Stream.of("0", othersAreLonger ? "26" : "0")
        .mapToInt(digits -> format.parse(field + digits))
        .anyMatch(day -> day > 0 && day != format.parse(field));
  }

  /// Whether the numbers above one that ends a file show that it may have been longer.
  ///
  /// @param isCoordinate if so, its range is that of the others, and its fifth decimal does not
  ///   matter. Any other whole number may have lost digits, unless all are of one length
  public static boolean mayBeCut(String field, List<String> above, boolean isCoordinate) {
    Length last = Length.of(field);
    List<Length> others = above.stream().map(Length::of).filter(it -> it.whole() > 0).toList();
    if (others.size() < MIN_ROWS_SHOWING_LENGTHS
        || (isCoordinate && last.fraction() >= PRECISE_FRACTION_CHARS)) {
      return false;
    }
    return others.stream().anyMatch(other -> !other.isAsShortAs(last))
        || (!isCoordinate && last.fraction() == 0 && others.stream().distinct().count() > 1);
  }

  /// Whether the last number is unusually short. The first line is left out, as it may be the
  /// header.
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
