package depot.geometry;

import java.math.BigDecimal;

/// The weights of drops, such as parcels or kilograms. They are held as whole numbers of
/// thousandths, so that sums are exact in any order.
public final class Weights {
  /// The thousandths of a drop that was given no weight.
  public static final long UNIT = 1_000;

  /// The most thousandths in one row, and in one partition of a cluster. A double holds them
  /// exactly, and a long the sum over the 20,000 partitions that a cluster may have.
  public static final long MAX = 400_000_000_000L * UNIT;

  /// The most thousandths in the drops of one question over files or arrays.
  public static final long MAX_TOTAL = 1_000_000_000_000_000L * UNIT;

  /// What a weight must be, for messages.
  public static final String RULE =
      "a number from 0.001 to 400,000,000,000 with at most three decimals";

  /// In thousandths: far above the error of a few operations, as in 0.1 + 0.2.
  private static final double ROUNDING_ERROR = 1e-6;

  /// A number with more binary places than this has over six decimals, which people do not write.
  private static final int MAX_WRITTEN_BINARY_PLACES = 6;

  /// A double with no more binary places may be meant as it stands, as 1/128 is.
  private static final int MAX_MEANT_BINARY_PLACES = 8;

  private Weights() {}

  /// The number that a float stands for: its shortest decimal.
  public static double ofFloat(float weight) {
    return Double.parseDouble(Float.toString(weight));
  }

  /// A weight in thousandths, or 0 if it is not one: see [#RULE]. The rounding errors of doubles
  /// and floats, as in 12.300000190734863, do not count as decimals.
  public static long thousandths(double weight) {
    if (!isWholeThousandths(weight)
        && (float) weight == weight
        && Math.scalb(weight, MAX_WRITTEN_BINARY_PLACES) % 1 != 0) {
      weight = ofFloat((float) weight);
    }
    long rounded = Math.round(weight * UNIT);
    return isWholeThousandths(weight) && rounded > 0 && rounded <= MAX ? rounded : 0;
  }

  /// Whether [#thousandths] would take a weight for a widened float, though it may be exact, or the
  /// float's shortest decimal is not even its nearest thousandth. New drops may not have one.
  public static boolean isRounded(double weight) {
    return !isWholeThousandths(weight)
        && (Math.scalb(weight, MAX_MEANT_BINARY_PLACES) % 1 == 0
            || Math.abs(thousandths(weight) - weight * UNIT) >= 0.5);
  }

  private static boolean isWholeThousandths(double weight) {
    double scaled = weight * UNIT;
    return Math.abs(scaled - Math.rint(scaled)) <= Math.max(ROUNDING_ERROR, 2 * Math.ulp(scaled));
  }

  /// The weight of so many thousandths. It prints with no exponent and no trailing zero.
  public static BigDecimal decimal(long thousandths) {
    BigDecimal weight = BigDecimal.valueOf(thousandths, 3).stripTrailingZeros();
    return weight.setScale(Math.max(0, weight.scale()));
  }

  /// Adds thousandths to a total.
  ///
  /// @throws IllegalArgumentException if that passes [#MAX_TOTAL]
  public static long add(long total, long more) {
    if (more > MAX_TOTAL - total) {
      throw new IllegalArgumentException(
          "the drops number or weigh over 1,000,000,000,000,000 in all; use a larger unit");
    }
    return total + more;
  }
}
