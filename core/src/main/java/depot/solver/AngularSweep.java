package depot.solver;

import depot.geometry.Space;
import depot.geometry.Sphere;
import java.util.Arrays;
import java.util.SplittableRandom;

/// Places a site anywhere, by the angular sweep of Chazelle and Lee.
///
/// A ball with the hole on its rim swings round the hole. It covers each stake along one arc of its
/// way, so sorting the arcs' ends finds the heaviest position. In two dimensions that is the best
/// there is; in more, the ball swings in a random plane through the site. The site then steps
/// towards the hole, to leave room on both sides.
final class AngularSweep implements Placer {
  private static final double INSIDE = 1 - 1e-7;
  private static final double TICKS = 1 << 28;

  private final Space space;
  private final SplittableRandom random;
  private long[] events = new long[256];
  private double[] hole = {};
  private double[] up = {};
  private double radius;
  private Manner manner = Manner.BOLD;

  AngularSweep(Space space, SplittableRandom random) {
    this.space = space;
    this.random = random;
  }

  @Override
  public void aim(double[] hole, double radius, Manner manner) {
    this.hole = hole;
    this.manner = manner;
    this.radius = radius * INSIDE;
    up = Arrows.normal(space, hole);
  }

  @Override
  public Placement place(double[] site, Stakes stakes, long toBeat) {
    double[] ahead = Arrows.unit(Arrows.across(Arrows.plus(site, -1, hole), up));
    var aside = new double[hole.length];
    Arrays.setAll(aside, _ -> random.nextDouble() - 0.5);
    aside = Arrows.unit(Arrows.across(Arrows.across(aside, up), ahead));
    // On the sphere, the places at one chord from the hole form a circle round a point below it.
    double depth = space == Space.GEO ? radius * radius / (2 * Sphere.RADIUS_METRES) : 0;
    double[] hub = Arrows.scaled(up, -depth);
    double arm = Math.sqrt(Math.max(0, radius * radius - depth * depth));
    double sine = heaviestSine(stakes, hub, arm, ahead, aside);
    double[] offset =
        Arrows.plus(Arrows.plus(hub, arm * Math.sqrt(1 - sine * sine), ahead), arm * sine, aside);
    long weight = stakes.weightWithin(offset, radius / INSIDE, toBeat);
    if (weight <= toBeat) {
      return new Placement(site, weight);
    }
    double[] at = Arrows.plus(hole, 1 - manner.boldness * room(stakes, offset) / 2, offset);
    return new Placement(Arrows.grounded(space, at), weight);
  }

  @Override
  public double[] nearest() {
    return hole;
  }

  /// Sweeps the half circle on the site's side, along which the sine of the angle rises.
  private double heaviestSine(
      Stakes stakes, double[] hub, double arm, double[] ahead, double[] aside) {
    if (events.length < 2 * stakes.size() + 1) {
      events = new long[4 * stakes.size()];
    }
    int count = 0;
    for (int stake = 0; stake < stakes.size(); stake++) {
      // Covered where a·cos + b·sin ≥ c.
      double a = stakes.dot(stake, ahead);
      double b = stakes.dot(stake, aside);
      double c = (stakes.squaredChord(stake, hub) + arm * arm - radius * radius) / (2 * arm);
      double square = a * a + b * b;
      if (square > c * c) {
        double half = Math.sqrt(square - c * c);
        if (a * c + b * half > 0) {
          events[count++] = event((b * c - a * half) / square, stakes.weight(stake));
        }
        if (a * c - b * half > 0) {
          events[count++] = event((b * c + a * half) / square, -stakes.weight(stake));
        }
      }
    }
    events[count++] = event(1, 0);
    Arrays.sort(events, 0, count);
    double best = 0;
    double toll = 1 + manner.toll;
    double heaviest = Double.NEGATIVE_INFINITY;
    double from = -1;
    long weight = 0;
    for (int i = 0; i < count; i++) {
      double to = (events[i] >> 32) / TICKS;
      double nearest = Math.max(from, Math.min(to, 0));
      double middle = nearest + manner.boldness * ((from + to) / 2 - nearest);
      if (to > from && weight - toll * Math.abs(middle) > heaviest) {
        heaviest = weight - toll * Math.abs(middle);
        best = middle;
      }
      weight += (int) events[i];
      from = to;
    }
    return best;
  }

  private static long event(double sine, int change) {
    return (long) (sine * TICKS) << 32 | Integer.toUnsignedLong(change);
  }

  /// How much of the way to the hole a ball can go before it loses a stake.
  private double room(Stakes stakes, double[] offset) {
    double square = Arrows.dot(offset, offset);
    double room = 1;
    for (int stake = 0; stake < stakes.size(); stake++) {
      double spare = (radius * radius - stakes.squaredChord(stake, offset)) / square;
      if (spare >= 0) {
        double along = 1 - stakes.dot(stake, offset) / square;
        room = Math.min(room, along + Math.sqrt(along * along + spare));
      }
    }
    return room;
  }
}
