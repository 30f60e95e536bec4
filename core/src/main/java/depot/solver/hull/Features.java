package depot.solver.hull;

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
  private int size;
  private int farthest;
  private double energy;

  Features(Objective objective) {
    this.objective = objective;
    this.radius = objective.radius();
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
    weights[size] = objective.weights().get(weightSlots[size]);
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
    site.frame = site.frame.moved(step * east / length, step * north / length);
    return step;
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
