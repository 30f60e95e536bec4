package depot.files;

import depot.formats.DateFormat;
import depot.geometry.Days;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// Judges by its values whether a column holds dates, where its name does not say so. Many a code
/// fits some format, so nearly all must read as days near those that are expected.
///
/// @param expected days about which dates are to be expected
public record DateEvidence(List<LocalDate> expected) {
  private static final int YEARS_AFTER = 2;
  private static final int YEARS_BEFORE = 10;

  /// Each year takes in another 0.7% of the postcodes of five digits, as a count of days.
  private static final int YEARS_BEFORE_OF_SHORT_NUMBERS = 2;

  private static final int VALUES_PER_STRAY = 10;
  private static final Pattern SHORT_NUMBER = Pattern.compile("\\d{1,6}([.,]\\d+)?");

  /// What tables hold for a day that is not known yet.
  private static final Pattern NO_VALUE =
      Pattern.compile("[^1-9]*|(-1|(9999|2999)1231|(0001|1900|1970)0101|18991230)(\\.0+)?");

  /// Microseconds or nanoseconds since 1970, whose group is the milliseconds.
  private static final Pattern FINE_EPOCH = Pattern.compile("^(\\d{13})(\\d{3}|\\d{6})$");

  /// So many numbers that each exceed the last by one count the rows.
  private static final int MIN_RUNNING_NUMBERS = 50;

  private static final Pattern NAME_WITH_A_DAY =
      Pattern.compile("(.*_)?(date|datum|fecha|day|jour|giorno)(_.*)?");
  private static final List<String> NUMERIC_FORMATS =
      List.of("excel", "epoch-days", "epoch-seconds", "epoch-millis");

  /// Of a name in snake case. `order_placed` may be a date, so some words count only at the end.
  private static final Pattern NAME_OF_OTHER_NUMBERS =
      Pattern.compile(
          "(.*_)?(id|no|nr|num|numero|número|ref|reference|sku|zip|postal|plz|cp|cap|cep|pin|npa|kod|tel|mobile)(_.*)?"
              + "|(unnamed|index|row|store|route|(object|geo|[fgou])id|awb|insee|zcta|postcd)?|.*(nr|fips)"
              + "|.*(number|nummer|code|codigo|código|codice|postleitzahl|phone|telefon|amount|price).*"
              + "|.*((order|invoice|customer|parcel|shipment|tracking|account|post)(id|no|nr|num|ref)?"
              + "|auftrag|bestellung|commande|pedido|ordine|total|billed|cost|revenue|weight|distance)");

  boolean showsDates(String name, List<String> values) {
    String words = inSnakeCase(name);
    if (!NAME_WITH_A_DAY.matcher(words).matches()
        && (NAME_OF_OTHER_NUMBERS.matcher(words).matches() || isRunningNumber(values))) {
      return false;
    }
    List<String> given =
        values.stream()
            .filter(NO_VALUE.asMatchPredicate().negate())
            .map(value -> FINE_EPOCH.matcher(value).replaceFirst("$1"))
            .toList();
    return !given.isEmpty()
        && Stream.concat(
                Stream.of(DateFormat.USUAL),
                Stream.concat(NUMERIC_FORMATS.stream(), DatePatterns.fitting(given).stream())
                    .map(DateFormat::of))
            .anyMatch(format ->
                given.stream().filter(value -> !isNear(value, format)).count()
                    <= given.size() / VALUES_PER_STRAY);
  }

  private static boolean isRunningNumber(List<String> values) {
    return values.size() >= MIN_RUNNING_NUMBERS
        && values.stream().allMatch(value -> value.matches("\\d{1,18}"))
        && IntStream.range(1, values.size())
            .allMatch(
                row -> Long.parseLong(values.get(row)) == Long.parseLong(values.get(row - 1)) + 1);
  }

  private boolean isNear(String value, DateFormat format) {
    int day = format.parse(value);
    int yearsBefore =
        SHORT_NUMBER.matcher(value).matches() ? YEARS_BEFORE_OF_SHORT_NUMBERS : YEARS_BEFORE;
    return Days.isDay(day)
        && expected.stream()
            .anyMatch(near ->
                day >= near.minusYears(yearsBefore).toEpochDay()
                    && day <= near.plusYears(YEARS_AFTER).toEpochDay());
  }

  private static String inSnakeCase(String name) {
    return name.replaceAll("(?<=\\p{Ll})(?=\\p{Lu})|\\P{L}+", "_")
        .replaceAll("^_|_$", "")
        .toLowerCase(Locale.ROOT);
  }
}
