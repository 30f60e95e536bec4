package depot.plan;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.stream.IntStream;

/// The part of a [Certificate] that puts a price on the drops' weight. Under a [Capacity], a depot
/// earns the price of only as much weight as it can serve.
///
/// @param lows each closed box's least corner
/// @param highs its greatest corner
/// @param demands each holds drops of at least this weight, in thousandths. No drop counts for two
///   priced boxes
/// @param prices of a weight of 1 in each, in the unit of the certificate's weights
public record PricedBoxes(Points lows, Points highs, long[] demands, double[] prices) {
  /// No sum or product of prices and demands overflows or underflows.
  private static final double MAX_PRICE = 1e100;

  /// Checks that each box has a positive demand and price.
  public PricedBoxes {
    lows.requireValid("the corners of a certificate's boxes");
    highs.requireValid("the corners of a certificate's boxes");
    if (lows.space() != highs.space()
        || IntStream.of(lows.size(), highs.size(), prices.length)
            .anyMatch(it -> it != demands.length)
        || Arrays.stream(demands).anyMatch(demand -> demand <= 0)
        || !Arrays.stream(prices).allMatch(price -> price >= 1 / MAX_PRICE && price <= MAX_PRICE)) {
      throw new IllegalArgumentException(
          "each priced box of a certificate needs a positive demand and price");
    }
  }

  /// No boxes.
  public static PricedBoxes none(Space space) {
    return new PricedBoxes(Points.of(space), Points.of(space), new long[0], new double[0]);
  }

  /// The number of boxes.
  public int size() {
    return demands.length;
  }
}
