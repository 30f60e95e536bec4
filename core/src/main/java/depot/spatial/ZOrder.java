package depot.spatial;

import depot.geometry.Points;
import java.util.Arrays;

/// Sorts points in the [NestedGrid]'s Z-order.
///
/// A range is sorted by one long for each point: the next few dozen halvings below the cell that
/// holds the whole range, then the point's index. Points that tie are sorted again, further down.
public final class ZOrder {
  /// For 2, 3 and 4 axes, the bits of a key that belong to the last axis.
  private static final long[] LANES = {
    0x5555555555555555L, 0x1249249249249249L, 0x1111111111111111L
  };

  private final double[] coordinates;
  private final int axes;
  private final int indexBits;
  private final long[] keys;

  private ZOrder(Points points) {
    coordinates = points.coordinates();
    axes = points.space().axes();
    indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(points.size());
    keys = new long[points.size()];
    Arrays.setAll(keys, point -> point);
  }

  /// The indices of the points in Z-order; equal points keep their order.
  public static int[] of(Points points) {
    var sorter = new ZOrder(points);
    if (!sorter.isSorted()) {
      sorter.sort(0, points.size());
    }
    var order = new int[points.size()];
    Arrays.setAll(order, sorter::pointAt);
    return order;
  }

  /// Where a point stands among sorted ones, or -1.
  public static int search(Points sorted, double[] point, int offset) {
    int low = 0;
    int high = sorted.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int order =
          NestedGrid.compare(
              sorted.coordinates(), sorted.offset(middle), point, offset, sorted.space().axes());
      if (order == 0) {
        return middle;
      }
      low = order < 0 ? middle + 1 : low;
      high = order < 0 ? high : middle - 1;
    }
    return -1;
  }

  private boolean isSorted() {
    for (int offset = axes; offset < coordinates.length; offset += axes) {
      if (NestedGrid.compare(coordinates, offset - axes, coordinates, offset, axes) > 0) {
        return false;
      }
    }
    return true;
  }

  private void sort(int from, int to) {
    int level = to - from < 2 ? NestedGrid.NEVER : splitLevelOfBox(from, to);
    if (level == NestedGrid.NEVER) {
      return;
    }
    int sharedHalvings = (level - 1) / axes;
    for (int slot = from; slot < to; slot++) {
      keys[slot] = key(pointAt(slot), sharedHalvings) << indexBits | pointAt(slot);
    }
    Arrays.sort(keys, from, to);
    int start = from;
    for (int slot = from + 1; slot <= to; slot++) {
      if (slot == to || keys[slot] >>> indexBits != keys[start] >>> indexBits) {
        sort(start, slot);
        start = slot;
      }
    }
  }

  private int splitLevelOfBox(int from, int to) {
    var box = new double[2 * axes];
    for (int axis = 0; axis < axes; axis++) {
      double low = Double.POSITIVE_INFINITY;
      double high = Double.NEGATIVE_INFINITY;
      for (int slot = from; slot < to; slot++) {
        double value = coordinates[pointAt(slot) * axes + axis];
        low = value < low ? value : low;
        high = value > high ? value : high;
      }
      box[axis] = low;
      box[axes + axis] = high;
    }
    return NestedGrid.splitLevel(box, 0, box, axes, axes);
  }

  private long key(int point, int sharedHalvings) {
    int digits = (Long.SIZE - 1 - indexBits) / axes;
    int lastExponent = NestedGrid.SIGN_EXPONENT + 1 - sharedHalvings - digits;
    long key = 0;
    for (int axis = 0; axis < axes; axis++) {
      double value = coordinates[point * axes + axis];
      long ascending =
          sharedHalvings == 0 ? (value < 0 ? 0 : 1) : ascendingDigits(value, lastExponent);
      key = key << 1 | Long.expand(ascending & ((1L << digits) - 1), laneOfLastAxis(axes));
    }
    return key;
  }

  static long laneOfLastAxis(int axes) {
    return LANES[axes - 2];
  }

  /// The low bits of ⌊|value| / 2^exponent⌋, inverted below zero, where sizes run backwards.
  static long ascendingDigits(double value, int exponent) {
    long mantissa = (Double.doubleToRawLongBits(value) & ((1L << 52) - 1)) | 1L << 52;
    int shift = Math.getExponent(value) - 52 - exponent;
    long digits =
        Math.abs(shift) >= Long.SIZE ? 0 : shift >= 0 ? mantissa << shift : mantissa >>> -shift;
    return value < 0 ? ~digits : digits;
  }

  private int pointAt(int slot) {
    return (int) (keys[slot] & ((1L << indexBits) - 1));
  }
}
