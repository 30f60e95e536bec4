package depot.plan;

import depot.geometry.Points;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Which depots serve the drops, under a [Capacity]. Each row gives one site some of the weight in
/// a closed box. The rows of one box are consecutive, and different boxes share no drop. Any drop
/// of a box may go to any of its sites, so the plan's radius holds however the box is divided.
///
/// @param lows each row's least corner
/// @param highs its greatest corner
/// @param sites its site's index among the plan's sites
/// @param weights what that site serves there, in thousandths
public record Assignment(Points lows, Points highs, int[] sites, long[] weights)
    implements ServiceRule.Details {
  /// Checks that each row has a box, a site and a positive weight.
  public Assignment {
    lows.requireValid("the corners of an assignment's boxes");
    highs.requireValid("the corners of an assignment's boxes");
    if (lows.space() != highs.space()
        || lows.space().axes() != 2
        || IntStream.of(lows.size(), highs.size(), weights.length)
            .anyMatch(it -> it != sites.length)
        || Arrays.stream(sites).anyMatch(site -> site < 0)
        || Arrays.stream(weights).anyMatch(weight -> weight <= 0)) {
      throw new IllegalArgumentException(
          "each row of an assignment needs a box, a site and a positive weight");
    }
  }

  /// The first row of each box, and then the number of rows.
  public int[] boxStarts() {
    return IntStream.rangeClosed(0, sites.length)
        .filter(
            row -> row == 0 || row == sites.length || !repeats(lows, row) || !repeats(highs, row))
        .toArray();
  }

  /// The least corner of each box, once.
  public Points boxLows() {
    return lows.select(firstRows());
  }

  /// The greatest corner of each box, once.
  public Points boxHighs() {
    return highs.select(firstRows());
  }

  private int[] firstRows() {
    int[] starts = boxStarts();
    return Arrays.copyOf(starts, starts.length - 1);
  }

  private static boolean repeats(Points corners, int row) {
    return corners.coordinate(row, 0) == corners.coordinate(row - 1, 0)
        && corners.coordinate(row, 1) == corners.coordinate(row - 1, 1);
  }
}
