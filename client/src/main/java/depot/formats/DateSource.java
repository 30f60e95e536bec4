package depot.formats;

import depot.geometry.Days;
import depot.load.LoadPeriod;
import depot.plan.DateWindow;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.Optional;
import java.util.stream.Stream;

/// Where the rows of a file or a batch get their dates.
///
/// @param column the one that has each row's date
/// @param dayOfAll if there is no column: the [day][Days] of every row, or [Days#NONE]
/// @param period a row outside it is a bad row
public record DateSource(
    Optional<String> column, DateFormat format, int dayOfAll, Optional<LoadPeriod> period) {
  public static final DateSource NONE =
      new DateSource(Optional.empty(), DateFormat.USUAL, Days.NONE, Optional.empty());

  /// How a refusal of instants ends.
  public static final String NEEDS_ZONE =
      "whose days depend on the zone. Give the deliveries' with --time-zone (over HTTP, timeZone), such as America/Chicago or UTC";

  /// For dates that need no zone.
  public static DateSource of(
      Optional<String> column, Optional<String> format, Optional<String> day) {
    return of(column, format, day, Optional.empty());
  }

  /// From what a user gave. A zone matters only to a column.
  ///
  /// @throws IllegalArgumentException if they do not go together, or one cannot be read
  public static DateSource of(
      Optional<String> column,
      Optional<String> format,
      Optional<String> day,
      Optional<String> zone) {
    if (column.isPresent() && day.isPresent()) {
      throw new IllegalArgumentException(
          "give either --date-column or --date (over HTTP, dateColumn or date)");
    } else if (format.isPresent() && column.isEmpty()) {
      throw new IllegalArgumentException(
          "--date-format needs --date-column (over HTTP, dateFormat needs dateColumn)");
    }
    DateFormat written = format.map(DateFormat::of).orElse(DateFormat.USUAL);
    DateFormat zoned =
        zone.map(DateSource::parseZone)
            .filter(_ -> column.isPresent())
            .map(written::inZone)
            .orElse(written);
    if (zoned.lacksZone()) {
      throw new IllegalArgumentException("%s are instants, %s".formatted(zoned, NEEDS_ZONE));
    }
    return new DateSource(
        column,
        zoned,
        day.map(text -> Days.of(DateWindow.parseDay("date", text))).orElse(Days.NONE),
        Optional.empty());
  }

  /// @throws IllegalArgumentException unless it is a region or an offset
  public static ZoneId parseZone(String name) {
    try {
      return ZoneId.of(name);
    } catch (DateTimeException cause) {
      throw new IllegalArgumentException(
          "a time zone is a name such as America/Chicago or UTC, or an offset such as -05:00; not "
              + BadInputException.quote(name),
          cause);
    }
  }

  public DateSource within(Optional<LoadPeriod> days) {
    return new DateSource(column, format, dayOfAll, days);
  }

  /// See [DateFormat#seeing].
  DateSource seeing(Stream<String> dates) {
    return new DateSource(column, format.seeing(dates), dayOfAll, period);
  }

  /// The same as the release with these rules read it.
  public DateSource under(RowRules rules) {
    return rules.current()
        ? this
        : new DateSource(column, format.asInRelease02(), dayOfAll, period);
  }
}
