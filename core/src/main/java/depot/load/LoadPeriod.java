package depot.load;

import depot.geometry.Days;
import depot.plan.DateWindow;

/// The [days][Days] that a load covers, both included.
public record LoadPeriod(int first, int last) {
  public LoadPeriod {
    if (!Days.isDay(first) || !Days.isDay(last) || first > last) {
      throw new IllegalArgumentException(
          "a period cannot be from %s to %s".formatted(Days.text(first), Days.text(last)));
    }
  }

  /// Reads one such as `2026-12-01..2026-12-31`.
  public static LoadPeriod parse(String text) {
    String[] ends = text.split("\\.\\.", -1);
    if (ends.length != 2) {
      throw new IllegalArgumentException("a period is two days, as in 2026-12-01..2026-12-31");
    }
    return new LoadPeriod(
        Days.of(DateWindow.parseDay("a period's start", ends[0])),
        Days.of(DateWindow.parseDay("a period's end", ends[1])));
  }

  /// A drop without a date is not known to be outside it.
  public boolean allows(int day) {
    return day == Days.NONE || (first <= day && day <= last);
  }

  boolean overlaps(LoadPeriod other) {
    return first <= other.last && other.first <= last;
  }

  @Override
  public String toString() {
    return Days.text(first) + ".." + Days.text(last);
  }
}
