package depot.files;

import static depot.formats.BadInputException.quote;

import depot.formats.BadInputException;
import java.util.List;

/// How the numbers of one column of a table are written, which decides what `1,250` means there.
final class NumberColumn {
  private static final char NO_MARK = 0;

  private final String name;
  private char mark = NO_MARK;
  private char separator;
  private boolean hasWholeNumbers;
  private boolean markIsDecimal;
  private String firstWithMark = "";
  private long firstLineWithMark;

  NumberColumn(String name) {
    this.name = name;
  }

  /// Returns false if an earlier number has the other mark.
  boolean add(String number, char fieldSeparator, long line) {
    int at = Math.max(number.indexOf(','), number.indexOf('.'));
    if (at < 0) {
      hasWholeNumbers = true;
      return true;
    } else if (mark == NO_MARK) {
      mark = number.charAt(at);
      separator = fieldSeparator;
      firstWithMark = number;
      firstLineWithMark = line;
    }
    markIsDecimal |= at == 0 || at > 3 || number.charAt(0) == '0' || number.length() != at + 4;
    return number.charAt(at) == mark;
  }

  /// Refuses a mark that may group thousands in every number that has it. Between commas it is a
  /// decimal point. Elsewhere the coordinates' mark decides, unless other numbers have none, as
  /// those under a thousand would not.
  void requireUnambiguous(String source, List<NumberColumn> coordinates) {
    boolean asInCoordinates =
        !hasWholeNumbers
            && !(mark == '.' && separator == ';')
            && coordinates.stream().anyMatch(column -> column.mark == mark);
    if (mark != NO_MARK && !markIsDecimal && separator != ',' && !asInCoordinates) {
      throw new BadInputException(
          source,
          firstLineWithMark,
          "%s %s may have three decimals or a thousands separator, and the file does not show which; write it without the separator, or with a fourth decimal of 0"
              .formatted(name, quote(firstWithMark)),
          BadInputException.Fault.OTHER);
    }
  }
}
