package depot.solver;

import java.util.SplittableRandom;

/// Places a site at one of some given points, drops or candidates, by trying those that cover the
/// hole: all of them if they are few, and otherwise those nearest to where the site stands.
final class PlaceScan implements Placer {
  private static final int TRIES = 64;

  private final WorkingSet places;
  private final SplittableRandom random;
  private final Ints near = new Ints();
  private double[] hole = {};
  private double radius;

  PlaceScan(WorkingSet places, SplittableRandom random) {
    this.places = places;
    this.random = random;
  }

  @Override
  public void aim(double[] hole, double radius, Manner manner) {
    this.hole = hole;
    this.radius = radius;
    places.bucketsNear(hole, radius, near);
    for (int i = near.size() - 1; i >= 0; i--) {
      if (places.bucket(near.get(i)).nearestTo(hole) > radius) {
        near.removeAt(i);
      }
    }
  }

  @Override
  public double[] nearest() {
    WorkingSet.Place place = places.nearest(hole);
    return Arrows.at(place.bucket().vectors(), place.index());
  }

  @Override
  public Placement place(double[] site, Stakes stakes, long toBeat) {
    near.sortBy(index -> Arrows.squaredChord(places.bucket(index).centre(), site));
    var best = new Placement(site, toBeat);
    var offset = new double[hole.length];
    int tries = 0;
    for (int i = 0; i < near.size() && tries < TRIES; i++) {
      Bucket bucket = places.bucket(near.get(i));
      double[] values = bucket.vectors().values();
      int first = random.nextInt(bucket.size());
      for (int n = 0; n < bucket.size(); n++) {
        int drop = (first + n) % bucket.size();
        if (bucket.squaredChord(drop, hole) <= radius * radius) {
          tries++;
          for (int component = 0; component < offset.length; component++) {
            offset[component] = values[drop * offset.length + component] - hole[component];
          }
          long weight = stakes.weightWithin(offset, radius, best.weight());
          if (weight > best.weight()) {
            best = new Placement(Arrows.at(bucket.vectors(), drop), weight);
          }
        }
      }
    }
    return best;
  }
}
