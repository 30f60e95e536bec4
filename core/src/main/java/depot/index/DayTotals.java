package depot.index;

import depot.geometry.Days;
import java.util.BitSet;

/// The drops of one place, day by day. One instance is filled again and again.
final class DayTotals {
  private final int firstDay;
  private final long[] counts;
  private final long[] weights;
  private final BitSet touched = new BitSet();

  /// For the days of these months and of all between them.
  DayTotals(int firstMonth, int lastMonth) {
    firstDay = Days.firstOf(firstMonth);
    counts = new long[Days.firstOf(lastMonth + 1) - firstDay];
    weights = new long[counts.length];
  }

  /// @param count negative to take drops away, and likewise their weight
  void add(int day, long count, long weight) {
    counts[day - firstDay] += count;
    weights[day - firstDay] += weight;
    touched.set(day - firstDay);
  }

  /// The first day that was added to, or -1. Its drops may all have been taken away again.
  int first() {
    return after(firstDay - 1);
  }

  int after(int day) {
    int next = touched.nextSetBit(day + 1 - firstDay);
    return next < 0 ? -1 : firstDay + next;
  }

  long count(int day) {
    return counts[day - firstDay];
  }

  long weight(int day) {
    return weights[day - firstDay];
  }

  void clear() {
    for (int at = touched.nextSetBit(0); at >= 0; at = touched.nextSetBit(at + 1)) {
      counts[at] = 0;
      weights[at] = 0;
    }
    touched.clear();
  }
}
