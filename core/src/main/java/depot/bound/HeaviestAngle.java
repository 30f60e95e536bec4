package depot.bound;

import static depot.bound.Neighbours.below;

import java.util.Arrays;

/// The direction that lies in the greatest weight of arcs of a circle, in expected linear time.
///
/// The ends of the arcs are not sorted, only dealt into buckets. One pass bounds the load within
/// each bucket, and the few buckets that could beat the best so far are then searched exactly.
/// Angles are *pseudo-angles* from 0 to 4, which need no trigonometry. For one thread.
final class HeaviestAngle {
  /// An arc within a millionth of a radian of empty or whole is taken to be so. Otherwise rounding
  /// could swap its ends, and turn the one into the other.
  private static final double DEGENERATE = 1e-12;

  private double[] angles = new double[0];
  private double[] changes = new double[0];
  private int[] nextInBucket = new int[0];
  private int[] firstInBucket = new int[0];
  private double[] gains = new double[0];
  private double[] losses = new double[0];
  private int ends;
  private double loadAtZero;
  private double heaviest;
  private double heaviestAngle;

  void reset(int mostArcs) {
    ends = 0;
    loadAtZero = 0;
    if (2 * mostArcs >= angles.length) {
      angles = new double[4 * mostArcs + 1];
      changes = new double[angles.length];
      nextInBucket = new int[angles.length];
      firstInBucket = new int[angles.length];
      gains = new double[angles.length];
      losses = new double[angles.length];
    }
  }

  /// Adds the arc of the unit vectors whose product with (x, y) is at least `along`.
  void add(double x, double y, double along, double weight) {
    double squaredLength = x * x + y * y;
    double squaredAcross = squaredLength - along * along;
    if (squaredAcross <= DEGENERATE * squaredLength) {
      loadAtZero += along <= 0 ? weight : 0;
      return;
    }
    double across = Math.sqrt(squaredAcross);
    double enter = pseudoAngle(x * along + y * across, y * along - x * across);
    double leave = pseudoAngle(x * along - y * across, y * along + x * across);
    loadAtZero += weight * below(leave, enter);
    angles[ends] = enter;
    changes[ends] = weight;
    angles[ends + 1] = leave;
    changes[ends + 1] = -weight;
    ends += 2;
  }

  /// The greatest load of any direction, or `floor` if that is more. An arc holds its start but not
  /// its end.
  double heaviest(double floor) {
    int buckets = ends + 1;
    deal(buckets);
    heaviest = Math.max(floor, loadAtZero);
    heaviestAngle = 0;
    double load = loadAtZero;
    for (int bucket = 0; bucket < buckets; bucket++) {
      if (load + gains[bucket] > heaviest) {
        search(bucket, load);
      }
      load += gains[bucket] - losses[bucket];
    }
    return heaviest;
  }

  /// The unit vector that was last found to be above the floor.
  double[] direction() {
    double y = 1 - Math.abs(2 - heaviestAngle);
    double x = Math.copySign(1 - Math.abs(y), 2 - heaviestAngle);
    double length = Math.sqrt(x * x + y * y);
    return new double[] {x / length, y / length};
  }

  private void deal(int buckets) {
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

  private void search(int bucket, double loadBefore) {
    for (int end = firstInBucket[bucket]; end >= 0; end = nextInBucket[end]) {
      double load = loadBefore;
      for (int other = firstInBucket[bucket]; other >= 0; other = nextInBucket[other]) {
        load += changes[other] * (1 - below(angles[end], angles[other]));
      }
      if (load > heaviest) {
        heaviest = load;
        heaviestAngle = angles[end];
      }
    }
  }

  /// Grows anticlockwise from straight down, by between 1/2 and 1 for each radian.
  private static double pseudoAngle(double x, double y) {
    return 2 - Math.copySign(1 - y / (Math.abs(x) + Math.abs(y)), x);
  }
}
