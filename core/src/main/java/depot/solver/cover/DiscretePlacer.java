package depot.solver.cover;

import depot.search.IntList;
import depot.solver.index.BucketIndex;
import depot.solver.index.DropBucket;
import depot.spatial.Vec;
import java.util.SplittableRandom;

/// Places a site at one of some given points, drops or candidates, by trying those that cover the
/// target: all of them if they are few, and otherwise those nearest to where the site stands.
public final class DiscretePlacer implements SitePlacer {
  private static final int MAX_TRIES = 64;

  private final BucketIndex positions;
  private final SplittableRandom random;
  private final IntList near = new IntList();
  private double[] target = {};
  private double radius;

  public DiscretePlacer(BucketIndex positions, SplittableRandom random) {
    this.positions = positions;
    this.random = random;
  }

  @Override
  public void setTarget(double[] target, double radius, MovePolicy policy) {
    this.target = target;
    this.radius = radius;
    positions.bucketsNear(target, radius, near);
    for (int i = near.size() - 1; i >= 0; i--) {
      if (positions.bucket(near.get(i)).minChordFrom(target) > radius) {
        near.removeAt(i);
      }
    }
  }

  @Override
  public double[] nearestToTarget() {
    BucketIndex.DropRef place = positions.nearest(target);
    return Vec.at(place.bucket().vectors(), place.index());
  }

  @Override
  public WeightedPosition place(double[] site, WeightedOffsets weighted, long toBeat) {
    near.sortBy(index -> Vec.squaredChord(positions.bucket(index).centre(), site));
    var best = new WeightedPosition(site, toBeat);
    var offset = new double[target.length];
    int tries = 0;
    for (int i = 0; i < near.size() && tries < MAX_TRIES; i++) {
      DropBucket bucket = positions.bucket(near.get(i));
      double[] values = bucket.vectors().values();
      int first = random.nextInt(bucket.size());
      for (int n = 0; n < bucket.size(); n++) {
        int drop = (first + n) % bucket.size();
        if (bucket.squaredChord(drop, target) <= radius * radius) {
          tries++;
          for (int component = 0; component < offset.length; component++) {
            offset[component] = values[drop * offset.length + component] - target[component];
          }
          long weight = weighted.weightWithin(offset, radius, best.weight());
          if (weight > best.weight()) {
            best = new WeightedPosition(Vec.at(bucket.vectors(), drop), weight);
          }
        }
      }
    }
    return best;
  }
}
