package depot.solver.cover;

import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.search.AngularSweep;
import depot.spatial.Slack;
import depot.spatial.Vec;
import java.util.Arrays;
import java.util.SplittableRandom;

/// Places a site anywhere, by an [AngularSweep].
///
/// A ball with the target on its boundary turns about the target. It covers each weighted drop
/// along one arc, so the sweep finds the position with the most weight. In two dimensions that is
/// optimal; in more, the ball turns in a random plane through the site. The site then moves towards
/// the target, to leave slack on both sides.
public final class SweepPlacer implements SitePlacer {

  private final Space space;
  private final SplittableRandom random;
  private final AngularSweep arcs = new AngularSweep();
  private double[] target = {};
  private double[] normal = {};
  private double radius;
  private MovePolicy policy = MovePolicy.MAX_SLACK;

  public SweepPlacer(Space space, SplittableRandom random) {
    this.space = space;
    this.random = random;
  }

  @Override
  public void setTarget(double[] target, double radius, MovePolicy policy) {
    this.target = target;
    this.policy = policy;
    this.radius = radius * Slack.STRICTLY_INSIDE;
    normal = Vec.normal(space, target);
  }

  @Override
  public WeightedPosition place(double[] site, WeightedOffsets weighted, long toBeat) {
    double[] forward = Vec.unit(Vec.rejection(Vec.plus(site, -1, target), normal));
    var sideways = new double[target.length];
    Arrays.setAll(sideways, _ -> random.nextDouble() - 0.5);
    sideways = Vec.unit(Vec.rejection(Vec.rejection(sideways, normal), forward));
    // On the sphere, the points at one chord from the target form a circle about a point below it.
    double depth = space == Space.GEO ? radius * radius / (2 * Sphere.RADIUS_METRES) : 0;
    double[] circleCentre = Vec.scaled(normal, -depth);
    double circleRadius = Math.sqrt(Math.max(0, radius * radius - depth * depth));
    double[] direction = bestDirection(weighted, circleCentre, circleRadius, forward, sideways);
    double[] offset =
        Vec.plus(
            Vec.plus(circleCentre, circleRadius * direction[0], forward),
            circleRadius * direction[1],
            sideways);
    long weight = weighted.weightWithin(offset, radius / Slack.STRICTLY_INSIDE, toBeat);
    if (weight <= toBeat) {
      return new WeightedPosition(site, weight);
    }
    double[] at = Vec.plus(target, 1 - policy.centring * freeTravel(weighted, offset) / 2, offset);
    return new WeightedPosition(Vec.project(space, at), weight);
  }

  @Override
  public double[] nearestToTarget() {
    return target;
  }

  /// The best direction from the circle's centre, forward and sideways, on the site's half circle.
  private double[] bestDirection(
      WeightedOffsets weighted,
      double[] circleCentre,
      double circleRadius,
      double[] forward,
      double[] sideways) {
    arcs.reset(weighted.size());
    double squares = circleRadius * circleRadius - radius * radius;
    for (int drop = 0; drop < weighted.size(); drop++) {
      arcs.add(
          weighted.dot(drop, forward),
          weighted.dot(drop, sideways),
          (weighted.squaredChord(drop, circleCentre) + squares) / (2 * circleRadius),
          weighted.weight(drop));
    }
    return arcs.bestNearXAxis(1 + policy.costPerRadius, policy.centring);
  }

  /// What share of the way to the target a ball can move before it uncovers a weighted drop.
  private double freeTravel(WeightedOffsets weighted, double[] offset) {
    double square = Vec.dot(offset, offset);
    double travel = 1;
    for (int drop = 0; drop < weighted.size(); drop++) {
      double slack = (radius * radius - weighted.squaredChord(drop, offset)) / square;
      if (slack >= 0) {
        double along = 1 - weighted.dot(drop, offset) / square;
        travel = Math.min(travel, along + Math.sqrt(along * along + slack));
      }
    }
    return travel;
  }
}
