package depot.solver.capacity;

import depot.search.cells.AllowedPlaces;
import depot.search.cells.Openings;
import depot.spatial.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/// A depot of a [SupplyAnnealer]. It supplies cells within its capacity, and keeps near its
/// [RimDrops]. For one thread at a time.
final class SoftDepot {
  private static final int PROPOSALS = 10;
  private static final double TARGET_ACCEPTANCE = 0.3;
  private static final double FIRST_STEP_RADII = 0.06;

  /// Of the longest step.
  private static final double MIN_STEP_SHARE = 0.1;

  /// A walk ends within this many steps of where it began.
  private static final double RANGE_STEPS = 2;

  /// A cell that can change the cost by less than this share of the temperature is ignored.
  private static final double NEGLIGIBLE = 0.004;

  /// What one thread needs.
  record Tools(Catchment.Scratch scratch, SplittableRandom random) {
    Tools(SplittableRandom random) {
      this(new Catchment.Scratch(), random);
    }
  }

  double[] site;

  /// It may be null where there are no candidates.
  Openings.@Nullable Opening opening;

  Catchment demand;
  final List<RimDrops.Pull> pulls = new ArrayList<>();

  /// What it saves of the cost of the rim's drops.
  double premium;

  /// As a mass.
  private double capacity;

  private final double[] values = new double[2];
  private double stepRadii = FIRST_STEP_RADII;

  SoftDepot(double[] site, double capacity, SoftSupply demand) {
    this.site = site;
    this.capacity = capacity;
    this.demand = new Catchment(demand);
  }

  /// What its shares saved when it chose them.
  double worth() {
    return values[0] + premium;
  }

  /// What they were worth at the cells' prices then.
  double earnings() {
    return values[1];
  }

  /// Chooses its shares.
  SoftDepot fill(Tools tools) {
    Arrays.fill(values, 0);
    demand.fill(site, capacity, tools.scratch, values);

    return this;
  }

  /// Chooses its shares again, where it stands.
  void refill(Tools tools) {

    fill(tools).demand.supply();
  }

  /// Moves by Metropolis steps at its present price, against the cells on its rim that need it.
  ///
  /// @param capacityAt gives the capacity of a further depot at an allowed place; 0 if it takes
  ///   none
  void walk(
      double radius,
      double maxStepRadii,
      AllowedPlaces places,
      ToDoubleFunction<double[]> capacityAt,
      double temperature,
      Tools tools) {
    double[] start = site;
    double step = stepRadii * radius;
    if (!places.isAnywhere()) {
      step = Math.max(step, Math.min(radius, chord(start, places.nearestOther(start, start))));
    }

    demand.gatherRim(site, RANGE_STEPS * step, (float) (NEGLIGIBLE * temperature), tools.scratch);

    double cost = cost(site, capacity, tools);
    int accepted = 0;
    for (int proposal = 0; proposal < PROPOSALS; proposal++) {
      double[] moved = places.displaced(site, step, tools.random);
      if (chord(start, moved) <= RANGE_STEPS * step) {
        double there = capacityAt.applyAsDouble(moved);
        double after = there > 0 ? cost(moved, there, tools) : cost;
        if (after < cost
            || (after > cost && after - cost < temperature * tools.random.nextExponential())) {
          site = moved;
          capacity = there;
          cost = after;
          accepted++;
        }
      }
    }
    stepRadii =
        Math.clamp(
            stepRadii * (1 + (double) accepted / PROPOSALS - TARGET_ACCEPTANCE),
            MIN_STEP_SHARE * maxStepRadii,
            maxStepRadii);
    pulls.clear();
    fill(tools).demand.supply();
  }

  private double cost(double[] at, double capacityThere, Tools tools) {
    double sum = demand.cost(at, tools.scratch) - demand.price() * capacityThere;
    for (RimDrops.Pull pull : pulls) {
      sum += pull.cost(at);
    }
    return sum;
  }

  private static double chord(double[] a, double[] b) {
    return Math.sqrt(Vectors.squaredChord(a, 0, b, 0, 3));
  }
}
