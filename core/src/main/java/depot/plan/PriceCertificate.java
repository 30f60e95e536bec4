package depot.plan;

import depot.geometry.Points;
import java.util.Arrays;

/// Proof of an [Objective]'s lower bound: disjoint boxes, each with a price for its drops. No plan
/// costs less than the drops pay, less what its depots could earn from them beyond their own costs.
/// docs/guide/cost.md has the exact rule.
///
/// @param corners the least and then the greatest corner of each box, in Z-order
/// @param weights how much of each box's weight pays, in thousandths. The box may hold more
/// @param prices for each unit of weight, as a distance. Each is [rounded][#roundedDown]
@SuppressWarnings("ArrayRecordComponent")
public record PriceCertificate(Points corners, long[] weights, double[] prices)
    implements ServiceRule.Details {
  /// Checks that every weight and price is positive.
  public PriceCertificate {
    Arguments.refuse(
        corners.space().axes() != 2
            || corners.size() != 2 * weights.length
            || prices.length != weights.length,
        "each priced box needs two corners, a weight and a price");
    Arguments.refuse(
        Arrays.stream(weights).anyMatch(weight -> weight <= 0)
            || !Arrays.stream(prices)
                .allMatch(price -> price > 0 && price < 1e100 && price == roundedDown(price)),
        "a priced box has an impossible weight or price");
  }

  /// A price with only the first 32 bits of its double, which are all that is stored.
  public static double roundedDown(double price) {
    return Double.longBitsToDouble(Double.doubleToRawLongBits(price) >>> 32 << 32);
  }

  /// The number of boxes.
  public int size() {
    return weights.length;
  }
}
