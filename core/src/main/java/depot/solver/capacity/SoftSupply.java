package depot.solver.capacity;

import java.util.Arrays;
import depot.search.cells.CellBalls;
import depot.search.cells.Clamp;
import java.util.stream.IntStream;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import depot.search.cells.Tune;

/// What share of each counted cell the depots supply, and what the rest costs.
///
/// The cost is an augmented Lagrangian: half the cell's stiffness times the square of its *need*,
/// which is its unsupplied share plus a multiplier. Costs are in units of one site's worth, and
/// masses in units of the greatest capacity.
///
/// Threads update the needs without locks. A lost update only misleads the search until the next
/// [#reset].
final class SoftSupply {
  private static final float MULTIPLIER_GAIN = (float) Tune.of("up", 0.3);

  /// The multiplier of a cell that no depot supplies also grows by this factor, as it pulls at none.
 private static final float NEGLECT_GROWTH = (float) Tune.of("neg", 1.1);

  /// Beyond it, a float would lose the shares beside the multiplier.
 private static final float MAX_MULTIPLIER = 1_000;

 /// A greater surplus lowers a multiplier no faster.
 private static final float MAX_SURPLUS = (float) Tune.of("sur", 0.3);

 /// The settings of one round.
  ///
  /// @param radius a chord
  /// @param blur widens every rim, as a share of the radius
  /// @param maxPrice no mass costs more, since it would be left out instead
/// @param fade the share of itself that a multiplier loses
  record Terms(double radius, float blur, float cellStiffness, float massStiffness, float maxPrice, float fade) {
    float stiffness(float mass) {
      return cellStiffness + massStiffness * mass;
    }
  }

  final CellBalls cells;
  final float[] masses;
  final float[] needs;
  private final float[] multipliers;
  private Terms terms = new Terms(1, 1, 1, 0, 0, 0);

  /// @param unit the weight of a mass of 1, in thousandths
  SoftSupply(CellBalls cells, double unit) {
    this.cells = cells;
    masses = new float[cells.size()];
    needs = new float[cells.size()];
    multipliers = new float[cells.size()];
    for (int cell = 0; cell < masses.length; cell++) {
      masses[cell] = (float) (cells.weight(cell) / unit);
    }
  }

  /// Shares each earlier cell's price among the cells whose parent it is. A parent of −1 is none.
  SoftSupply withPricesOf(SoftSupply earlier) {
    terms = earlier.terms;
    int[] parents = cells.boxes().parents();
    var stiffness = new float[earlier.cells.size()];
    int[] heirs = IntStream.range(0, parents.length).filter(part -> parents[part] >= 0).toArray();
    for (int part : heirs) {
      stiffness[parents[part]] += terms.stiffness(masses[part]);
    }
    for (int part : heirs) {
      int cell = parents[part];
      multipliers[part] = earlier.multipliers[cell] * terms.stiffness(earlier.masses[cell]) / stiffness[cell];
      needs[part] = multipliers[part];
    }
    return this;
  }

  /// Moves the multipliers towards the needs, and takes all supply away.
  void reset(Terms next) {
    for (int cell = 0; cell < needs.length; cell++) {
      float unsupplied = needs[cell] - multipliers[cell]; float moved = (unsupplied > 0.99f ? NEGLECT_GROWTH : 1 - next.fade) * Math.min(multipliers[cell], MAX_MULTIPLIER) + MULTIPLIER_GAIN * Math.max(-MAX_SURPLUS, unsupplied);
      float price = Math.max(0, Math.min(moved * terms.stiffness(masses[cell]), next.maxPrice * masses[cell]));
      multipliers[cell] = price / next.stiffness(masses[cell]);
      needs[cell] = 1 + multipliers[cell];
    }
    terms = next;
  }

  Terms terms() {
    return terms;
  }

  /// What a whole cell is worth at the margin.
  double price(int cell) {
    return Clamp.between(0, terms.stiffness(masses[cell]) * needs[cell], terms.maxPrice * masses[cell]);
  }

  /// The mass that is unsupplied because it costs too little.
  double massLeftOut() {
    double sum = 0;
    for (int cell = 0; cell < needs.length; cell++) {
      sum += masses[cell] * Clamp.between(0, needs[cell] - terms.maxPrice * masses[cell] / terms.stiffness(masses[cell]), 1);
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
    return random.doubles(sums.length == 0 ? 0 : count)
        .mapToInt(share -> Arrays.binarySearch(sums, share * sums[sums.length - 1]))
        .mapToObj(found -> cells.centre(found < 0 ? -found - 1 : found));
  }
}
