package depot.verify;

import depot.geometry.Days;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.DateWindow;
import depot.plan.Scope;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/// The verifier's own test of which drops of a partition are in a [Scope].
final class ReferenceScope {
  private final ReferencePointInPolygon within;
  private final ReferencePointInPolygon exclude;
  private final Scope scope;
  private final DateWindow window;
  private final long firstDay;
  private final long lastDay;

  /// Whether the window has every date.
  private final boolean isAlways;

  private final LongAdder undecided = new LongAdder();

  ReferenceScope(Scope scope) {
    this.scope = scope;
    within = new ReferencePointInPolygon(scope.within());
    exclude = new ReferencePointInPolygon(scope.exclude());
    window = scope.window();
    LocalDate since = window.since();
    LocalDate until = window.until();
    firstDay = since == null ? Long.MIN_VALUE : since.toEpochDay();
    lastDay = until == null ? Long.MAX_VALUE : until.toEpochDay();
    isAlways = since == null && until == null && window.months().isEmpty();
  }

  /// The rows that are in the scope.
  OrderedDrops select(OrderedDrops rows) {
    boolean everywhere = within.isEmpty() && exclude.isEmpty();
    if (everywhere && isAlways && window.undated() != DateWindow.Undated.EXCLUDE) {
      return rows;
    }
    var selected = new int[rows.size()];
    int count = 0;
    for (int row = 0; row < selected.length; row++) {
      if ((everywhere || isInArea(rows.places, row)) && isInWindow(rows.days[row])) {
        selected[count++] = row;
      }
    }
    return rows.select(Arrays.copyOf(selected, count));
  }

  void writeShare(DataOutput out) throws IOException {
    out.writeLong(undecided.sum());
  }

  void readShare(DataInput in) throws IOException {
    undecided.add(in.readLong());
  }

  void report(VerificationErrors errors) {
    errors.require(window.last() == null, "the plan's window, %s, has no first day", window);
    errors.require(
        undecided.sum() == 0,
        "some drops have no date, and the plan's window does not say whether they count");
  }

  private boolean isInWindow(int day) {
    if (isAlways) {
      return day != Days.NONE || window.undated() != DateWindow.Undated.EXCLUDE;
    } else if (day == Days.NONE) {
      undecided.add(window.undated() == DateWindow.Undated.UNSTATED ? 1 : 0);
      return window.undated() == DateWindow.Undated.INCLUDE;
    }
    return day >= firstDay
        && day <= lastDay
        && (window.months().isEmpty()
            || window.months().contains(LocalDate.ofEpochDay(day).getMonthValue()));
  }

  private boolean isInArea(Points places, int place) {
    int xAxis = places.space() == Space.GEO ? 1 : 0;
    double x = places.coordinate(place, xAxis);
    double y = places.coordinate(place, 1 - xAxis);
    if (places.space() == Space.GEO && (Math.abs(x) == 180 || Math.abs(y) == 90)) {
      return (within.isEmpty() || hasOnSeam(within, scope.within(), x, y))
          && !hasOnSeam(exclude, scope.exclude(), x, y);
    }
    return (within.isEmpty() || within.contains(x, y)) && !exclude.contains(x, y);
  }

  /// Longitudes 180 and -180 are one meridian, and a pole is one place at every longitude.
  private static boolean hasOnSeam(
      ReferencePointInPolygon test, List<Polygon> polygons, double lon, double lat) {
    if (Math.abs(lat) != 90) {
      return test.contains(lon, lat) || test.contains(-lon, lat);
    }
    return polygons.stream()
        .map(polygon -> polygon.rings().getFirst())
        .anyMatch(shell ->
            IntStream.range(0, shell.size())
                .anyMatch(vertex -> shell.coordinate(vertex, 1) == lat));
  }
}
