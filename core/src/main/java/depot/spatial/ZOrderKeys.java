package depot.spatial;

import java.util.Arrays;

/// Integer keys that ascend in Z-order, for the points of one box. Points that lie close together
/// may share a key.
///
/// A key has the signs, and then the halvings from the first binary digit in which the box's
/// magnitudes can differ. The digits before that one separate no points.
public final class ZOrderKeys {
  private final int axes;
  private final int digits;
  private final int lastExponent;

  /// The level of the halving before the first of those digits.
  private final int skippedLevels;

  /// @param box the least coordinate on each axis, then the greatest
  /// @param bits the most that a key may have
  public ZOrderKeys(double[] box, int bits) {
    axes = box.length / 2;
    digits = bits / axes - 1;
    int first = NestedGrid.SIGN_EXPONENT - NestedGrid.FINEST / axes;
    for (int axis = 0; axis < axes; axis++) {
      double low = box[axis];
      double high = box[axes + axis];
      if (low < 0 && high >= 0) {
        first = Math.max(first, Math.getExponent(Math.max(-low, high)));
      } else if (low < high) {
        first = Math.max(first, NestedGrid.firstDifferingDigit(low, high));
      }
    }
    lastExponent = first + 1 - digits;
    skippedLevels = (NestedGrid.SIGN_EXPONENT - first) * axes;
  }

  /// Fills in the keys of the first of some packed points.
  public void fill(long[] keys, double[] coordinates, int points) {
    Arrays.fill(keys, 0, points, 0);
    long lane = ZOrder.laneOfLastAxis(axes);
    long sign = 1L << digits;
    for (int axis = 0; axis < axes; axis++) {
      for (int point = 0; point < points; point++) {
        double value = coordinates[point * axes + axis];
        long code =
            (ZOrder.ascendingDigits(value, lastExponent) & (sign - 1)) | (value < 0 ? 0 : sign);
        keys[point] = keys[point] << 1 | Long.expand(code, lane);
      }
    }
  }

  /// The [NestedGrid#splitLevel] of two points whose keys differ in these bits, which are not none.
  public int splitLevel(long differingBits) {
    int halving = Long.numberOfLeadingZeros(differingBits) - (Long.SIZE - (digits + 1) * axes) + 1;
    return halving <= axes ? halving : skippedLevels + halving - axes;
  }
}
