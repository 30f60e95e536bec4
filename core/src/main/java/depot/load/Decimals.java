package depot.load;

import java.math.BigDecimal;
import java.math.RoundingMode;

/// What the digits of a coordinate show of how it was rounded.
public final class Decimals {
  /// Half a unit of the last place, and a little more for digits that were rounded twice.
  private static final double MAX_ERROR_IN_UNITS = 0.56;

  private Decimals() {}

  /// How many it takes to write a number.
  public static int of(double value) {
    return Math.max(0, BigDecimal.valueOf(value).stripTrailingZeros().scale());
  }

  /// The farthest that rounding to so many moves a number.
  public static double maxError(int decimals) {
    return MAX_ERROR_IN_UNITS * Math.pow(10, -decimals);
  }

  public static double round(double value, int decimals) {
    return new BigDecimal(value).setScale(decimals, RoundingMode.HALF_EVEN).doubleValue();
  }

  /// Whether a number is a 32-bit float, to as many decimals as it has.
  public static boolean isPrintedFloat(double value) {
    return Math.abs(value - (float) value) <= maxError(of(value));
  }
}
