package depot.verify;

import depot.geometry.Points;
import java.util.Arrays;

/// Some points in Z-order, on a grid over their bounding box. No verdict depends on this order.
///
/// @param points their indices
/// @param keys their cells, ascending
record MortonOrder(int[] points, int[] keys) {
  private static final int KEY_BITS = 30;
  private static final int DIGIT_BITS = 10;
  private static final int DIGITS = 1 << DIGIT_BITS;

  /// For each number of axes, each byte with its bits that far apart.
  private static final int[][] SPREAD = new int[ReferenceGeometry.STRIDE + 1][256];

  static {
    for (int axes = 1; axes < SPREAD.length; axes++) {
      for (int value = 1; value < 256; value++) {
        SPREAD[axes][value] = SPREAD[axes][value >> 1] << axes | (value & 1);
      }
    }
  }

  static MortonOrder of(Points places) {
    long[] keyed = sorted(keyed(places));
    var order = new MortonOrder(new int[keyed.length], new int[keyed.length]);
    for (int rank = 0; rank < keyed.length; rank++) {
      order.points[rank] = (int) keyed[rank];
      order.keys[rank] = (int) (keyed[rank] >>> Integer.SIZE);
    }
    return order;
  }

  /// Where to halve some keys: at the change of the highest bit in which they differ.
  static int middle(int[] keys, int from, int to) {
    int bit = Integer.highestOneBit(keys[from] ^ keys[to - 1]);
    int low = from;
    int high = to - 1;
    while (high - low > 1) {
      int probe = (low + high) >>> 1;
      if ((keys[probe] & bit) == 0) {
        low = probe;
      } else {
        high = probe;
      }
    }
    return bit == 0 ? (from + to) >>> 1 : high;
  }

  /// Each point's key, above its index.
  private static long[] keyed(Points places) {
    int axes = places.space().axes();
    double[] coordinates = places.coordinates();
    var lows = new double[axes];
    double width = 0;
    for (int axis = 0; axis < axes; axis++) {
      double low = Double.POSITIVE_INFINITY;
      double high = Double.NEGATIVE_INFINITY;
      for (int at = axis; at < coordinates.length; at += axes) {
        low = coordinates[at] < low ? coordinates[at] : low;
        high = coordinates[at] > high ? coordinates[at] : high;
      }
      lows[axis] = low;
      width = Math.max(width, high - low);
    }
    int lastCell = (1 << (KEY_BITS / axes)) - 1;
    double cellsPerUnit = lastCell / width;
    int[] spread = SPREAD[axes];
    var keyed = new long[places.size()];
    for (int point = 0; point < keyed.length; point++) {
      long key = 0;
      for (int axis = 0; axis < axes; axis++) {
        int cell =
            (int) ((coordinates[point * axes + axis] - lows[axis]) * cellsPerUnit) & lastCell;
        key =
            key << 1 | (long) spread[cell >> Byte.SIZE] << (Byte.SIZE * axes) | spread[cell & 255];
      }
      keyed[point] = key << Integer.SIZE | point;
    }
    return keyed;
  }

  /// A radix sort, from the least significant digit.
  private static long[] sorted(long[] keyed) {
    if (keyed.length < DIGITS) {
      Arrays.sort(keyed);
      return keyed;
    }
    long[] source = keyed;
    var target = new long[keyed.length];
    for (int shift = Integer.SIZE; shift < Integer.SIZE + KEY_BITS; shift += DIGIT_BITS) {
      var starts = new int[DIGITS + 1];
      for (long entry : source) {
        starts[((int) (entry >>> shift) & (DIGITS - 1)) + 1]++;
      }
      for (int digit = 1; digit < DIGITS; digit++) {
        starts[digit] += starts[digit - 1];
      }
      for (long entry : source) {
        target[starts[(int) (entry >>> shift) & (DIGITS - 1)]++] = entry;
      }
      long[] spare = source;
      source = target;
      target = spare;
    }
    return source;
  }
}
