package depot.solver.capacity;

import depot.search.IntList;
import depot.search.cells.CellBalls;
import depot.search.cells.Clamp;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// What share of each counted cell the depots supply, and what the rest costs.
///
/// The cost is an augmented Lagrangian: half the cell's stiffness times the square of its *need*,
/// which is its unsupplied share plus a multiplier. Costs are in units of one site's worth, and
/// masses in units of the greatest capacity.
///
/// Threads update the needs without locks. A lost update only misleads the search until the next
/// [#reset].
final class SoftSupply {
  private static final float MULTIPLIER_GAIN = 0.1f;

  /// A greater multiplier would reward supplying a cell twice, so its stiffness grows instead.
  private static final float MAX_MULTIPLIER = 0.1f;

  /// A boost grows at its full rate while this share of a cell is unsupplied.
  private static final float SHORTFALL_FOR_FULL_GROWTH = 0.1f;

  /// A shortage of capacity is spread thinly over a whole town, so it counts this much more.
  private static final float URGENCY_OF_MASS = 3f;

  /// A boost stops growing at the greatest price, so a cell that is left out stays around that.
  private static final float NEAR_MAX_PRICE = 0.8f;

  private static final float MAX_BOOST = 1e4f;

  /// The settings of one round.
  ///
  /// @param radius a chord
  /// @param blur widens every rim, as a share of the radius
  /// @param maxPrice no mass costs more, since it would be left out instead
  /// @param growth the most that a boost grows by, as a share of itself
  /// @param fade what it falls by
  record Terms(
      double radius,
      float blur,
      float cellStiffness,
      float massStiffness,
      float maxPrice,
      float growth,
      float fade) {}

  final CellBalls cells;
  final float[] masses;
  final float[] needs;
  final float[] stiffnesses;
  private final float[] multipliers;

  /// Each cell's stiffness is this many times the usual one, since it has often been short.
  private final float[] boosts;

  /// How many cells each stands for. An island of few cells needs its depot as much as any place.
  private final float[] importances;

  private Terms terms = new Terms(1, 1, 1, 0, 0, 0, 0);

  /// @param unit the weight of a mass of 1, in thousandths
  SoftSupply(CellBalls cells, double unit) {
    this.cells = cells;
    masses = new float[cells.size()];
    needs = new float[cells.size()];
    stiffnesses = new float[cells.size()];
    multipliers = new float[cells.size()];
    boosts = new float[cells.size()];
    Arrays.fill(boosts, 1);
    importances = boosts.clone();
    for (int cell = 0; cell < masses.length; cell++) {
      masses[cell] = (float) (cells.weight(cell) / unit);
    }
  }

  /// Makes the cells within any chord about equally stiff together.
  void balance(double chord, ParallelLoop loop) {
    loop.forEach(
        cells.size(),
        IntList::new,
        (near, cell) -> {
          cells.near(cells.centre(cell), chord, 0, near);
          importances[cell] = 1f / near.size();
        });
    loop.countWork(300L * cells.size());
  }

  /// Takes over what has been learnt about the parents of its cells.
  SoftSupply continuing(SoftSupply earlier) {
    int[] parents = cells.boxes().parents();
    var counts = new int[earlier.cells.size()];
    IntStream.of(parents).forEach(cell -> counts[cell]++);
    for (int part = 0; part < parents.length; part++) {
      multipliers[part] = earlier.multipliers[parents[part]];
      needs[part] = multipliers[part];
      boosts[part] = earlier.boosts[parents[part]];
      importances[part] =
          earlier.importances[parents[part]] / (float) Math.sqrt(counts[parents[part]]);
    }
    return this;
  }

  /// Adjusts the multipliers and boosts to the needs, and takes all supply away.
  void reset(Terms next) {
    for (int cell = 0; cell < needs.length; cell++) {
      float forMass = next.massStiffness * masses[cell];
      float usual = next.cellStiffness * importances[cell] + forMass;
      float limit = MAX_MULTIPLIER * forMass / usual;
      float moved = multipliers[cell] + MULTIPLIER_GAIN * (needs[cell] - multipliers[cell]);
      float shortfall =
          stiffnesses[cell] * needs[cell] < next.maxPrice * masses[cell]
              ? (moved - limit) / MULTIPLIER_GAIN
              : 0;
      float growth =
          next.growth
              * Math.max(
                  0,
                  Math.min(
                      shortfall
                          * (1 + URGENCY_OF_MASS * forMass / usual)
                          / SHORTFALL_FOR_FULL_GROWTH,
                      1));
      boosts[cell] = Math.max(1, Math.min(boosts[cell] * (1 + growth - next.fade), MAX_BOOST));
      stiffnesses[cell] = boosts[cell] * usual;
      multipliers[cell] =
          Math.max(
              0,
              Math.min(moved, Math.min(limit, next.maxPrice * masses[cell] / stiffnesses[cell])));
      needs[cell] = 1 + multipliers[cell];
    }
    terms = next;
  }

  Terms terms() {
    return terms;
  }

  /// What a whole cell is worth at the margin.
  double price(int cell) {
    return Clamp.between(0, stiffnesses[cell] * needs[cell], terms.maxPrice * masses[cell]);
  }

  /// Whether a cell that is not meant to be left out has next to no supply.
  boolean hasHole() {
    return IntStream.range(0, needs.length)
        .anyMatch(cell ->
            needs[cell] - multipliers[cell] > 0.999
                && stiffnesses[cell] * needs[cell] < terms.maxPrice * masses[cell]);
  }

  /// The mass that is unsupplied, beyond a share of each cell.
  double massLacking(double excused) {
    return IntStream.range(0, needs.length)
        .mapToDouble(cell -> masses[cell] * Math.max(0, needs[cell] - multipliers[cell] - excused))
        .sum();
  }

  /// The mass that is unsupplied because it costs too little.
  double massLeftOut() {
    double sum = 0;
    for (int cell = 0; cell < needs.length; cell++) {
      if (stiffnesses[cell] * needs[cell] >= NEAR_MAX_PRICE * terms.maxPrice * masses[cell]) {
        sum += masses[cell] * Math.max(0, needs[cell] - multipliers[cell]);
      }
    }
    return sum;
  }

  /// The middles of some cells, drawn in proportion to their price times their need.
  Stream<double[]> draw(int count, SplittableRandom random) {
    var sums = new double[needs.length];
    double sum = 0;
    for (int cell = 0; cell < sums.length; cell++) {
      sum += price(cell) * needs[cell];
      sums[cell] = sum;
    }
    return random
        .doubles(sums.length == 0 ? 0 : count)
        .mapToInt(share -> Arrays.binarySearch(sums, share * sums[sums.length - 1]))
        .mapToObj(found -> cells.centre(found < 0 ? -found - 1 : found));
  }
}
