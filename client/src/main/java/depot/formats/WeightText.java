package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Weights;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// A weight as people write it, such as `2.5`, `2,5`, `1,234.5` or `1 234,5`.
final class WeightText {
  /// India groups by twos before the last three digits.
  private static final Pattern GROUPED =
      Pattern.compile(
          "([1-9]\\d{0,2}([,.'’ \u00a0\u2009\u202f])(?:\\d{2,3}\\2){0,3}\\d{3})(?:(?!\\2)([,.])(\\d+))?");

  /// Its mark may be a decimal one, or may group thousands.
  private static final Pattern AMBIGUOUS = Pattern.compile("[1-9]\\d{0,2}[,.]\\d{3}");

  private static final Pattern WITH_POINT = Pattern.compile("[\\d,]*+\\.\\d++");

  private WeightText() {}

  /// NaN unless it is a number. Where a point or a comma could be read in two ways, the file's
  /// decimal mark decides; and so a decimal mark other than the file's is refused.
  static double parse(char[] text, int offset, int length, CsvLayout layout) {
    boolean isPlain =
        decimalMark(layout) == '.'
            && !(layout.markAssumed() && hasPointBeforeGroup(text, offset, length));
    double plain = isPlain ? CsvRowParser.parseDecimal(text, offset, length) : Double.NaN;
    if (!Double.isNaN(plain)) {
      return plain;
    }
    String field = new String(text, offset, length).strip();
    return parse(field, markFor(field, layout));
  }

  /// Whether a point is followed by exactly three characters, other than blanks at the end.
  static boolean hasPointBeforeGroup(char[] text, int offset, int length) {
    int end = offset + length;
    while (end > offset && text[end - 1] <= ' ') {
      end--;
    }
    return end - offset > 4 && text[end - 4] == '.';
  }

  /// Whether it is a number whose point can only be a decimal one.
  static boolean showsPoint(String field) {
    return WITH_POINT.matcher(field.strip()).matches()
        && !AMBIGUOUS.matcher(field.strip()).matches();
  }

  /// Whether it is like `12.000` or `12,000`, in a file that does not show its decimal mark.
  static boolean isAmbiguous(String field, CsvLayout layout) {
    return AMBIGUOUS.matcher(field.strip()).matches()
        && markFor(field.strip(), layout) == CsvLayout.UNKNOWN_MARK;
  }

  static boolean mayGroupThousands(String field) {
    return AMBIGUOUS.matcher(field.strip()).matches();
  }

  private static double parse(String field, char mark) {
    if (CsvGeometryColumns.isNull(field)) {
      return ColumnHeader.NO_WEIGHT;
    }
    boolean ambiguous = AMBIGUOUS.matcher(field).matches();
    if (ambiguous && mark == CsvLayout.UNKNOWN_MARK) {
      return Double.NaN;
    }
    Matcher grouped = GROUPED.matcher(field);
    String number = field;
    if (!(ambiguous && field.indexOf(mark) >= 0) && grouped.matches()) {
      number = grouped.group(1).replace(grouped.group(2), "") + field.substring(grouped.end(1));
    }
    if (mark != CsvLayout.UNKNOWN_MARK && number.indexOf(mark == '.' ? ',' : '.') >= 0) {
      return Double.NaN;
    }
    return CsvRowParser.parseDecimal(number.replace(',', '.').toCharArray(), 0, number.length());
  }

  /// Semicolons are the sign of decimal commas, so coordinates with points may have been pasted in
  /// as text, and then say nothing of the other numbers.
  private static char decimalMark(CsvLayout layout) {
    return layout.decimalMark() == '.' && layout.separator() == ';'
        ? CsvLayout.UNKNOWN_MARK
        : layout.decimalMark();
  }

  /// Commas between the fields prove nothing: some spreadsheets write them in any locale.
  private static char markFor(String field, CsvLayout layout) {
    return layout.markAssumed() && AMBIGUOUS.matcher(field).matches()
        ? CsvLayout.UNKNOWN_MARK
        : decimalMark(layout);
  }

  static String error(String text) {
    return "weight %s is not %s".formatted(quote(text), Weights.RULE);
  }

  /// Why a field of a file is no weight.
  static String error(String text, CsvLayout layout) {
    String field = text.strip();
    char mark = markFor(field, layout);
    if (isAmbiguous(field, layout)) {
      return "weight %s may have three decimals or a thousands separator, and the file does not show which; write it without the separator, or with a fourth decimal of 0"
          .formatted(quote(text));
    }
    return Double.isNaN(parse(field, mark)) && !Double.isNaN(parse(field, CsvLayout.UNKNOWN_MARK))
        ? "weight %s has another decimal mark than the file's '%s'".formatted(quote(text), mark)
        : error(text);
  }
}
