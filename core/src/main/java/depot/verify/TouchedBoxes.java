package depot.verify;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Looks for a ball that touches boxes of too great a weight. A box counts as touched if the chord
/// from the centre to its middle is shorter than the ball's chord plus the box's reach, which is
/// the chord from its middle to its farthest corner. Rounding only ever makes more boxes count.
final class TouchedBoxes {
  private static final double MIN_REGION_PER_RADIUS = 1e-9;

  /// Far more than a true certificate needs, so that a forged one cannot keep the search going.
  private static final long MAX_TINY_REGIONS = 50_000_000;

  private static final int MIN_BOXES_TO_FORK = 256;

  private final ReferenceGeometry geometry;
  private final Points corners;
  private final long[] weights;
  private final double[] middles;
  private final double[] ranges;
  private final double chord;
  private final LongAdder regions = new LongAdder();

  TouchedBoxes(Points lows, Points highs, long[] weights, double radius) {
    Space space = lows.space();
    this.geometry = new ReferenceGeometry(space);
    this.corners = lows.concat(highs);
    this.weights = weights;
    this.chord =
        geometry.chord(
            Math.clamp(radius, ReferenceGeometry.MIN_LENGTH, ReferenceGeometry.MAX_LENGTH));
    var centres = new double[lows.coordinates().length];
    Arrays.setAll(centres, at -> (lows.coordinates()[at] + highs.coordinates()[at]) / 2);
    middles = geometry.vectors(new Points(space, centres));
    ranges = new double[weights.length];
    Arrays.setAll(
        ranges,
        box ->
            (chord + reach(lows.at(box), highs.at(box), box))
                    * (1 + ReferenceGeometry.RELATIVE_ERROR)
                + 2 * geometry.chordError());
  }

  /// On the sphere, a corner is farthest only while the box spans at most half of the longitudes.
  private double reach(double[] low, double[] high, int box) {
    if (geometry.space() == Space.GEO && high[1] - low[1] > 180) {
      return 2 * ReferenceGeometry.EARTH_RADIUS_METRES;
    }
    double[] four =
        geometry.vectors(
            Points.of(
                geometry.space(),
                low[0],
                low[1],
                low[0],
                high[1],
                high[0],
                low[1],
                high[0],
                high[1]));
    return Math.sqrt(
        IntStream.range(0, 4)
            .mapToDouble(corner -> ReferenceGeometry.squaredChord(four, corner, middles, box))
            .max()
            .orElseThrow());
  }

  /// The coordinates of a centre whose ball touches more than a weight, or could not be shown not
  /// to.
  Optional<String> heavyCentreAnywhere(long limit, @Nullable BoxPrices prices) {
    // On the plane, a centre comes nearer to every box by moving to the rectangle around them.
    Points extent =
        geometry.space() == Space.GEO
            ? Points.of(Space.GEO, -90, -180, 90, 180)
            : prices == null ? corners : corners.concat(prices.boxes.corners);
    return search(
        Region.around(extent, null),
        IntStream.range(0, weights.length).toArray(),
        prices == null ? null : prices.everywhere(),
        limit);
  }

  /// The same among some centres.
  Optional<String> heavyCentreAmong(Points centres, long limit, @Nullable BoxPrices prices) {
    return centres.isEmpty()
        ? Optional.empty()
        : search(
            Region.around(centres, centres),
            IntStream.range(0, weights.length).toArray(),
            prices == null ? null : prices.everywhere(),
            limit);
  }

  /// For each box, those of some centres whose balls may touch it. For one thread.
  IntFunction<int[]> touching(Points centres) {
    VantagePointTree.Search search =
        new VantagePointTree(geometry.vectors(centres), 0).new Search(middles);
    return box -> search.within(box, ranges[box]);
  }

  /// By how much the ball around a vector misses a box; negative if it touches it.
  double gap(int box, double[] centre) {
    return Math.sqrt(ReferenceGeometry.squaredChord(centre, 0, middles, box)) - ranges[box];
  }

  /// A rectangle of coordinates.
  ///
  /// @param listed the centres in it that count; null if all do
  @SuppressWarnings("ArrayRecordComponent")
  private record Region(double[] low, double[] high, @Nullable Points listed) {
    static Region around(Points points, @Nullable Points listed) {
      double[] low = points.at(0);
      double[] high = points.at(0);
      for (int at = 0; at < points.coordinates().length; at++) {
        low[at % 2] = Math.min(low[at % 2], points.coordinates()[at]);
        high[at % 2] = Math.max(high[at % 2], points.coordinates()[at]);
      }
      return new Region(low, high, listed);
    }

    double middle(int axis) {
      return (low[axis] + high[axis]) / 2;
    }

    double halfWidth(int axis) {
      return Math.max(middle(axis) - low[axis], high[axis] - middle(axis));
    }

    Region half(int axis, boolean upper) {
      Points centres = listed;
      if (centres != null) {
        double cut = Math.min(middle(axis), Math.nextDown(high[axis]));
        Points some =
            centres.select(
                IntStream.range(0, centres.size())
                    .filter(centre -> (centres.coordinate(centre, axis) > cut) == upper)
                    .toArray());
        return around(some, some);
      }
      var half = new Region(low.clone(), high.clone(), null);
      (upper ? half.low : half.high)[axis] = middle(axis);
      return half;
    }
  }

  /// Branch and bound.
  ///
  /// @param undecided the boxes that some balls of the parent region touch, and others may not
  /// @param wider what a depot in the parent region may earn, if there are prices
  /// @param spare what those may weigh, with its earnings
  private Optional<String> search(
      Region region, int[] undecided, BoxPrices.@Nullable Offer wider, long spare) {
    double[] middle = {region.middle(0), region.middle(1)};
    double[] centre = geometry.vectors(new Points(geometry.space(), middle));
    double first = region.halfWidth(0);
    double second = region.halfWidth(1);
    if (geometry.space() == Space.GEO) {
      double metresPerDegree = Math.toRadians(ReferenceGeometry.EARTH_RADIUS_METRES);
      first *= metresPerDegree;
      second *=
          metresPerDegree
              * ReferenceGeometry.cosine(Math.clamp(0.0, region.low[0], region.high[0]));
    }
    double spread =
        Math.sqrt(first * first + second * second) * (1 + ReferenceGeometry.RELATIVE_ERROR);
    var open = new int[undecided.length];
    int count = 0;
    long surely = 0;
    long atMiddle = 0;
    long possibly = 0;
    for (int box : undecided) {
      double gap = gap(box, centre);
      atMiddle += gap < 0 ? weights[box] : 0;
      if (gap < -spread) {
        surely += weights[box];
      } else if (gap <= spread) {
        possibly += weights[box];
        open[count++] = box;
      }
    }
    long room = spare - surely - possibly;
    BoxPrices.Offer offer =
        wider == null || wider.most() <= room ? wider : wider.near(centre, spread);
    long earned =
        offer == null
            ? 0
            : region.listed != null && spread == 0 ? offer.mostAt(region.listed) : offer.most();
    if (earned <= room) {
      return Optional.empty();
    }
    int axis = first > second ? 0 : 1;
    boolean divisible =
        region.listed != null
            ? spread > 0
            : spread > MIN_REGION_PER_RADIUS * chord
                && region.low[axis] < middle[axis]
                && middle[axis] < region.high[axis];
    if ((region.listed == null && atMiddle > spare) || !divisible || isOverBudget(spread)) {
      return Optional.of(Arrays.toString(middle));
    }
    int[] rest = Arrays.copyOf(open, count);
    long left = spare - surely;
    if (count < MIN_BOXES_TO_FORK) {
      return search(region.half(axis, false), rest, offer, left)
          .or(() -> search(region.half(axis, true), rest, offer, left));
    }
    return Stream.of(false, true)
        .parallel()
        .flatMap(upper -> search(region.half(axis, upper), rest, offer, left).stream())
        .findAny();
  }

  /// Only tiny regions count, since the number of the others is bounded.
  private boolean isOverBudget(double spread) {
    if (spread > 1e-4 * chord) {
      return false;
    }
    regions.increment();
    return regions.sum() > MAX_TINY_REGIONS;
  }
}
