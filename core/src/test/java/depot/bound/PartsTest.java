package depot.bound;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import depot.bound.lp.FixedDepotFilter;
import depot.bound.lp.IterativeScaling;
import depot.bound.lp.PricingPool;
import depot.bound.tiling.Neighbours;
import depot.bound.tiling.Tiling;
import depot.bound.tiling.Tiling.Tile;
import depot.bound.tiling.WeightedTiling;
import depot.bound.volume.LatticeThinning;
import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.search.AngularSweep;
import depot.spatial.BoundingBox;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/// The search's algorithms, each against a plain reference or a known answer.
class PartsTest {
  @Property(seed = "1", tries = 60)
  void aTilingGathersWhatAScanFinds(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Vectors vectors = Vectors.of(Shapes.awkward(Shapes.anySpace(random), 300, random));
    double reach = Math.pow(10, random.nextDouble(-4, 7));
    var tiling = new Tiling(vectors, reach, 8);
    assertThat(Arrays.stream(tiling.sources()).sorted()).isEqualTo(range(300));
    var near = new Neighbours();
    for (Tile tile : tiling.tiles()) {
      tiling.gather(tile.box(), reach, near);
      assertThat(Arrays.stream(near.slots, 0, near.size).boxed().toList())
          .isEqualTo(
              IntStream.range(0, 300)
                  .filter(slot -> boxAt(tiling, slot).squaredGap(tile.box()) < reach * reach)
                  .boxed()
                  .toList());
    }
  }

  @Property(seed = "2", tries = 200)
  void theHeaviestAngleIsThatOfAScanOfArcStarts(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    int count = random.nextInt(1, 200);
    double[] middles =
        random.doubles(count, 0, random.nextBoolean() ? 2 * Math.PI : 0.01).toArray();
    double[] halves = random.doubles(count, 0.001, 3).toArray();
    var arcs = new AngularSweep();
    arcs.reset(count);
    for (int arc = 0; arc < count; arc++) {
      arcs.add(Math.cos(middles[arc]), Math.sin(middles[arc]), Math.cos(halves[arc]), arc + 1);
    }
    int expected = 0;
    for (int start = 0; start < count; start++) {
      double angle = middles[start] - halves[start] + 1e-10;
      expected =
          Math.max(
              expected,
              IntStream.range(0, count)
                  .map(arc -> Math.cos(angle - middles[arc]) >= Math.cos(halves[arc]) ? arc + 1 : 0)
                  .sum());
    }
    assertThat(arcs.maxWeight(0)).isEqualTo(expected);
  }

  /// Balls that each hold two neighbours of a ring of five: half on each is best, for rows and for
  /// prices alike.
  @Test
  void scalingSolvesTheOddCycle() {
    WeightedTiling rows = WeightedTiling.of(ring(0, 1), new double[] {0.9, 0.1, 0.3, 0.2, 0.6}, 1);
    WeightedTiling balls = WeightedTiling.of(ring(0.5, Math.cos(Math.PI / 5)), new double[5], 1);
    var scaling = new IterativeScaling(Schedulers.unlimitedLoop(1));
    for (int round = 0; round < 100; round++) {
      scaling.solve(rows, balls, 0.6, 0.7, 5);
    }
    double[] halves = {0.5, 0.5, 0.5, 0.5, 0.5};
    assertThat(rows.weights()).containsExactly(halves, within(1e-4));
    assertThat(balls.weights()).containsExactly(halves, within(1e-4));
  }

  @Test
  void aLatticeKeepsTheDropsAtItsNodes() {
    var grid = new Points.Builder(Space.EUCLIDEAN_3);
    for (int i = 0; i < 9 * 9 * 9; i++) {
      grid.add(new double[] {i % 9, Math.floorDiv(i, 9) % 9, Math.floorDiv(i, 81)}, 0);
    }
    Points kept =
        new LatticeThinning(PricingPool.of(grid.build(), 4), Schedulers.unlimitedLoop(1)).thin(4);
    assertThat(
            IntStream.range(0, kept.size())
                .filter(drop ->
                    Arrays.stream(kept.at(drop)).allMatch(value -> value % 4 == 0)
                        || Arrays.stream(kept.at(drop)).allMatch(value -> value % 4 == 2)))
        .hasSize(27 + 8);
  }

  @Test
  void aGreedyPackingOfALineIsNearlyTheBest() {
    var line = new Points.Builder(Space.EUCLIDEAN_2);
    IntStream.rangeClosed(0, 10_000).forEach(x -> line.add(new double[] {x, 0}, 0));
    Certificate packing =
        GreedyPacking.widest(
            PricingPool.of(line.build(), 400),
            10,
            new FixedDepotFilter(Points.of(Space.EUCLIDEAN_2)),
            350,
            550,
            Schedulers.unlimitedLoop(1));
    assertThat(packing.rows().size()).isEqualTo(11);
    assertThat(packing.lowerBound()).isBetween(495.0, 500.0);
  }

  private static Vectors ring(double turn, double radius) {
    var values = new double[10];
    for (int corner = 0; corner < 5; corner++) {
      values[2 * corner] = radius * Math.cos((corner + turn) * 2 * Math.PI / 5);
      values[2 * corner + 1] = radius * Math.sin((corner + turn) * 2 * Math.PI / 5);
    }
    return new Vectors(2, values);
  }

  private static BoundingBox boxAt(Tiling tiling, int slot) {
    return BoundingBox.around(
        tiling.vectors().values(), tiling.vectors().components(), slot, slot + 1);
  }

  private static List<Integer> range(int count) {
    return IntStream.range(0, count).boxed().toList();
  }
}
