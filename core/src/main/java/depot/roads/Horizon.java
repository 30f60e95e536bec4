package depot.roads;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/// The directions in which a place sees water within each of some distances, so that a search for
/// its stop can skip all that lies behind. Positions are centimetres from the place, seen from
/// above.
final class Horizon {
  /// Level i has the pieces of shore whose squared distance is wholly below this times 2^i.
  private static final long FIRST_SQUARE = 5_000 * 5_000;

  private static final double FULL_TURN = 4;

  /// Takes a piece of shore, from its start to its end.
  interface PieceConsumer {
    void accept(long x0, long y0, long x1, long y1);
  }

  /// The pieces within a squared distance. It may give others too; any that it omits hide nothing.
  interface Pieces {
    void forEachWithin(long square, PieceConsumer action);
  }

  private final Pieces pieces;

  /// For each level, the first and last direction of each closed interval, ascending.
  private final List<double[]> levels = new ArrayList<>();

  private double[] starts = new double[16];
  private double[] ends = new double[16];
  private int intervals;

  Horizon(Pieces pieces) {
    this.pieces = pieces;
  }

  /// If true, every leg to this rectangle enters water.
  boolean hides(long left, long bottom, long right, long top) {
    long square = square(Math.clamp(0, left, right), Math.clamp(0, bottom, top));
    if (square < FIRST_SQUARE) {
      return false;
    }
    double[] hidden = level(63 - Long.numberOfLeadingZeros(square / FIRST_SQUARE));
    double first =
        direction(
            bottom > 0 || (top >= 0 && right < 0) ? right : left,
            left > 0 || (right >= 0 && bottom > 0) ? bottom : top);
    double last =
        direction(
            top < 0 || (bottom <= 0 && right < 0) ? right : left,
            left > 0 || (right >= 0 && top < 0) ? top : bottom);
    return first <= last
        ? covers(hidden, first, last)
        : covers(hidden, first, FULL_TURN) && covers(hidden, 0, last);
  }

  private static boolean covers(double[] hidden, double first, double last) {
    for (int at = 0; at < hidden.length && hidden[at] <= first; at += 2) {
      if (last <= hidden[at + 1]) {
        return true;
      }
    }
    return false;
  }

  private double[] level(int wanted) {
    while (levels.size() <= wanted
        && (levels.isEmpty() || !covers(levels.getLast(), 0, FULL_TURN))) {
      long outer = FIRST_SQUARE << levels.size();
      long inner = levels.isEmpty() ? 0 : outer / 2;
      pieces.forEachWithin(
          outer,
          (x0, y0, x1, y1) -> {
            long square = Math.max(square(x0, y0), square(x1, y1));
            if (square >= inner && square < outer && x0 * y1 > y0 * x1) {
              add(direction(x0, y0), direction(x1, y1));
            }
          });
      levels.add(union());
    }
    return levels.get(Math.min(wanted, levels.size() - 1));
  }

  private void add(double first, double last) {
    if (first > last) {
      add(first, FULL_TURN);
      first = 0;
    }
    if (intervals == starts.length) {
      starts = Arrays.copyOf(starts, 2 * intervals);
      ends = Arrays.copyOf(ends, 2 * intervals);
    }
    starts[intervals] = first;
    ends[intervals++] = last;
  }

  /// There is a gap wherever as many intervals have ended as have begun.
  private double[] union() {
    Arrays.sort(starts, 0, intervals);
    Arrays.sort(ends, 0, intervals);
    int merged = 0;
    for (int i = 0; i < intervals; i++) {
      if (merged == 0 || starts[i] > ends[merged - 1]) {
        starts[merged++] = starts[i];
      }
      ends[merged - 1] = ends[i];
    }
    intervals = merged;
    var union = new double[2 * merged];
    Arrays.setAll(union, at -> at % 2 == 0 ? starts[at / 2] : ends[at / 2]);
    return union;
  }

  /// The diamond angle, anticlockwise from the x axis. Within the longest leg, two directions
  /// differ by over 1e-15, so rounding keeps their order.
  private static double direction(long x, long y) {
    double along = (double) x / (double) (Math.abs(x) + Math.abs(y));
    return y >= 0 ? 1 - along : 3 + along;
  }

  private static long square(long x, long y) {
    return x * x + y * y;
  }
}
