package depot.solver.capacity;

import java.util.Arrays;
import depot.search.cells.CellBalls;
import depot.search.cells.Clamp;
import depot.search.IntList;
import java.util.stream.IntStream;
import depot.search.cells.Tune;

/// What share of each counted cell the depots supply, and what the rest costs.
///
/// The cost is an augmented Lagrangian: half the cell's stiffness times the square of its *need*,
/// which is its unsupplied share plus a multiplier. Costs are in units of one site's worth, and
/// masses in units of the greatest capacity. Where weight may be left out, no mass costs more than one price.
///
/// Threads update the needs without locks. A lost update only misleads the search until the next
/// [#reset].
final class SoftSupply {
  /// A square's half side, over its half diagonal.
  private static final double RIM_PER_REACH = Tune.of("rim", 0.7);

  /// A wide cell of strays counts as if they were near its middle.
  private static final double MAX_REACH_RADII = 0.3;

  private static final double MULTIPLIER_GAIN = Tune.of("up", 0.3);

  /// Without it, the multipliers would be arbitrary where the depots have no room to spare.
  private static final double MULTIPLIER_FADE = Tune.of("fade", 0.02);

  final CellBalls cells;
  final double[] masses;
  final double[] stiffnesses;
  final double[] needs;
  private final double unit;
  private final double[] multipliers;
  private final double[] slopes;
  private double radius;
  private double blur;
  private double massStiffness;
  private double maxPrice;

  /// @param unit the weight of a mass of 1, in thousandths
  SoftSupply(CellBalls cells, double unit) {
    this.cells = cells;
    this.unit = unit;
    masses = Arrays.stream(cells.boxes().weights()).mapToDouble(weight -> weight / unit).toArray();
    stiffnesses = new double[cells.size()];
    needs = new double[cells.size()];
    multipliers = new double[cells.size()];
    slopes = new double[cells.size()];
  }

  /// The same for the parts of these cells, which share their prices.
  SoftSupply refinedTo(CellBalls parts) {
    var finer = new SoftSupply(parts, unit);
    int[] parents = parts.boxes().parents();
    var counts = new int[cells.size()];
    IntStream.of(parents).forEach(cell -> counts[cell]++);
    Arrays.setAll(finer.multipliers, part -> {
      int cell = parents[part];
      double own = stiffnesses[cell] - massStiffness * masses[cell];
      return multipliers[cell] == 0 ? 0 : multipliers[cell] * stiffnesses[cell] / (stiffnesses[cell] + (counts[cell] - 1) * own);
    });
    System.arraycopy(finer.multipliers, 0, finer.needs, 0, parts.size());
    return finer;
  }

  /// Moves the multipliers towards the needs, and takes all supply away.
  ///
  /// @param blur widens every rim, as a share of the radius
  /// @param cellStiffness that of a cell without mass
  void reset(double radius, double blur, double cellStiffness, double massStiffness, double maxPrice) {
    this.radius = radius;
    this.blur = blur * radius;
    this.massStiffness = massStiffness;
    this.maxPrice = maxPrice;
    for (int cell = 0; cell < needs.length; cell++) {
      double moved = (1 - MULTIPLIER_FADE) * multipliers[cell] + MULTIPLIER_GAIN * unsupplied(cell);
      double price = Clamp.between(0, moved * stiffnesses[cell], maxPrice * masses[cell]);
      stiffnesses[cell] = cellStiffness + massStiffness * masses[cell];
      multipliers[cell] = price / stiffnesses[cell];
      needs[cell] = 1 + multipliers[cell];
      slopes[cell] = 0.5 / (RIM_PER_REACH * Clamp.between(0, cells.reach(cell), MAX_REACH_RADII * radius) + this.blur);
    }
  }

  double radius() {
    return radius;
  }

  double massStiffness() {
    return massStiffness;
  }

  /// The chord beyond which a site reaches no cell of one place.
  double range() {
    return radius + blur;
  }

  void near(double[] site, double chord, IntList found) {
    cells.near(site, chord, MAX_REACH_RADII * radius, found);
  }

  /// The share of a cell that a site at this chord from its middle reaches.
  double reached(int cell, double chord) {
    return Clamp.between(0, 0.5 + (radius - chord) * slopes[cell], 1);
  }

  /// Negative if the cell has more than it needs.
  double unsupplied(int cell) {
    return needs[cell] - multipliers[cell];
  }

  /// What the whole cell is worth at the margin.
  double price(int cell) {
    return Clamp.between(0, stiffnesses[cell] * needs[cell], maxPrice * masses[cell]);
  }

  /// The mass that is unsupplied because it costs too little.
  double massLeftOut(int cell) {
    return masses[cell] * Clamp.between(0, needs[cell] - maxPrice * masses[cell] / stiffnesses[cell], 1);
  }

  /// The cost of a need, beyond a price for each unit of mass that supplies it.
  double cost(int cell, double need, double price) {
    double force = stiffnesses[cell] * need - price * masses[cell];
    double capped = Clamp.between(0, force, (maxPrice - price) * masses[cell]);
    return capped > 0 ? capped * (force - capped / 2) / stiffnesses[cell] : 0;
  }

}
