package depot.query;

import depot.geometry.Days;
import depot.geometry.Space;
import depot.index.DatedSegments;
import depot.plan.DateWindow;
import java.nio.ByteBuffer;
import java.time.LocalDate;

/// Passes the drops of some days. The query inside it sees no dates.
///
/// ```
/// filter = first:4 last:4 months:4 undated:1
/// ```
///
/// @param first and `last` are [days][Days], and both pass
/// @param monthsOfYear a bit for each that passes, from January at the lowest
/// @param undated whether the drops without a date pass
public record DayFilter(Space space, int first, int last, int monthsOfYear, boolean undated)
    implements DropFilter {
  private static final int MONTHS_IN_YEAR = 12;

  /// @param window one that has been [asked][DateWindow#askedOn]
  public static DayFilter of(Space space, DateWindow window) {
    if (window.last() != null) {
      throw new IllegalStateException("a window has no first day yet: " + window);
    }
    LocalDate since = window.since();
    LocalDate until = window.until();
    return new DayFilter(
        space,
        since == null ? Days.FIRST : (int) since.toEpochDay(),
        until == null ? Days.LAST : (int) until.toEpochDay(),
        window.months().isEmpty()
            ? (1 << MONTHS_IN_YEAR) - 1
            : window.months().stream().mapToInt(month -> 1 << (month - 1)).sum(),
        window.undated() == DateWindow.Undated.INCLUDE);
  }

  public static DayFilter onlyUndated(Space space) {
    return new DayFilter(space, Days.FIRST, Days.LAST, 0, true);
  }

  @Override
  public PartitionSnapshot view(PartitionSnapshot all) {
    return all.splitSegments(segment -> DatedSegments.onDays(segment, this::daysOf));
  }

  public boolean passes(int day) {
    int month = Days.monthOf(day);
    return (daysOf(month) >>> (day - Days.firstOf(month)) & 1) == 1;
  }

  /// A bit for each day of a month that passes.
  private int daysOf(int month) {
    if (month == Days.NONE) {
      return undated ? 1 : 0;
    }
    long start = Days.firstOf(month);
    return (monthsOfYear >>> (month % MONTHS_IN_YEAR) & 1) == 0
        ? 0
        : lowBits(last - start + 1) & ~lowBits(first - start);
  }

  private static int lowBits(long count) {
    return (int) ((1L << Math.clamp(count, 0, Integer.SIZE)) - 1);
  }

  @Override
  public QueryType type() {
    return QueryType.DAYS;
  }

  @Override
  public int encodedBytes() {
    return 3 * Integer.BYTES + 1;
  }

  @Override
  public void encode(ByteBuffer bytes) {
    bytes.putInt(first).putInt(last).putInt(monthsOfYear).put((byte) (undated ? 1 : 0));
  }

  static FilteredQuery<?> decode(ByteBuffer bytes, Space space) {
    var filter =
        new DayFilter(space, bytes.getInt(), bytes.getInt(), bytes.getInt(), bytes.get() == 1);
    return FilteredQuery.decode(filter, bytes);
  }
}
