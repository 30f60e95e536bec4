package depot.files;

import depot.formats.DateFormat;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/// Infers the patterns of `--date-format` from the values of a column.
final class DatePatterns {
  /// A time of day with its offset, a number, a word, or any other character.
  private static final Pattern TOKEN =
      Pattern.compile("\\d\\d?(:\\d\\d){1,2}(\\.\\d+)?( ?[+-]\\d\\d:?\\d\\d)?|\\d+|[a-zA-Z]+|.");

  private static final Pattern MONTH =
      Pattern.compile("(?i)(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec).*");
  private static final Pattern WEEKDAY = Pattern.compile("(?i)(mon|tue|wed|thu|fri|sat|sun).*");
  private static final List<String> FIELD_ORDERS = List.of("yMd", "dMy", "Mdy", "ydM");
  private static final int MAX_EXAMPLES = 8;
  private static final int MAX_DATE_CHARS = 48;

  private DatePatterns() {}

  /// Those under which most of the values are dates.
  static Set<String> fitting(List<String> values) {
    var patterns = new LinkedHashSet<String>();
    values.stream()
        .filter(value -> value.length() <= MAX_DATE_CHARS)
        .distinct()
        .limit(MAX_EXAMPLES)
        .forEach(value -> FIELD_ORDERS.forEach(order -> patterns.add(patternOf(value, order))));
    patterns.removeIf(pattern -> !readsMost(pattern, values));
    return patterns;
  }

  private static boolean readsMost(String pattern, List<String> values) {
    try {
      DateFormat format = DateFormat.of(pattern);
      return 2 * values.stream().filter(it -> format.parse(it) != DateFormat.BAD).count()
          > values.size();
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /// @param order the fields that the value's numbers stand for
  private static String patternOf(String value, String order) {
    List<String> tokens = TOKEN.matcher(value).results().map(MatchResult::group).toList();
    var fields = new ArrayList<>((order + "Hms").chars().mapToObj(Character::toString).toList());
    if (tokens.stream().anyMatch(MONTH.asMatchPredicate())) {
      fields.remove("M");
    }
    var pattern = new StringBuilder();
    for (String token : tokens) {
      if (token.matches("\\d+")) {
        pattern.append(takeFields(token.length(), fields));
      } else if (token.matches("\\d.*")) {
        pattern.append(timeOfDay(token, tokens.stream().anyMatch(DatePatterns::isHalfOfDay)));
      } else {
        pattern.append(wordOrLiteral(token));
      }
    }
    // Two quotes in a row would stand for one.
    return pattern.toString().replace("''", "");
  }

  /// Up to four digits are one field. More are several, as in 20261205.
  private static String takeFields(int digits, List<String> fields) {
    var pattern = new StringBuilder();
    while (pattern.length() < digits && !fields.isEmpty()) {
      String field = fields.removeFirst();
      pattern.repeat(field, field.equals("y") && digits != 2 && digits != 6 ? 4 : 2);
    }
    return pattern.toString();
  }

  private static String timeOfDay(String token, boolean twelveHours) {
    return token
        .replaceFirst("[+-]\\d\\d:\\d\\d", "XXX")
        .replaceFirst("[+-]\\d{4}", "XX")
        .replaceFirst("\\d+:\\d+", twelveHours ? "hh:mm" : "HH:mm")
        .replaceFirst(":\\d+", ":ss")
        .replaceAll("\\d", "S");
  }

  private static String wordOrLiteral(String token) {
    if (MONTH.matcher(token).matches()) {
      return token.length() > 3 ? "MMMM" : "MMM";
    } else if (WEEKDAY.matcher(token).matches()) {
      return token.length() > 3 ? "EEEE" : "EEE";
    }
    return isHalfOfDay(token) ? "a" : "'" + token + "'";
  }

  private static boolean isHalfOfDay(String token) {
    return token.matches("(?i)[ap]m");
  }
}
