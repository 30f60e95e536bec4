package depot.index;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/// Reads the dates of segments. One without dates counts as having only the month [Days#NONE].
public final class DatedSegments {
  private DatedSegments() {}

  /// Segments without dates that together have the drops of some days. A whole month costs nothing,
  /// and one that is wanted in part is copied to the segment's [Scratch].
  ///
  /// @param daysOfMonth gives a bit for each wanted day of a month, from the lowest
  public static List<Segment> onDays(Segment segment, IntUnaryOperator daysOfMonth) {
    if (segment.months().stream()
        .allMatch(month -> (month.dayMask & ~daysOfMonth.applyAsInt(month.number)) == 0)) {
      return List.of(segment.undated());
    }
    var parts = new ArrayList<Segment>();
    for (SegmentMonth month : segment.months()) {
      int days = month.dayMask & daysOfMonth.applyAsInt(month.number);
      if (days == month.dayMask) {
        parts.add(segment.viewOf(month.tree, List.of()));
      } else if (days != 0) {
        Segment selected =
            month.selection(
                days,
                segment.scratch,
                sink -> select(segment.viewOf(month.tree, List.of(month)), days, sink));
        parts.add(segment.viewOf(selected.bytes(), List.of()));
      }
    }
    return parts;
  }

  private static void select(Segment month, int days, Segment.Sink sink) {
    var writer = new SegmentWriter(month.space(), month.hasWeights(), sink);
    int firstDay = Days.firstOf(month.month());
    var merged =
        new DayMerge(month.space(), List.of(month.unclipped()), List.of(), Optional.empty());
    while (merged.next()) {
      long count = 0;
      long weight = 0;
      for (int day = merged.totals.first(); day >= 0; day = merged.totals.after(day)) {
        if ((days >>> (day - firstDay) & 1) == 1) {
          count += merged.totals.count(day);
          weight += merged.totals.weight(day);
        }
      }
      if (count > 0) {
        writer.add(merged.place, 0, count, weight);
      }
    }
    writer.finish();
  }

  /// Views that together have the drops from a month on, and the undated ones.
  public static List<Segment> withoutMonthsBefore(Segment segment, int first) {
    IntPredicate kept = month -> month == Days.NONE || month >= first;
    return segment.months().stream().allMatch(month -> kept.test(month.number))
        ? List.of(segment)
        : monthsOf(List.of(segment)).stream().filter(part -> kept.test(part.month())).toList();
  }

  /// Views that together have the dated drops before a month.
  public static List<Segment> monthsBefore(List<Segment> segments, int first) {
    return monthsOf(segments).stream()
        .filter(part -> part.month() != Days.NONE && part.month() < first)
        .toList();
  }

  /// How many drops each month has, if it has any.
  public static SortedMap<Integer, Long> dropsByMonth(List<Segment> segments) {
    var drops = new TreeMap<Integer, Long>();
    monthsOf(segments).forEach(part -> drops.merge(part.month(), part.drops(), Long::sum));
    return drops;
  }

  /// A view of each month of each segment, unless it has no drops.
  static List<Segment> monthsOf(List<Segment> segments) {
    return segments.stream()
        .flatMap(
            whole -> whole.months().stream().map(month -> whole.viewOf(month.tree, List.of(month))))
        .filter(part -> part.drops() > 0)
        .toList();
  }

  /// A row for each place and day, in Z-order and then by day. It ends with the place that brings
  /// it to `maxRows`.
  static Drops rows(Space space, List<Segment> parts, Optional<double[]> after, int maxRows) {
    var rows = new Drops.Builder(space, 16);
    var merged = new DayMerge(space, monthsOf(parts), List.of(), after);
    while (rows.size() < maxRows && merged.next()) {
      for (int day = merged.totals.first(); day >= 0; day = merged.totals.after(day)) {
        rows.add(merged.place, 0, merged.totals.count(day), merged.totals.weight(day), day);
      }
    }
    return rows.build();
  }

  /// Fills in how many drops a segment has at the place of each row on its day, and their weight.
  public static void lookUp(Segment segment, Drops rows, long[] counts, long[] weights) {
    Points places = rows.places();
    for (Segment part : monthsOf(List.of(segment.unclipped()))) {
      int month = part.month();
      var at = new RankCursor(part.reader());
      var days = new DayColumn.Reader(part.onlyMonth(), part.hasWeights());
      var totals = new DayTotals(month, month);
      for (int row = 0; row < rows.size(); row++) {
        if (Days.monthOf(rows.day(row)) == month) {
          if (at.find(places.coordinates(), places.offset(row))) {
            days.addTo(totals, at.dropsBefore, at.count, at.weight, 1);
          }
          counts[row] = totals.count(rows.day(row));
          weights[row] = totals.weight(rows.day(row));
          totals.clear();
        }
      }
    }
  }

  /// Reads every month's tree and days against their checksums.
  static void check(Segment segment) {
    for (Segment month : monthsOf(List.of(segment))) {
      long drops = 0;
      var merged = new DayMerge(segment.space(), List.of(month), List.of(), Optional.empty());
      while (merged.next()) {
        for (int day = merged.totals.first(); day >= 0; day = merged.totals.after(day)) {
          drops += merged.totals.count(day);
        }
      }
      if (drops != month.drops()) {
        throw new DamagedSegmentException(
            "%s drops in a month of %s".formatted(drops, month.drops()));
      }
    }
  }
}
