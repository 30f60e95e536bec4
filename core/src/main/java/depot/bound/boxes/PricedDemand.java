package depot.bound.boxes;

import depot.geometry.Weights;
import depot.plan.PricedBoxes;
import depot.search.IntList;
import depot.spatial.CellBoxes;
import java.util.Arrays;
import java.util.stream.IntStream;

/// The part of some [BoxWeights] that counts against the depots' capacities.
///
/// @param prices of a weight of `capacity` in each box
/// @param capacity the greatest of a new site, in thousandths
/// @param fixedEarnings the price of the dearest weight that the fixed depots can serve, and what
///   sites at full candidates hold beyond 1 each
@SuppressWarnings("ArrayRecordComponent")
public record PricedDemand(CellBoxes boxes, double[] prices, long capacity, double fixedEarnings) {
  /// With the steps of [CellPrices], a price up to this has so few digits that it sorts exactly.
  /// Higher prices must all be equal.
  static final double MAX_PRICE = 4_096;

  double total() {
    return IntStream.range(0, prices.length)
            .mapToDouble(box -> prices[box] * boxes.weights()[box])
            .sum()
        / capacity;
  }

  /// What the new sites must earn if the dearest drops are left out. It may be negative.
  double forNewSites(long uncovered) {
    return total()
        - fixedEarnings
        - dearest(
                dearestFirst(IntStream.range(0, prices.length), prices),
                boxes.weights(),
                prices,
                uncovered)
            / capacity;
  }

  /// @param scale the certificate's weight that stands for 1
  PricedBoxes published(double scale) {
    return new PricedBoxes(
        boxes.lows(),
        boxes.highs(),
        boxes.weights(),
        Arrays.stream(prices).map(price -> price * scale * Weights.UNIT / capacity).toArray());
  }

  /// Those of some boxes that have a price.
  static int[] dearestFirst(IntStream boxes, double[] prices) {
    var order = new IntList();
    boxes.filter(box -> prices[box] > 0).forEach(order::add);
    order.sortBy(box -> Math.max(0, MAX_PRICE - prices[box]));
    return order.toArray();
  }

  /// The sum of price times weight, over the first `weight` of some boxes.
  static double dearest(int[] dearestFirst, long[] weights, double[] prices, long weight) {
    double sum = 0;
    long room = weight;
    for (int i = 0; i < dearestFirst.length && room > 0; i++) {
      sum += prices[dearestFirst[i]] * Math.min(room, weights[dearestFirst[i]]);
      room -= weights[dearestFirst[i]];
    }
    return sum;
  }
}
