package depot.formats;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/// A count with thousands separators, such as `82,872`, `82.872`, `82 872` or `82'872`.
final class GroupedCount {
  /// India groups by twos before the last three digits.
  private static final Pattern GROUPED =
      Pattern.compile(
          "([1-9]\\d{0,2}([,.'’ \u00a0\u2009\u202f])(?:\\d{2,3}\\2){0,3}\\d{3})(?:([,.])0+)?");

  private static final Pattern WHOLE_WITH_COMMA = Pattern.compile("(\\d+),00?");

  private GroupedCount() {}

  /// NaN unless it is one. A comma or a point groups only where the file's decimal mark is the
  /// other. Between semicolons a comma never does, as they are the sign of decimal commas.
  static double parse(String field, CsvLayout layout) {
    Matcher whole = WHOLE_WITH_COMMA.matcher(field.strip());
    if (whole.matches() && layout.decimalMark() == ',') {
      return Double.parseDouble(whole.group(1));
    }
    Matcher number = GROUPED.matcher(field.strip());
    if (!number.matches() || number.group(2).equals(number.group(3))) {
      return Double.NaN;
    }
    boolean groups =
        switch (number.group(2)) {
          case "," ->
              layout.decimalMark() == '.'
                  && layout.separator() != ';'
                  && !(layout.markAssumed() && field.strip().matches("\\d+,\\d+"));
          case "." -> layout.decimalMark() == ',';
          default -> true;
        };
    return groups ? Double.parseDouble(number.group(1).replace(number.group(2), "")) : Double.NaN;
  }
}
