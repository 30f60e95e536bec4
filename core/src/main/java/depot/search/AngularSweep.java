package depot.search;

import static depot.spatial.Vec.below;

import java.util.Arrays;

/// Chazelle and Lee's angular sweep: the direction that lies in the greatest weight of arcs of a
/// circle, in expected linear time. Both searches use it, to place a site and to find an overloaded
/// ball.
///
/// The ends of the arcs go into buckets. For [#maxWeight], one pass bounds the weight within each
/// bucket, and only the few that could beat the best so far are searched exactly. Angles are
/// *pseudo-angles* from 0 to 4, which need no trigonometry. For one thread.
public final class AngularSweep {
  /// An arc within a millionth of a radian of empty or whole is taken to be so. Otherwise rounding
  /// could swap its ends, and turn the one into the other.
  private static final double DEGENERATE = 1e-12;

  /// The pseudo-angle of the positive y-axis.

  private static final double Y_AXIS = 2;

  private double[] angles = new double[0];
  private double[] changes = new double[0];
  private int[] nextInBucket = new int[0];
  private int[] firstInBucket = new int[0];
  private double[] gains = new double[0];
  private double[] losses = new double[0];
  private int[] sorted = new int[0];
  private int ends;
  private double weightAtZero;
  private double maxWeight;
  private double bestAngle;

  public void reset(int maxArcs) {
    ends = 0;
    weightAtZero = 0;
    if (2 * maxArcs >= angles.length) {
      angles = new double[4 * maxArcs + 1];
      changes = new double[angles.length];
      nextInBucket = new int[angles.length];
      firstInBucket = new int[angles.length];
      sorted = new int[angles.length];
      gains = new double[angles.length];
      losses = new double[angles.length];
    }
  }

  /// Adds the arc of the unit vectors whose product with (x, y) is at least `along`.
  public void add(double x, double y, double along, double weight) {
    double squaredLength = x * x + y * y;
    double squaredAcross = squaredLength - along * along;
    if (squaredAcross <= DEGENERATE * squaredLength) {
      weightAtZero += along <= 0 ? weight : 0;
      return;
    }
    double across = Math.sqrt(squaredAcross);
    double enter = pseudoAngle(x * along + y * across, y * along - x * across);
    double leave = pseudoAngle(x * along - y * across, y * along + x * across);
    weightAtZero += weight * below(leave, enter);
    angles[ends] = enter;
    changes[ends] = weight;
    angles[ends + 1] = leave;
    changes[ends + 1] = -weight;
    ends += 2;
  }

  /// The greatest weight of any direction, or `floor` if that is more. An arc holds its start but
  /// not its end.
  public double maxWeight(double floor) {
    int buckets = ends + 1;
    fillBuckets(buckets);
    maxWeight = Math.max(floor, weightAtZero);
    bestAngle = 0;
    double total = weightAtZero;
    for (int bucket = 0; bucket < buckets; bucket++) {
      if (total + gains[bucket] > maxWeight) {
        search(bucket, total);
      }
      total += gains[bucket] - losses[bucket];
    }
    return maxWeight;
  }

  /// The unit vector that was last found to be above the floor.
  public double[] direction() {
    double y = 1 - Math.abs(2 - bestAngle);
    double x = Math.copySign(1 - Math.abs(y), 2 - bestAngle);
    double length = Math.sqrt(x * x + y * y);
    return new double[] {x / length, y / length};
  }

  /// The unit vector with a positive x that has the greatest weight less the cost of turning to it
  /// from the x-axis.
  ///
  /// @param turnCost the weight that a quarter turn costs
  /// @param centring where the result lies in its stretch of equal weight: from 0 at the point
  ///   nearest to the x-axis, to 1 in the middle
  public double[] bestNearXAxis(double turnCost, double centring) {
    int count = sortEndsBelow(Y_AXIS);
    // On this half circle a direction is given by its y, which rises with the angle.
    double best = 0;
    double bestValue = Double.NEGATIVE_INFINITY;
    double weight = weightAtZero;
    for (int i = 0; i <= count; i++) {
      if (weight > bestValue) {
        double from = i > 0 ? unitY(angles[sorted[i - 1]]) : -1;
        double to = i < count ? unitY(angles[sorted[i]]) : 1;
        double nearest = to < 0 ? to : from > 0 ? from : 0;
        double y = nearest + centring * ((from + to) / 2 - nearest);
        double value = weight - turnCost * Math.abs(y);
        if (to > from && value > bestValue) {
          bestValue = value;
          best = y;
        }
      }
      weight += i < count ? changes[sorted[i]] : 0;
    }
    return new double[] {Math.sqrt(1 - best * best), best};
  }

  /// A bucket sort into [#sorted]. Returns the number of ends.
  private int sortEndsBelow(double limit) {
    int buckets = ends / 2 + 1;
    Arrays.fill(firstInBucket, 0, buckets, -1);
    for (int end = 0; end < ends; end++) {
      if (angles[end] < limit) {
        link(end, (buckets - 1) / limit);
      }
    }
    int count = 0;
    for (int bucket = 0; bucket < buckets; bucket++) {
      for (int end = firstInBucket[bucket]; end >= 0; end = nextInBucket[end]) {
        int at = count++;
        for (; at > 0 && angles[sorted[at - 1]] > angles[end]; at--) {
          sorted[at] = sorted[at - 1];
        }
        sorted[at] = end;
      }
    }
    return count;
  }

  private static double unitY(double angle) {
    double y = 1 - Math.abs(2 - angle);
    double x = 1 - Math.abs(y);
    return y / Math.sqrt(x * x + y * y);
  }

  private void fillBuckets(int buckets) {
    Arrays.fill(firstInBucket, 0, buckets, -1);
    Arrays.fill(gains, 0, buckets, 0);
    Arrays.fill(losses, 0, buckets, 0);
    double scale = (buckets - 1) / 4.0;
    for (int end = 0; end < ends; end += 2) {
      gains[link(end, scale)] += changes[end];
      losses[link(end + 1, scale)] += changes[end];
    }
  }

  private int link(int end, double scale) {
    int bucket = (int) (angles[end] * scale);
    nextInBucket[end] = firstInBucket[bucket];
    firstInBucket[bucket] = end;
    return bucket;
  }

  private void search(int bucket, double weightBefore) {
    for (int end = firstInBucket[bucket]; end >= 0; end = nextInBucket[end]) {
      double total = weightBefore;
      for (int other = firstInBucket[bucket]; other >= 0; other = nextInBucket[other]) {
        total += changes[other] * (1 - below(angles[end], angles[other]));
      }
      if (total > maxWeight) {
        maxWeight = total;
        bestAngle = angles[end];
      }
    }
  }

  /// Grows anticlockwise from straight down, by between 1/2 and 1 for each radian.
  private static double pseudoAngle(double x, double y) {
    return 2 - Math.copySign(1 - y / (Math.abs(x) + Math.abs(y)), x);
  }
}
