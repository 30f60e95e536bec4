package depot.geometry;

import java.time.InstantSource;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Arrays;

/// The dates of drops, as numbers of days since 1970-01-01, and their months, as numbers of months
/// since then. A day is one of the sender's calendar, so there are no time zones.
public final class Days {
  /// The day of a drop that has no date, and also its month.
  public static final int NONE = 0;

  /// What a date must be, for messages. Databases write 1900, 1970 or 9999 for one that is unknown.
  public static final String RULE = "a date from 1971 to 2099";

  /// The earliest day of a drop.
  public static final int FIRST = (int) LocalDate.of(1971, 1, 1).toEpochDay();

  /// The latest day of a drop.
  public static final int LAST = (int) LocalDate.of(2099, 12, 31).toEpochDay();

  private static final int MAX_DAYS_AHEAD = 366;
  private static final YearMonth EPOCH = YearMonth.of(1970, 1);
  private static final short[] MONTH_BY_DAY = new short[LAST + 1];

  static {
    for (short month = 0; firstOf(month) <= LAST; month++) {
      Arrays.fill(MONTH_BY_DAY, firstOf(month), firstOf(month + 1), month);
    }
  }

  private Days() {}

  /// Whether a drop may be dated so many days after 1970-01-01.
  public static boolean isDay(long day) {
    return day >= FIRST && day <= LAST;
  }

  /// The latest day of a new drop. A later one is taken for a mistyped year: it would be in every
  /// window that has no end, and would never expire.
  public static int lastPlausible(InstantSource clock) {
    return (int) LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC).toEpochDay() + MAX_DAYS_AHEAD;
  }

  /// Why a day after [#lastPlausible] is refused.
  public static String tooFarAhead(int day) {
    return "the date %s is over a year from today".formatted(text(day));
  }

  /// The number of a date.
  ///
  /// @throws IllegalArgumentException unless it is [#RULE]
  public static int of(LocalDate date) {
    if (!isDay(date.toEpochDay())) {
      throw new IllegalArgumentException("%s is not %s".formatted(date, RULE));
    }
    return (int) date.toEpochDay();
  }

  /// A day such as `2026-12-31`, or nothing for [#NONE].
  public static String text(int day) {
    return day == NONE ? "" : LocalDate.ofEpochDay(day).toString();
  }

  /// The month of a day, or [#NONE] for none.
  public static int monthOf(int day) {
    return MONTH_BY_DAY[day];
  }

  /// The number of a month.
  ///
  /// @throws IllegalArgumentException unless its days are [#RULE]
  public static int monthOf(YearMonth month) {
    return monthOf(of(month.atDay(1)));
  }

  /// Reads a month such as `2026-01`.
  ///
  /// @throws IllegalArgumentException unless its days are [#RULE]
  public static YearMonth parseMonth(String text) {
    try {
      return yearMonth(monthOf(YearMonth.parse(text)));
    } catch (DateTimeParseException | IllegalArgumentException bad) {
      throw new IllegalArgumentException(
          "a month is written like 2026-01, and is from 1971 to 2099, not '%.40s'".formatted(text),
          bad);
    }
  }

  /// The month with a number.
  public static YearMonth yearMonth(int month) {
    return EPOCH.plusMonths(month);
  }

  /// The first day of a month, or [#NONE] for none.
  public static int firstOf(int month) {
    return (int) yearMonth(month).atDay(1).toEpochDay();
  }
}
