package depot.bound.exact;

import static org.assertj.core.api.Assertions.assertThat;

import depot.bound.Schedulers;
import depot.bound.tiling.Neighbours;
import depot.bound.tiling.WeightedTiling;
import depot.bound.volume.BranchAndBoundOracle;
import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.planner.BruteForce;
import depot.search.schedule.ParallelLoop;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/// Holds the two proofs against the smallest ball of every subset of a few rows, at radii just
/// above and just below the ones at which a subset starts to fit.
class SeparationOracleTest {
  private record Case(Points drops, WeightedTiling rows, double[] radii, double critical) {
    static Case of(Points drawn, SplittableRandom random) {
      double[] weights =
          random.doubles(drawn.size(), 0.05, 0.7).map(WeightedTiling::roundDown).toArray();
      int subset = 1 << random.nextInt(drawn.size());
      for (int more = random.nextInt(1, 5); more > 0; more--) {
        subset |= 1 << random.nextInt(drawn.size());
      }
      double critical = BruteForce.oneSiteRadii(drawn)[subset];
      WeightedTiling rows =
          WeightedTiling.of(Vectors.of(drawn), weights, critical * random.nextDouble(0.1, 2));
      Points drops = drawn.select(rows.tiling().sources());
      return new Case(drops, rows, BruteForce.oneSiteRadii(drops), critical);
    }

    boolean usable() {
      return critical > (drops.space() == Space.GEO ? 1 : 0)
          && critical < MaxWeightDisc.maxRadius(drops.space()) / 1.1;
    }

    double heaviest(double[] weights, double radius) {
      return IntStream.range(0, radii.length)
          .filter(set -> radii[set] <= radius)
          .mapToDouble(set ->
              IntStream.range(0, weights.length)
                  .mapToDouble(i -> weights[i] * (set >> i & 1))
                  .sum())
          .max()
          .orElseThrow();
    }

    WeightedTiling feasible(double radius) {
      ParallelLoop loop = Schedulers.unlimitedLoop(1);
      return drops.space().axes() == 2
          ? new SweepOracle(drops.space(), loop).makeFeasible(rows, radius).rows()
          : feasibleByBoxes(new BranchAndBoundOracle(drops.space(), loop), radius);
    }

    private WeightedTiling feasibleByBoxes(BranchAndBoundOracle oracle, double radius) {
      WeightedTiling feasible = rows.rounded();
      var _ =
          oracle.makeFeasible(
              feasible, radius, radius / 500, oracle.regions(rows, radius), Runnable::run);
      return feasible;
    }
  }

  @Property(seed = "1", tries = 400)
  void noBallIsOverloadedAfterAProof(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Case given = Case.of(Shapes.awkward(Shapes.anySpace(random), 8, random), random);
    if (given.usable()) {
      double radius = given.critical() * (1 + 1e-12);
      assertThat(given.heaviest(given.feasible(radius).weights(), radius)).isLessThanOrEqualTo(1);
    }
  }

  @Property(seed = "2", tries = 200)
  void aProofSparesWeightsThatOverloadNothing(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Case given = Case.of(plain(Shapes.anySpace(random), random), random);
    if (given.usable()) {
      double[] weights = given.rows().weights();
      double scale = 1 / given.heaviest(weights, given.critical() * 0.999);
      Arrays.setAll(weights, row -> WeightedTiling.roundDown(weights[row] * scale));
      assertThat(given.feasible(given.critical() * 0.99).weights()).containsExactly(weights);
    }
  }

  @Property(seed = "3", tries = 300)
  void theSweepFindsTheHeaviestBallExactly(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = random.nextBoolean() ? Space.GEO : Space.EUCLIDEAN_2;
    Case given = Case.of(plain(space, random), random);
    if (given.usable()) {
      double radius = given.critical() * (random.nextBoolean() ? 1 + 1e-7 : 1 - 1e-7);
      var sweep = new MaxWeightDisc(space, radius);
      var near = new Neighbours();
      given.rows().tiling().gather(given.rows().tiling().box(), radius, near);
      near.readWeights(given.rows().weights());
      double heaviest = 0;
      for (int anchor = 0; anchor < given.rows().size(); anchor++) {
        heaviest = sweep.maxWeight(given.rows().values(), anchor, near, heaviest);
      }
      assertThat(heaviest).isEqualTo(given.heaviest(given.rows().weights(), radius));
    }
  }

  /// Doubles are 1/8 apart at 1e15, so the only centre that holds both rows cannot be written down.
  @Test
  void aBallIsFoundWhoseCentreNoDoubleNames() {
    for (Space space : new Space[] {Space.EUCLIDEAN_2, Space.EUCLIDEAN_3, Space.EUCLIDEAN_4}) {
      var coordinates = new double[2 * space.axes()];
      Arrays.fill(coordinates, 1e15);
      coordinates[0] += 0.125;
      Points drops = Points.of(space, coordinates);
      var given =
          new Case(
              drops,
              WeightedTiling.of(Vectors.of(drops), new double[] {1, 1}, 1),
              new double[0],
              0);
      assertThat(given.feasible(0.0625).total()).isLessThanOrEqualTo(1);
      assertThat(given.feasible(0.062).total()).isEqualTo(2);
    }
  }

  @Test
  void aCapLargerThanAHemisphereIsSwept() {
    // A regular tetrahedron: three corners fit within 70.5°, and all four within 109.5°.
    double south = -Math.toDegrees(Math.asin(1 / 3.0));
    Points drops = Points.of(Space.GEO, 90, 0, south, 0, south, 120, south, -120);
    double[] weights = {0.3125, 0.3125, 0.3125, 0.3125};
    var given = new Case(drops, WeightedTiling.of(Vectors.of(drops), weights, 1), new double[0], 0);
    double all = drops.distance(0, drops, 1);
    assertThat(given.feasible(all * (1 - 1e-6)).total()).isEqualTo(1.25);
    assertThat(given.feasible(all).total()).isLessThanOrEqualTo(1);
  }

  /// Eight points in general position, within one hemisphere.
  private static Points plain(Space space, SplittableRandom random) {
    return Points.of(space, random.doubles(8L * space.axes(), -40, 40).toArray());
  }
}
