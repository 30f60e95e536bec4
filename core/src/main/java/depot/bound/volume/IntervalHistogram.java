package depot.bound.volume;

import depot.bound.tiling.WeightedTiling;
import depot.spatial.Vec;
import java.util.Arrays;
import java.util.function.DoubleConsumer;

/// The weight of some intervals over each *bin* of a stretch of a line: a running sum of their
/// ends. An interval counts in every bin that it touches, so no point of a bin is under more.
/// Weights are multiples of the weight unit, which makes the sums exact. One instance is used again
/// and again.
final class IntervalHistogram {
  private static final int MAX_BINS = 256;

  private final double[] steps = new double[MAX_BINS + 1];
  private final int[] overloadedBefore = new int[MAX_BINS + 1];

  /// For each interval, its first bin and the one after its last.
  private int[] starts = new int[0];

  private int[] ends = new int[0];
  private double low;
  private double binLength;
  private int bins;

  /// Bins are no longer than wanted, unless that would make them too many.
  void begin(double low, double high, double wantedLength) {
    this.low = low;
    bins = Math.clamp((long) Math.ceil((high - low) / wantedLength), 1, MAX_BINS);
    binLength = (high - low) / bins;
  }

  double binLength() {
    return binLength;
  }

  /// Takes an interval for each of the rows listed at `[from, to)`, around its position.
  ///
  /// @param squares of each interval's half length, by place in the list
  void add(int[] listed, double[] squares, int from, int to, double[] positions, double[] weights) {
    if (to - from > starts.length) {
      starts = new int[2 * (to - from)];
      ends = new int[starts.length];
    }
    Arrays.fill(steps, 0, bins + 1, 0);
    double scale = 1 / binLength;
    for (int i = 0; i < to - from; i++) {
      int row = listed[from + i];
      double middle = positions[row] - low;
      double reach = Math.sqrt(squares[from + i]);
      // A cast rounds towards zero, which is down for all that is not clamped.
      int start = Math.max(0, Math.min(bins, (int) ((middle - reach) * scale)));
      int end = Math.max(0, Math.min(bins, (int) ((middle + reach) * scale + 1)));
      starts[i] = start;
      ends[i] = end;
      steps[start] += weights[row];
      steps[end] -= weights[row];
    }
    double total = 0;
    for (int bin = 0; bin < bins; bin++) {
      total += steps[bin];
      overloadedBefore[bin + 1] = overloadedBefore[bin] + Vec.below(1, total);
    }
  }

  boolean isOverloaded() {
    return overloadedBefore[bins] > 0;
  }

  double overloadsStart() {
    int bin = 0;
    while (overloadedBefore[bin + 1] == 0) {
      bin++;
    }
    return low + bin * binLength;
  }

  double overloadsEnd() {
    int end = bins;
    while (overloadedBefore[end - 1] == overloadedBefore[bins]) {
      end--;
    }
    return low + end * binLength;
  }

  /// Removes from the list the rows that touch no overloaded bin, and returns its new end.
  int keepInOverloads(int[] listed, double[] squares, int from, int to) {
    if (2 * overloadedBefore[bins] > bins) {
      return to;
    }
    int kept = 0;
    for (int i = 0; i < to - from; i++) {
      int start = starts[i];
      int end = ends[i];
      listed[from + kept] = listed[from + i];
      squares[from + kept] = squares[from + i];
      starts[kept] = start;
      ends[kept] = end;
      kept += (overloadedBefore[start] - overloadedBefore[end]) >>> 31;
    }
    return from + kept;
  }

  /// Scales the rows of each overloaded bin in turn to a total of at most 1, and reports the
  /// middles of the bins that needed it.
  void scaleDownOverloads(int[] listed, int from, int to, double[] weights, DoubleConsumer scaled) {
    for (int bin = 0; bin < bins; bin++) {
      double total = 0;
      for (int i = 0; i < to - from && overloadedBefore[bin] < overloadedBefore[bin + 1]; i++) {
        total += starts[i] <= bin && bin < ends[i] ? weights[listed[from + i]] : 0;
      }
      if (total > 1) {
        for (int i = 0; i < to - from; i++) {
          if (starts[i] <= bin && bin < ends[i]) {
            weights[listed[from + i]] =
                WeightedTiling.scaledDown(weights[listed[from + i]], 1 / total);
          }
        }
        scaled.accept(low + (bin + 0.5) * binLength);
      }
    }
  }
}
