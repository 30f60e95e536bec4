package depot.plan;

import depot.geometry.Points;
import java.util.Arrays;

/// Makes each row of a [Certificate] stand for the drops in a closed box, of which the row itself
/// is the least corner.
///
/// @param highs each box's greatest corner
/// @param demands each box holds drops of at least this [weight][depot.geometry.Weights], in
///   thousandths. No drop counts for two boxes
/// @param priced more boxes, which are no rows. They may share drops with those
public record RowBoxes(Points highs, long[] demands, PricedBoxes priced) {
  /// With no priced boxes.
  public RowBoxes(Points highs, long[] demands) {
    this(highs, demands, PricedBoxes.none(highs.space()));
  }

  /// Checks that each box has a positive demand.
  public RowBoxes {
    highs.requireValid("the corners of a certificate's boxes");
    if (demands.length != highs.size()
        || priced.lows().space() != highs.space()
        || Arrays.stream(demands).anyMatch(it -> it <= 0)) {
      throw new IllegalArgumentException("each box of a certificate needs a positive demand");
    }
  }
}
