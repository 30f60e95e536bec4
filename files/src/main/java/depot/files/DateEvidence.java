package depot.files;

import depot.formats.DateFormat;
import depot.geometry.Days;
import java.time.LocalDate;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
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
  private static final Pattern NO_VALUE = Pattern.compile("[^1-9]*");
  private static final List<String> NUMERIC_FORMATS =
      List.of("excel", "epoch-days", "epoch-seconds", "epoch-millis");

  /// Of a name in snake case. `order_placed` may be a date, so some words count only at the end.
  private static final Pattern NAME_OF_OTHER_NUMBERS =
      Pattern.compile(
          "(.*_)?(id|no|nr|num|numero|número|ref|reference|sku|zip|postal|plz|cp|cap|cep|pin|npa|kod|tel|mobile)(_.*)?"
              + "|.*(number|nummer|code|codigo|código|codice|postleitzahl|phone|telefon|amount|price).*"
              + "|.*((order|invoice|customer|parcel|shipment|tracking|account|post)(id|no|nr|num|ref)?"
              + "|auftrag|bestellung|commande|pedido|ordine|total|billed|cost|revenue|weight|distance)");

  boolean showsDates(String name, List<String> values) {
    if (NAME_OF_OTHER_NUMBERS.matcher(inSnakeCase(name)).matches()) {
      return false;
    }
    List<String> given = values.stream().filter(NO_VALUE.asMatchPredicate().negate()).toList();
    return !given.isEmpty()
        && Stream.concat(
                Stream.of(DateFormat.USUAL),
                Stream.concat(NUMERIC_FORMATS.stream(), DatePatterns.fitting(given).stream())
                    .map(DateFormat::of))
            .anyMatch(format ->
                given.stream().filter(value -> !isNear(value, format)).count()
                    <= given.size() / VALUES_PER_STRAY);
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
