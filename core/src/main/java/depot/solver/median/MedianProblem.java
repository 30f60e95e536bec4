package depot.solver.median;

import depot.geometry.Points;
import depot.plan.Question;
import java.util.Arrays;
import java.util.stream.IntStream;

/// Opening at most k sites, for the least sum of their costs and of weight × distance. A cost is in
/// that same unit, with whole weights and not thousandths.
///
/// @param k the most that a bound must allow for; it may be more than a plan can have
/// @param candidates none if a site may stand anywhere
/// @param costs one for each candidate, or else the cost of any site
/// @param longestTrip infinite for no limit
/// @param leftOut the weight whose trips, the longest, do not count
@SuppressWarnings("ArrayRecordComponent")
public record MedianProblem(
    int k, Points fixed, Points candidates, double[] costs, double longestTrip, double leftOut) {
  /// In an evenly filled square, n sites pay if its weight times its diagonal is this many times a
  /// site's cost times n to the power of 1.5.
  private static final double SIZE_PER_COST = 7.5;

  /// About how many sites will open, given the weight × diagonal of boxes that are each evenly
  /// filled or too small for a site.
  public int expectedSites(double[] sizes) {
    double unit = sizeForASite();
    double paying =
        unit == 0
            ? k
            : Arrays.stream(sizes).map(size -> StrictMath.pow(size / unit, 2.0 / 3)).sum();
    return atMost((long) paying);
  }

  /// The weight × diagonal of a box for which one of the cheaper sites pays.
  double sizeForASite() {
    int step = 1 + costs.length / 100;
    double[] some =
        IntStream.range(0, Math.ceilDiv(costs.length, step))
            .mapToDouble(i -> costs[i * step])
            .sorted()
            .toArray();
    return SIZE_PER_COST * some[some.length / 20];
  }

  /// A number of sites that a plan could have.
  int atMost(long sites) {
    return Math.clamp(
        sites, 1, Math.min(Math.min(k, Question.MAX_SITES), isAnywhere() ? k : candidates.size()));
  }

  public MedianProblem leavingOut(double weight) {
    return new MedianProblem(k, fixed, candidates, costs, longestTrip, weight);
  }

  public boolean limitsTrips() {
    return Double.isFinite(longestTrip);
  }

  boolean isAnywhere() {
    return candidates.isEmpty();
  }
}
