package depot.bound;

import depot.geometry.Points;
import depot.plan.Certificate;
import depot.spatial.KdTree;
import depot.spatial.Rounding;
import depot.spatial.Slack;
import depot.spatial.Vectors;
import java.util.Arrays;

/// The simplest certificate: k+1 drops of weight 1. Two of them must share a site, so half the
/// least distance between any two is a lower bound.
public final class Witnesses {
  private Witnesses() {}

  /// Proves nothing, with a bound of zero, unless there are more than k distinct drops.
  public static Certificate of(Points drops, int k) {
    double bound = drops.size() > k ? Rounding.boundDown(leastDistance(drops) / 2) : 0;
    if (bound == 0) {
      return Certificate.none(drops.space());
    }
    var weights = new long[drops.size()];
    Arrays.fill(weights, 1);
    return new Certificate(drops, weights, bound);
  }

  /// Chords find the closest pair up to rounding; every pair that close is then measured properly.
  private static double leastDistance(Points drops) {
    Vectors vectors = Vectors.of(drops);
    double[] values = vectors.values();
    var tree = new KdTree(vectors);
    double leastSquare = Double.POSITIVE_INFINITY;
    for (int drop = 0; drop < drops.size(); drop++) {
      int nearest = tree.nearestExcept(values, vectors.offset(drop), drop);
      leastSquare =
          Math.min(leastSquare, vectors.squaredChord(nearest, values, vectors.offset(drop)));
    }
    double reach = Slack.widen(drops.space(), Math.sqrt(leastSquare), Slack.FEW_OPERATIONS);
    double[] least = {Double.POSITIVE_INFINITY};
    for (int drop = 0; drop < drops.size(); drop++) {
      int one = drop;
      tree.within(
          values,
          vectors.offset(one),
          reach,
          other -> {
            if (other != one) {
              least[0] = Math.min(least[0], drops.distance(one, drops, other));
            }
          });
    }
    return least[0];
  }
}
