package depot.plan;

import java.time.LocalDate;
import java.time.Period;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/// The days whose drops a question is about. Both ends are included.
///
/// ```java
/// DateWindow.ALL_TIME.withLast(Period.ofMonths(12)).withUndated(DateWindow.Undated.EXCLUDE)
/// ```
///
/// @param since the first day; null for no limit
/// @param until the last day; null for no limit
/// @param last in place of `since`: so many months or days, up to `until` or else to the day on
///   which the question is [asked][#askedOn]. No plan has it
/// @param months of any year, from 1 to 12; empty for all
/// @param undated what becomes of drops that have no date
@SuppressWarnings("exports") // Users need not have the nullness annotations.
public record DateWindow(
    @Nullable LocalDate since,
    @Nullable LocalDate until,
    @Nullable Period last,
    List<Integer> months,
    Undated undated) {
  /// Every drop, dated or not.
  public static final DateWindow ALL_TIME =
      new DateWindow(null, null, null, List.of(), Undated.UNSTATED);

  private static final Pattern LENGTH = Pattern.compile("([1-9]\\d{0,4})(mo|d)");

  /// What a window does with the drops that have no date.
  public enum Undated {
    /// If there are any, a window that limits the days is refused.
    UNSTATED,
    /// They count, whatever the days.
    INCLUDE,
    /// They are left out.
    EXCLUDE;

    /// Reads `include` or `exclude`.
    public static Undated parse(String text) {
      Arguments.require(
          List.of("include", "exclude").contains(text),
          "undated",
          Arguments.shown(text),
          "include or exclude");
      return valueOf(text.toUpperCase(Locale.ROOT));
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /// Sorts the months, and checks that some day can be in the window.
  public DateWindow {
    months = months.stream().distinct().sorted().toList();
    months.forEach(
        month -> Arguments.require(month >= 1 && month <= 12, "months", month, "from 1 to 12"));
    requireDay("since", since);
    requireDay("until", until);
    Arguments.refuse(since != null && last != null, "give either since or last");
    if (last != null) {
      Arguments.require(
          !last.isNegative() && (last.toTotalMonths() == 0) != (last.get(ChronoUnit.DAYS) == 0),
          "last",
          last,
          "some months or some days");
    }
    Arguments.refuse(
        since != null && until != null && since.isAfter(until),
        "since, %s, is after until, %s".formatted(since, until));
  }

  private static void requireDay(String name, @Nullable LocalDate day) {
    if (day != null) {
      Arguments.require(
          day.getYear() >= 1 && day.getYear() <= 9999, name, day, "in the years 1 to 9999");
    }
  }

  /// Reads a day such as `2026-12-31`.
  ///
  /// @param name what to call it in an error
  public static LocalDate parseDay(String name, String text) {
    try {
      return LocalDate.parse(text);
    } catch (DateTimeParseException _) {
      throw new IllegalArgumentException(
          "%s must be a day such as 2026-12-31, not %s".formatted(name, Arguments.shown(text)));
    }
  }

  /// Reads a length such as `12mo` or `90d`.
  public static Period parseLength(String text) {
    Matcher length = LENGTH.matcher(text);
    Arguments.require(
        length.matches(), "last", Arguments.shown(text), "months or days, such as 12mo or 90d");
    int count = Integer.parseInt(length.group(1));
    return length.group(2).equals("d") ? Period.ofDays(count) : Period.ofMonths(count);
  }

  /// A length as [#parseLength] reads it.
  public static String lengthText(Period length) {
    return length.toTotalMonths() > 0
        ? length.toTotalMonths() + "mo"
        : length.get(ChronoUnit.DAYS) + "d";
  }

  /// Sets the first day.
  public DateWindow withSince(LocalDate day) {
    return new DateWindow(day, until, last, months, undated);
  }

  /// Sets the last day.
  public DateWindow withUntil(LocalDate day) {
    return new DateWindow(since, day, last, months, undated);
  }

  /// Sets the length, in months or in days, in place of a first day.
  public DateWindow withLast(Period length) {
    return new DateWindow(since, until, length, months, undated);
  }

  /// Keeps only these months of each year.
  public DateWindow withMonths(Integer... ofYear) {
    return new DateWindow(since, until, last, List.of(ofYear), undated);
  }

  /// Says what becomes of the drops that have no date.
  public DateWindow withUndated(Undated rule) {
    return new DateWindow(since, until, last, months, rule);
  }

  /// The same with a first day in place of any length.
  public DateWindow askedOn(LocalDate today) {
    if (last == null) {
      return this;
    }
    LocalDate end = until == null ? today : until;
    LocalDate first = Collections.max(List.of(end.plusDays(1).minus(last), LocalDate.of(1, 1, 1)));
    return new DateWindow(first, until, null, months, undated);
  }

  /// Whether some days are left out.
  public boolean limitsDays() {
    return since != null || until != null || last != null || !months.isEmpty();
  }

  /// Whether it can leave a drop out.
  public boolean filters() {
    return limitsDays() || undated == Undated.EXCLUDE;
  }

  /// Whether a drop without a date makes the question unanswerable.
  public boolean refusesUndated() {
    return limitsDays() && undated == Undated.UNSTATED;
  }

  /// In words, such as `since 2026-01-01, in the months [11, 12]`.
  @Override
  public String toString() {
    var words = new StringJoiner(", ").setEmptyValue("all time");
    if (last != null) {
      words.add("the last " + lengthText(last));
    }
    if (since != null) {
      words.add("since " + since);
    }
    if (until != null) {
      words.add("until " + until);
    }
    if (!months.isEmpty()) {
      words.add("in the months " + months);
    }
    if (undated != Undated.UNSTATED) {
      words.add(undated == Undated.INCLUDE ? "with undated drops" : "without undated drops");
    }
    return words.toString();
  }
}
