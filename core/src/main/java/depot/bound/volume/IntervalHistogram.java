package depot.bound.volume;

import depot.bound.tiling.WeightedTiling;
import java.util.Arrays;
import java.util.function.DoubleConsumer;

/// The weight of some intervals over each *bin* of a stretch of a line: a running sum of their
/// ends. An interval counts in every bin that it touches, so no point of a bin is under more.
/// Weights are multiples of the weight unit, which makes the sums exact. One instance is used again
/// and again.
final class IntervalHistogram {
  private static final int MAX_BINS = 256;
  private static final long FULL_UNITS = (long) (1 / WeightedTiling.WEIGHT_UNIT);

  /// In a shorter tube, nearly every row touches an overloaded bin.
  private static final float MIN_RADII_TO_DISMISS = 1.5f;

  /// No tube is this many radii along its region.
  private static final float FAR_AWAY = 1_000;

  private final long[] steps = new long[MAX_BINS + 1];
  private final int[] overloadedBefore = new int[MAX_BINS + 1];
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

  int bins() {
    return bins;
  }

  /// Takes the spans of the topmost rows, which are listed at `[from, to)`.
  ///
  /// @param units the weight at each of [TubeRows#places]
  void add(TubeRows rows, int from, int to, int[] units) {
    Arrays.fill(steps, 0, bins + 1, 0);
    int[] places = rows.places;
    for (int i = 0; i < to - from; i++) {
      int weight = units[places[from + i]];
      steps[rows.firstBin(i)] += weight;
      steps[rows.endBin(i)] -= weight;
    }
    long total = 0;
    int overloaded = 0;
    for (int bin = 0; bin < bins; bin++) {
      total += steps[bin];
      overloaded += (int) ((FULL_UNITS - total) >>> 63);
      overloadedBefore[bin + 1] = overloaded;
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

  /// Moves the rows that touch no overloaded bin out of the reach of narrower tubes.
  void dismissHarmless(TubeRows rows, int from, int to) {
    if (2 * overloadedBefore[bins] * binLength > overloadsEnd() - overloadsStart()
        || bins < MIN_RADII_TO_DISMISS * rows.binsPerRadius) {
      return;
    }
    for (int i = 0; i < to - from; i++) {
      int touched = overloadedBefore[rows.endBin(i)] - overloadedBefore[rows.firstBin(i)];
      rows.along[from + i] += FAR_AWAY * ((touched - 1) >>> 31);
    }
  }

  /// Scales the rows of each overloaded bin in turn to a total of at most 1, and reports the
  /// middles of the bins that needed it.
  void scaleDownOverloads(TubeRows rows, int from, int to, int[] units, DoubleConsumer scaled) {
    for (int bin = 0; bin < bins; bin++) {
      long total = 0;
      for (int i = 0; i < to - from && overloadedBefore[bin] < overloadedBefore[bin + 1]; i++) {
        total += rows.firstBin(i) <= bin && bin < rows.endBin(i) ? units[rows.places[from + i]] : 0;
      }
      if (total > FULL_UNITS) {
        for (int i = 0; i < to - from; i++) {
          if (rows.firstBin(i) <= bin && bin < rows.endBin(i)) {
            int place = rows.places[from + i];
            units[place] = (int) (units[place] * FULL_UNITS / total);
          }
        }
        scaled.accept(low + (bin + 0.5) * binLength);
      }
    }
  }
}
