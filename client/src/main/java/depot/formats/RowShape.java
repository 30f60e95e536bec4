package depot.formats;

import java.util.regex.Pattern;
import java.util.stream.IntStream;

/// Tells whether a line of text that will not be read as a row holds a drop all the same.
///
/// @param lenient whether a line counts that has too few other columns, or numbers that
///   [RowRules#literal] would refuse
record RowShape(ColumnHeader header, boolean lenient) {
  private static final Pattern GEOMETRY =
      Pattern.compile(
          "(?i)POINT[ZM\\s]{0,4}\\(\\s*+\\(?[-+.\\d]|0[01]\\p{XDigit}{40}|\"coordinates\"|\\bc\\([-\\d]");

  boolean matches(String line) {
    if (header.layout().readsGeometry()) {
      return GEOMETRY.matcher(line).find();
    }
    int[] all = header.slotByColumn();
    if (!lenient) {
      return columnsFilled(line, all) == all.length;
    }
    int[] axes = IntStream.of(all).filter(this::isAxis).toArray();
    int lastAxis = IntStream.range(0, all.length).filter(i -> isAxis(all[i])).max().orElseThrow();
    return columnsFilled(line, all) > lastAxis || columnsFilled(line, axes) == axes.length;
  }

  private boolean isAxis(int slot) {
    return slot >= 0 && slot < header.space().axes();
  }

  /// How many of these columns the line's values fill, or -1 if they do not fit.
  ///
  /// Unquoted text may hold separators, so each column of text stands for one value or more. The
  /// line is not split, since it may have millions.
  private int columnsFilled(String text, int[] slotByColumn) {
    int column = 0;
    int columnAfterText = -1;
    int startAfterText = 0;
    for (int start = 0; start <= text.length(); ) {
      int end = endOfValue(text, start);
      if (column < slotByColumn.length && slotByColumn[column] < 0) {
        columnAfterText = ++column;
        startAfterText = end + 1;
      } else if (column < slotByColumn.length
          && looksLikeNumber(slotByColumn[column], text, start, end)) {
        column++;
      } else if (columnAfterText < 0) {
        return -1;
      } else {
        // The latest column of text takes one more value.
        column = columnAfterText;
        end = endOfValue(text, startAfterText);
        startAfterText = end + 1;
      }
      start = end + 1;
    }
    return column;
  }

  private int endOfValue(String text, int start) {
    int separator = text.indexOf(header.separator(), start);
    return separator < 0 ? text.length() : separator;
  }

  private boolean looksLikeNumber(int slot, String text, int start, int end) {
    int quotes =
        end - start > 1 && text.charAt(start) == '"' && text.charAt(end - 1) == '"' ? 1 : 0;
    String value = text.substring(start + quotes, end - quotes);
    value =
        lenient
            ? Hemispheres.signed(value.replace(CsvRowParser.MINUS_SIGN, '-'), header.space(), slot)
            : value;
    if (lenient && slot == header.countSlot() && GroupedCount.parse(value, header.layout()) >= 0) {
      return true;
    }
    if (slot == header.weightSlot()) {
      return header.allows(
          slot, WeightText.parse(value.toCharArray(), 0, value.length(), header.layout()));
    }
    if (slot == header.dateSlot()) {
      return header.dates().format().parse(value) != DateFormat.BAD;
    }
    char[] number =
        (header.allowsDecimalComma(slot) ? value.replace(',', '.') : value).toCharArray();
    return header.allows(slot, CsvRowParser.parseDecimal(number, 0, number.length));
  }
}
