package depot.workload;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.NearestNeighbourIndex;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.SplittableRandom;

/// Drops that fall where none has fallen before. Not safe to share between threads.
///
/// It knows the earlier drops only by a plan for them: all lie within its radius of its sites. A
/// place that is n+1 radii from every site is therefore at least n radii from every drop.
public final class NewPlaces {
  private static final int MAX_EVENT_DROPS = 5;
  private static final double EVENT_SPREAD_RADII = 0.25;
  private static final double MAX_DISTANCE_RADII = 100;

  private static final int MIN_AREA_DROPS = 3;
  private static final int MAX_AREA_DROPS = 8;
  private static final double AREA_SPREAD_RADII = 2;

  /// With few sites on the sphere, there may be no room. The best of this many tries is then taken.
  private static final int MAX_TRIES = 10_000;

  private final Space space;
  private final double radius;
  private final SplittableRandom random;

  /// The plan's sites, and the drops that have been made since.
  private Points occupied;

  public NewPlaces(Points sites, double radius, long seed) {
    this.space = sites.space();
    this.radius = radius;
    this.random = RandomStreams.random(seed, -3, 0);
    this.occupied = sites;
  }

  /// One to five drops together, 1 to 100 radii from any earlier drop. Short distances are the more
  /// likely.
  public Points event() {
    return scatter(1 + random.nextInt(MAX_EVENT_DROPS), EVENT_SPREAD_RADII);
  }

  /// A few drops, scattered over a new area that is four radii wide.
  public Points area() {
    return scatter(random.nextInt(MIN_AREA_DROPS, MAX_AREA_DROPS + 1), AREA_SPREAD_RADII);
  }

  private Points scatter(int count, double spreadRadii) {
    Points centre = emptyPlace(2 + spreadRadii);
    var builder = new Points.Builder(space);
    for (int drop = 0; drop < count; drop++) {
      builder.addAll(step(centre, spreadRadii * Math.sqrt(random.nextDouble())));
    }
    Points drops = builder.build();
    occupied = occupied.concat(drops);
    return drops;
  }

  private Points emptyPlace(double minRadii) {
    var index = new NearestNeighbourIndex(occupied);
    double wanted =
        minRadii * StrictMath.pow(MAX_DISTANCE_RADII / 2 / minRadii, random.nextDouble());
    Points best = occupied.select(0);
    for (int tries = 0; tries < MAX_TRIES && index.distance(best, 0) < wanted * radius; tries++) {
      Points from = occupied.select(random.nextInt(occupied.size()));
      Points place = step(from, wanted * (1 + random.nextDouble() / 2));
      best = index.distance(place, 0) > index.distance(best, 0) ? place : best;
    }
    return best;
  }

  /// A point in a random direction. On the sphere, a long step falls somewhat short.
  private Points step(Points from, double radii) {
    double[] at = Vectors.of(from).values();
    var direction = new double[at.length];
    Arrays.setAll(direction, _ -> random.nextGaussian());
    double[] tangent = space == Space.GEO ? Vec.rejection(direction, Vec.unit(at)) : direction;
    double[] to = Vec.plus(at, space.toChord(radii * radius), Vec.unit(tangent));
    return new Vectors(to.length, to).locate(space);
  }
}
