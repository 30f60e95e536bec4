package depot.formats;

import static depot.formats.BadInputException.quote;

import depot.geometry.Days;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.Month;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// How the dates of drops are written. By default it reads those of warehouses and spreadsheets,
/// such as `2026-03-04`, `20260304`, `4.3.2026`, `04-MAR-26` or `March 4, 2026`. A time of day and
/// a zone may follow. The day is the one that was written, unless [another zone][#inZone] is given.
public final class DateFormat {
  public static final DateFormat USUAL = new DateFormat("", null, Order.UNKNOWN, true, null);

  /// In place of a day: the text is no date.
  public static final int BAD = -1;

  /// In place of a day: it can be read in two ways, and so can others like it.
  public static final int AMBIGUOUS = -2;

  private static final String TIME =
      "(?:(?:[T:_]|,? +(?:at )?)\\d{1,2}(?:[:.]?\\d\\d){0,2}(?:[.,]\\d+)?(?:\\h*[-+/\\[\\]():\\w]+){0,3}+)?";
  private static final Pattern ONLY_TIME = Pattern.compile(TIME);
  private static final Pattern YEAR_FIRST = withTime("(\\d{4})([-/.])(\\d\\d?)\\2(\\d\\d?)Z?");
  private static final Pattern COMPACT = withTime("(\\d{4})(\\d\\d)(\\d\\d)(?:\\d{6}|\\.0)?");
  private static final Pattern YEAR_LAST = withTime("(\\d\\d?)([-/.]) ?(\\d\\d?)\\2 ?(\\d{4})");
  private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? )?";
  private static final Pattern DAY_AND_NAME =
      withTime(WEEKDAY + "(\\d\\d?)[- /]?([a-z]{3,9})[- /]?(\\d{4}|(?<! )\\d\\d|\\d\\d(?!:))");
  private static final Pattern NAME_AND_DAY =
      withTime(WEEKDAY + "([a-z]{3,9})\\.? +(\\d\\d?),? (\\d{4})");

  /// A year of two digits, or a number of days or seconds since some day.
  private static final Pattern UNDECIDABLE =
      withTime("(?:\\d\\d?([-/.])\\d\\d?\\1\\d\\d|(?:\\d{5}|\\d{9,10}|\\d{12,13})(?:[.,]\\d+)?)");

  private static final int ISO_CHARS = "2026-03-04".length();
  private static final int MAX_DATES_SHOWN_BY_ONE = 20;
  private static final int MAX_CHARS = 80;
  private static final double SECONDS_PER_DAY = 86_400;

  /// Far beyond the last day of a drop, and within the range of an [Instant].
  private static final double MAX_EPOCH_SECONDS = 1e12;

  private static final int EXCEL_DAY_OF_1970 = 25_569;

  /// A year of two digits is in the 1900s from this one on.
  private static final int PIVOT_YEAR = 70;

  /// The formats that are numbers, each with its units in a day.
  private static final Map<String, Double> UNITS_PER_DAY =
      Map.of("excel", 1.0, "epoch-days", 1.0, "epoch-seconds", 86_400.0, "epoch-millis", 86_400e3);

  private static final Map<String, String> STRFTIME =
      Stream.of(
              "Y yyyy",
              "y yy",
              "m MM",
              "d dd",
              "e d",
              "b MMM",
              "h MMM",
              "B MMMM",
              "a EEE",
              "A EEEE",
              "H HH",
              "I hh",
              "M mm",
              "S ss",
              "f SSSSSS",
              "p a",
              "z XX",
              "Z z",
              "F yyyy-MM-dd",
              "D MM/dd/yy",
              "T HH:mm:ss",
              "R HH:mm")
          .collect(Collectors.toMap(code -> code.substring(0, 1), code -> code.substring(2)));

  /// The only zone that releases before 0.5.0 found outside a pattern's fields.
  private static final Pattern QUOTED_UTC = Pattern.compile(".*(\\dZ| ?UTC| ?GMT)");

  private static final Pattern DOTTED_HALF_DAY =
      Pattern.compile("(?i)(?<=[\\d\\h])([ap])\\.\\h?m\\.");

  /// Of the first two numbers in a date such as `03/04/2026`.
  private enum Order {
    UNKNOWN,
    DAY_FIRST,
    MONTH_FIRST
  }

  private final String name;
  private final @Nullable DateTimeFormatter formatter;
  private final PatternZone written;
  private final Order order;

  /// See [RowRules#current].
  private final boolean current;

  private final @Nullable ZoneId zone;

  private DateFormat(
      String name,
      @Nullable DateTimeFormatter formatter,
      Order order,
      boolean current,
      @Nullable ZoneId zone) {
    this.zone = zone;
    this.current = current;
    this.name = name;
    this.formatter = formatter;
    this.written = PatternZone.of(formatter == null ? "" : inJavaLetters(name));
    this.order = order;
  }

  private static Pattern withTime(String date) {
    return Pattern.compile(date + "(?<time>" + TIME + ")", Pattern.CASE_INSENSITIVE);
  }

  /// @param pattern such as `dd/MM/yyyy`, `MM/DD/YY` or `%d.%m.%Y`; or `excel`, `epoch-days`,
  ///   `epoch-seconds` or `epoch-millis`
  public static DateFormat of(String pattern) {
    if (UNITS_PER_DAY.containsKey(pattern)) {
      return new DateFormat(pattern, null, Order.UNKNOWN, true, null);
    }
    var refusal =
        new IllegalArgumentException(
            "a date format has a day, a month and a year, as dd/MM/yyyy has, or is excel, epoch-days, epoch-seconds or epoch-millis; not "
                + quote(pattern));
    if (pattern.length() > MAX_CHARS) {
      throw refusal;
    }
    try {
      DateTimeFormatter formatter =
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .parseLenient()
              .appendPattern(inJavaLetters(pattern))
              .toFormatter(Locale.ENGLISH)
              .withResolverStyle(ResolverStyle.STRICT);
      var sample = ZonedDateTime.of(2026, 11, 23, 14, 35, 46, 0, ZoneOffset.UTC);
      if (LocalDate.parse(formatter.format(sample), formatter).equals(sample.toLocalDate())) {
        return new DateFormat(pattern, formatter, Order.UNKNOWN, true, null);
      }
    } catch (IllegalArgumentException | DateTimeException cause) {
      refusal.addSuppressed(cause);
    }
    throw refusal;
  }

  /// The same, but an instant, or a time with an offset, gets the day that it has in this zone.
  public DateFormat inZone(ZoneId wanted) {
    return new DateFormat(name, formatter, order, current, wanted);
  }

  public Optional<ZoneId> zone() {
    return Optional.ofNullable(zone);
  }

  /// Whether it has instants, and no zone in which to take their days.
  boolean lacksZone() {
    return zone == null && UNITS_PER_DAY.getOrDefault(name, 1.0) > 1;
  }

  /// SQL and spreadsheets write `DD/MM/YYYY` or `dd/mm/yyyy`, which mean other things to Java. In
  /// either case, `mm` is the minutes after an hour, and otherwise the month.
  private static String inJavaLetters(String pattern) {
    // Among strftime's codes every other letter stands for itself, as a `T` does in any pattern.
    String converted =
        Pattern.compile("%-?(.)|'[^']*'|(" + (pattern.contains("%") ? "[a-zA-Z]+" : "T") + ")")
            .matcher(pattern)
            .replaceAll(part ->
                part.group(1) != null
                    ? STRFTIME.getOrDefault(part.group(1), "#")
                    : part.group(2) != null ? "'$0'" : "$0");
    char[] letters = converted.toCharArray();
    boolean quoted = false;
    char previous = ' ';
    for (int at = 0; at < letters.length; at++) {
      quoted ^= letters[at] == '\'';
      if (!quoted && Character.isLetter(letters[at])) {
        boolean minutes = previous == 'H' || previous == 'h' || (at > 0 && letters[at - 1] == 'm');
        letters[at] =
            switch (letters[at]) {
              case 'Y', 'y' -> 'u';
              case 'D' -> 'd';
              case 'h' -> converted.replaceAll("'[^']*'", "").contains("a") ? 'h' : 'H';
              case 'M', 'm' -> minutes ? 'm' : 'M';
              default -> letters[at];
            };
        previous = letters[at];
      }
    }
    return new String(letters);
  }

  /// The same for a file that has these dates, of which one such as `13/04/2026` may show that the
  /// day comes first in all. A single one among many is taken for a stray.
  DateFormat seeing(Stream<String> dates) {
    List<Order> orders =
        dates
            .map(text -> YEAR_LAST.matcher(text.strip()))
            .filter(date -> date.matches() && !isDotted(date))
            .map(DateFormat::orderOf)
            .toList();
    List<Order> shown = orders.stream().filter(it -> it != Order.UNKNOWN).toList();
    int needed = current && orders.size() > MAX_DATES_SHOWN_BY_ONE ? 2 : 1;
    return new DateFormat(
        name, formatter, shown.size() < needed ? Order.UNKNOWN : shown.getFirst(), current, zone);
  }

  DateFormat asInRelease02() {
    return new DateFormat(name, formatter, order, false, zone);
  }

  private static boolean isDotted(Matcher yearLast) {
    return yearLast.group(2).equals(".");
  }

  private static Order orderOf(Matcher yearLast) {
    int year = number(yearLast, 4);
    boolean dayFirst = dayOf(year, number(yearLast, 3), number(yearLast, 1)) != BAD;
    boolean monthFirst = dayOf(year, number(yearLast, 1), number(yearLast, 3)) != BAD;
    return dayFirst == monthFirst ? Order.UNKNOWN : dayFirst ? Order.DAY_FIRST : Order.MONTH_FIRST;
  }

  /// The same as [#parse(String)], and with no garbage for the usual `2026-03-04`.
  int parse(char[] text, int offset, int length) {
    if (name.isEmpty()
        && length >= ISO_CHARS
        && text[offset + 4] == '-'
        && text[offset + 7] == '-'
        && (length == ISO_CHARS
            || (zone == null
                && length >= "2026-03-04T05:06".length()
                && (text[offset + 10] == 'T' || text[offset + 10] == ' ')
                && text[offset + 13] == ':'))) {
      int day =
          dayOf(digits(text, offset, 4), digits(text, offset + 5, 2), digits(text, offset + 8, 2));
      if (day != BAD) {
        return day;
      }
    }
    return parse(new String(text, offset, length));
  }

  /// 0 unless they are all digits.
  private static int digits(char[] text, int offset, int count) {
    int value = 0;
    for (int at = offset; at < offset + count; at++) {
      if (text[at] < '0' || text[at] > '9') {
        return 0;
      }
      value = 10 * value + text[at] - '0';
    }
    return value;
  }

  /// A [day][Days], which is [Days#NONE] for a blank or a null; or [#BAD] or [#AMBIGUOUS].
  public int parse(String written) {
    String text = written.strip();
    if (CsvGeometryColumns.isNull(text) || text.equals("NaT")) {
      return Days.NONE;
    } else if (text.length() > MAX_CHARS) {
      return BAD;
    }
    text = current ? DOTTED_HALF_DAY.matcher(text).replaceFirst("$1m") : text;
    if (formatter != null) {
      return byPattern(text, formatter);
    }
    Double units = UNITS_PER_DAY.get(name);
    if (units == null) {
      return byShape(text);
    }
    double number =
        CsvRowParser.parseDecimal(text.replace(',', '.').toCharArray(), 0, text.length());
    if (zone != null && units > 1) {
      double seconds = Math.floor(number / (units / SECONDS_PER_DAY));
      return Math.abs(seconds) < MAX_EPOCH_SECONDS
          ? dayIn(zone, Instant.ofEpochSecond((long) seconds))
          : BAD;
    }
    return checked(
        (long) Math.floor(number / units) - (name.equals("excel") ? EXCEL_DAY_OF_1970 : 0));
  }

  private int byPattern(String text, DateTimeFormatter formatter) {
    try {
      var end = new ParsePosition(0);
      TemporalAccessor fields = formatter.parse(text, end);
      LocalDate date = LocalDate.from(fields);
      if (date.getYear() >= 2000 + PIVOT_YEAR && !text.contains(String.valueOf(date.getYear()))) {
        date = date.minusYears(100);
      }
      String rest = text.substring(end.getIndex());
      int day = ONLY_TIME.matcher(rest).matches() ? checked(date.toEpochDay()) : BAD;
      LocalTime clock = fields.query(TemporalQueries.localTime());
      if (zone == null || day == BAD || clock == null) {
        return inZone(day, rest);
      } else if (current) {
        return TimeOfDay.dayIn(zone, day, clock, written.zoneOf(text, fields, rest));
      }
      ZoneId own =
          QUOTED_UTC.matcher(text).matches()
              ? ZoneOffset.UTC
              : fields.query(TemporalQueries.zone());
      return own == null ? day : TimeOfDay.dayIn(zone, day, clock, own);
    } catch (DateTimeException _) {
      return BAD;
    }
  }

  private int byShape(String text) {
    Matcher date = YEAR_FIRST.matcher(text);
    int day = writtenDay(text, date);
    return day < 0 || zone == null ? day : inZone(day, date.group("time"));
  }

  private int inZone(int day, String time) {
    return day < 0 || zone == null ? day : TimeOfDay.dayIn(zone, day, time);
  }

  /// If there is a day, the matcher is left with the shape that had it.
  private int writtenDay(String text, Matcher date) {
    if (date.matches()) {
      return dayOf(number(date, 1), number(date, 3), number(date, 4));
    } else if (date.usePattern(YEAR_LAST).matches()) {
      return byOrder(date);
    } else if (date.usePattern(COMPACT).matches()) {
      return dayOf(number(date, 1), number(date, 2), number(date, 3));
    } else if (date.usePattern(DAY_AND_NAME).matches()) {
      int year = number(date, 3);
      int century = date.group(3).length() > 2 ? 0 : year < PIVOT_YEAR ? 2000 : 1900;
      return dayOf(century + year, monthNamed(date.group(2)), number(date, 1));
    } else if (date.usePattern(NAME_AND_DAY).matches()) {
      return dayOf(number(date, 3), monthNamed(date.group(1)), number(date, 2));
    }
    return UNDECIDABLE.matcher(text).matches() ? AMBIGUOUS : BAD;
  }

  /// No country that writes dots puts the month first.
  private int byOrder(Matcher date) {
    Order own = orderOf(date);
    if (isDotted(date) && order == Order.MONTH_FIRST) {
      return AMBIGUOUS;
    }
    Order expected = isDotted(date) ? Order.DAY_FIRST : order;
    int dayFirst = dayOf(number(date, 4), number(date, 3), number(date, 1));
    int monthFirst = dayOf(number(date, 4), number(date, 1), number(date, 3));
    if (own != Order.UNKNOWN && expected != Order.UNKNOWN && own != expected) {
      return AMBIGUOUS;
    }
    return switch (own == Order.UNKNOWN ? expected : own) {
      case DAY_FIRST -> dayFirst;
      case MONTH_FIRST -> monthFirst;
      case UNKNOWN -> dayFirst == monthFirst ? dayFirst : AMBIGUOUS;
    };
  }

  private static int number(Matcher date, int group) {
    return Integer.parseInt(date.group(group));
  }

  /// 0 unless it begins the English name of one.
  private static int monthNamed(String name) {
    String start = name.toUpperCase(Locale.ROOT);
    return Stream.of(Month.values())
        .filter(month -> month.name().startsWith(start))
        .mapToInt(Month::getValue)
        .sum();
  }

  private static int dayOf(int year, int month, int day) {
    return month >= 1 && month <= 12 && YearMonth.of(year, month).isValidDay(day)
        ? checked(LocalDate.of(year, month, day).toEpochDay())
        : BAD;
  }

  /// The day that is so many after 1970-01-01, or [#BAD] if no drop may have it.
  public static int checked(long day) {
    return Days.isDay(day) ? (int) day : BAD;
  }

  /// The day of an instant in a zone, or [#BAD].
  public static int dayIn(ZoneId zone, Instant time) {
    return Math.abs(time.getEpochSecond()) < MAX_EPOCH_SECONDS
        ? checked(LocalDate.ofInstant(time, zone).toEpochDay())
        : BAD;
  }

  /// Why a text is [#BAD] or [#AMBIGUOUS].
  public String error(String text) {
    if (parse(text) == AMBIGUOUS
        && new DateFormat(name, formatter, order, current, null).parse(text) >= 0) {
      return "the time or the zone of %s is unclear; write an offset such as -05:00, or to take the day as written, give no --time-zone (over HTTP, timeZone)"
          .formatted(quote(text));
    } else if (parse(text) == AMBIGUOUS) {
      return "the date %s is ambiguous, or unlike the others; say how dates are written with --date-format (over HTTP, dateFormat), such as dd/MM/yyyy, MM/dd/yy, excel or epoch-seconds"
          .formatted(quote(text));
    }
    return "%s is not %s, written %s"
        .formatted(
            quote(text),
            Days.RULE,
            name.isEmpty() ? "like 2026-12-31 or as --date-format says" : "as " + quote(name));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof DateFormat that
        && name.equals(that.name)
        && order == that.order
        && Objects.equals(zone, that.zone);
  }

  @Override
  public int hashCode() {
    return name.hashCode();
  }

  @Override
  public String toString() {
    return zone == null ? name : name + " in " + zone;
  }
}
