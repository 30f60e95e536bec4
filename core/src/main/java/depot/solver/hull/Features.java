package depot.solver.hull;

import depot.spatial.Vec;
import java.util.SplittableRandom;

/// The points of one site's Voronoi cell that cost energy, in the site's tangent plane, and the
/// step that lowers their cost. One instance is filled again and again.
///
/// A feature on the cell's boundary moves when the site does. Its *leverage* is the share of the
/// site's step towards it by which its distance falls.
final class Features {
  private static final int CAPACITY = 256;
  private static final double MAX_STEP_RADII = 1.0 / 3;

  /// This share of the Hessian's trace is added to its diagonal.
  private static final double TRACE_DAMPING = 0.02;

  private static final int MAX_LINE_SEARCH_STEPS = 4;
  private static final double LINE_SEARCH_TOLERANCE = 0.05;

  /// A warm start is short of sites, and would give a remote cluster one where it needs two: its
  /// few rim points weigh little in a sum. So they weigh this much more beyond the radius.
  private static final double WARM_RIM_WEIGHT_FACTOR = 10;

  /// A held site slides along the limit of its range from this share of it on.
  private static final double SLIDING_SHARE = 0.98;

  private final double[] distances = new double[CAPACITY];
  private final double[] towardsEast = new double[CAPACITY];
  private final double[] towardsNorth = new double[CAPACITY];
  private final double[] leverages = new double[CAPACITY];
  private final double[] weights = new double[CAPACITY];
  private final int[] weightSlots = new int[CAPACITY];
  private final double[] vector = new double[3];
  private final Objective objective;
  private final double radius;
  private final double freeRadius;
  private final double rimFactor;
  private int size;
  private int farthest;
  private double energy;

  Features(Objective objective) {
    this.objective = objective;
    this.radius = objective.radius();
    this.rimFactor = objective.moves().applies() ? WARM_RIM_WEIGHT_FACTOR : 1;
    this.freeRadius = objective.freeRadius();
  }

  void clear() {
    size = 0;
    farthest = 0;
    energy = 0;
  }

  /// @param share one over the number of sites that count this feature
  void add(Frame site, double east, double north, double leverage, double share) {
    if (size == CAPACITY) {
      return;
    }
    double distance = Math.sqrt(east * east + north * north);
    site.lift(east, north, vector);
    weightSlots[size] = objective.weights().slotOf(vector);
    weights[size] = objective.weights().get(weightSlots[size]) * (share == 1 ? rimFactor : 1);
    distances[size] = distance;
    towardsEast[size] = east / distance;
    towardsNorth[size] = north / distance;
    leverages[size] = leverage;
    energy += share * cost(size);
    farthest = distance > distances[farthest] ? size : farthest;
    size++;
  }

  private double cost(int feature) {
    double inBand = distances[feature] - freeRadius;
    double beyond = distances[feature] - radius;
    return inBand * inBand + (beyond > 0 ? weights[feature] * beyond * beyond : 0);
  }

  boolean isEmpty() {
    return size == 0;
  }

  double energy() {
    return energy / (objective.band() * objective.band());
  }

  double maxDistance() {
    return size == 0 ? 0 : distances[farthest];
  }

  int farthestWeightSlot() {
    return weightSlots[farthest];
  }

  Frame farthest(Frame site) {
    return position(site, farthest);
  }

  /// A random feature, with a strong bias to the costly ones.
  Frame sampleCostly(Frame site, SplittableRandom random) {
    int chosen = 0;
    double maxScore = 0;
    for (int i = 0; i < size; i++) {
      double score = random.nextDouble() * cost(i);
      if (score > maxScore) {
        maxScore = score;
        chosen = i;
      }
    }
    return position(site, chosen);
  }

  private Frame position(Frame site, int feature) {
    return site.moved(
        distances[feature] * towardsEast[feature], distances[feature] * towardsNorth[feature]);
  }

  /// Moves the site by one damped Gauss-Newton step, and returns its length.
  ///
  /// @param overRelaxation multiplies the step
  /// @param minDamping is added to the Hessian's diagonal
  double step(Site site, double overRelaxation, double minDamping) {
    double pullEast = 0;
    double pullNorth = 0;
    double eastEast = 0;
    double eastNorth = 0;
    double northNorth = 0;
    double damping = minDamping;
    for (int i = 0; i < size; i++) {
      double beyond = distances[i] - radius;
      double weight = beyond > 0 ? weights[i] : 0;
      double pull = (distances[i] - freeRadius + weight * beyond) * leverages[i];
      double stiffness = (1 + weight) * leverages[i] * leverages[i];
      pullEast += pull * towardsEast[i];
      pullNorth += pull * towardsNorth[i];
      eastEast += stiffness * towardsEast[i] * towardsEast[i];
      eastNorth += stiffness * towardsEast[i] * towardsNorth[i];
      northNorth += stiffness * towardsNorth[i] * towardsNorth[i];
      damping += pull / distances[i];
    }
    damping += TRACE_DAMPING * (eastEast + northNorth);
    eastEast += damping;
    northNorth += damping;
    double determinant = eastEast * northNorth - eastNorth * eastNorth;
    double east = (northNorth * pullEast - eastNorth * pullNorth) / determinant;
    double north = (eastEast * pullNorth - eastNorth * pullEast) / determinant;
    double length = Math.sqrt(east * east + north * north);
    if (!(length > 1e-9 * radius)) {
      return 0;
    }
    double maxStep = Math.min(length, MAX_STEP_RADII * radius / overRelaxation);
    double step = overRelaxation * lineSearch(east / length, north / length, maxStep, damping);
    double stepEast = step * east / length;
    double stepNorth = step * north / length;
    if (objective.moves().applies()) {
      var model = new Quadratic(pullEast, pullNorth, eastEast, eastNorth, northNorth);
      return stepAtPrice(site, stepEast, stepNorth, model, damping);
    }
    site.frame = site.frame.moved(stepEast, stepNorth);
    return step;
  }

  /// The Gauss-Newton model of the cost around a site: half its gradient, and half its Hessian.
  private record Quadratic(
      double pullEast, double pullNorth, double eastEast, double eastNorth, double northNorth) {
    double pull(double east, double north) {
      return pullEast * east + pullNorth * north;
    }

    double stiffness(double east, double north) {
      return eastEast * east * east + 2 * eastNorth * east * north + northNorth * north * north;
    }

    double gain(double east, double north) {
      return 2 * pull(east, north) - stiffness(east, north);
    }
  }

  /// Takes a step, but holds a site near its origin unless leaving gains the [MovePrice].
  private double stepAtPrice(
      Site site, double east, double north, Quadratic model, double damping) {
    MovePrice moves = objective.moves();
    Frame from = site.frame;
    Frame origin = moves.origin(site);
    double outEast = -from.east(origin.x, origin.y);
    double outNorth = -from.north(origin.x, origin.y, origin.z);
    double out = Math.sqrt(outEast * outEast + outNorth * outNorth);
    double hold = moves.holdDistance();
    double[] step = {east, north};
    if (!moves.hasMoved(site)
        && Vec.square(outEast + east) + Vec.square(outNorth + north) > hold * hold) {
      double[] held = {east, north};
      if (out > SLIDING_SHARE * hold) {
        double sign = model.pull(-outNorth, outEast) > 0 ? 1 / out : -1 / out;
        double alongEast = -sign * outNorth;
        double alongNorth = sign * outEast;
        double newton = model.pull(alongEast, alongNorth) / model.stiffness(alongEast, alongNorth);
        double slide = lineSearch(alongEast, alongNorth, Math.min(newton, hold / 2), damping);
        held = new double[] {slide * alongEast, slide * alongNorth};
      }
      double reach = Math.sqrt(Vec.square(outEast + held[0]) + Vec.square(outNorth + held[1]));
      double share = Math.min(1, hold / reach);
      held[0] = share * (outEast + held[0]) - outEast;
      held[1] = share * (outNorth + held[1]) - outNorth;
      double forgone = model.gain(east, north) - model.gain(held[0], held[1]);
      step = forgone < moves.price() * Vec.square(objective.band()) ? held : step;
    }
    site.frame = from.moved(step[0], step[1]);
    return Math.sqrt(step[0] * step[0] + step[1] * step[1]);
  }

  /// Shortens a step that would push other features beyond the radius, where they weigh more. It is
  /// Newton's method on the slope, kept within a bracket.
  private double lineSearch(double east, double north, double maxStep, double damping) {
    double step = maxStep;
    double low = 0;
    double high = maxStep;
    for (int iteration = 0; iteration < MAX_LINE_SEARCH_STEPS; iteration++) {
      double pull = -damping * step;
      double stiffness = damping;
      for (int i = 0; i < size; i++) {
        double rate = leverages[i] * (towardsEast[i] * east + towardsNorth[i] * north);
        double distance = distances[i] - rate * step;
        if (distance > freeRadius) {
          double weight = distance > radius ? weights[i] : 0;
          pull += rate * (distance - freeRadius + weight * (distance - radius));
          stiffness += rate * rate * (1 + weight);
        }
      }
      double next = step + pull / stiffness;
      if (Math.abs(next - step) < LINE_SEARCH_TOLERANCE * step || (iteration == 0 && pull > 0)) {
        return Math.min(next, maxStep);
      }
      low = pull > 0 ? step : low;
      high = pull > 0 ? high : step;
      step = next > low && next < high ? next : (low + high) / 2;
    }
    return step;
  }
}
