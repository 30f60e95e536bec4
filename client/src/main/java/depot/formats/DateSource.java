package depot.formats;

import depot.geometry.Days;
import depot.load.LoadPeriod;
import depot.plan.DateWindow;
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

  /// From what a user gave.
  ///
  /// @throws IllegalArgumentException if they do not go together, or one cannot be read
  public static DateSource of(
      Optional<String> column, Optional<String> format, Optional<String> day) {
    if (column.isPresent() && day.isPresent()) {
      throw new IllegalArgumentException(
          "give either --date-column or --date (over HTTP, dateColumn or date)");
    } else if (format.isPresent() && column.isEmpty()) {
      throw new IllegalArgumentException(
          "--date-format needs --date-column (over HTTP, dateFormat needs dateColumn)");
    }
    return new DateSource(
        column,
        format.map(DateFormat::of).orElse(DateFormat.USUAL),
        day.map(text -> Days.of(DateWindow.parseDay("date", text))).orElse(Days.NONE),
        Optional.empty());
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
