package depot.solver.greedy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.plan.Siting;
import depot.spatial.ZOrder;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FarthestFirstTest {
  @Property(seed = "1", tries = 100)
  void eachPickIsTheFarthestFromThoseBefore(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points points = Shapes.awkward(Shapes.anySpace(random), random.nextInt(1, 600), random);
    Points picks = FarthestFirst.traverse(points.select(ZOrder.of(points)), 30);
    for (int pick = 1; pick < picks.size(); pick++) {
      Points before = picks.select(IntStream.range(0, pick).toArray());
      assertThat(Shapes.gap(picks, pick, before))
          .isPositive()
          .isCloseTo(Shapes.radius(points, before), withinPercentage(4e-6));
    }
    assertThat(picks.size() == 30 || Shapes.radius(points, picks) == 0).isTrue();
  }

  @Property(seed = "2", tries = 100)
  void recentringNeverWidensTheRadius(@ForAll long seed, @ForAll boolean atDrops) {
    var random = new SplittableRandom(seed);
    Points points = Shapes.awkward(Shapes.anySpace(random), random.nextInt(1, 600), random);
    Points sites = FarthestFirst.traverse(points, random.nextInt(1, 20));
    Points moved =
        new Recentring(points, atDrops ? Siting.AT_DROPS : Siting.ANYWHERE).improve(sites);
    assertThat(Shapes.radius(points, moved))
        .isLessThanOrEqualTo(Shapes.radius(points, sites) * (1 + 1e-6));
    assertThat(!atDrops || Shapes.radius(moved, points) == 0).isTrue();
  }

  /// A plan's sites come in the order of their picks, in which no run of them lies close together.
  @Test
  void theWorkForEachPickDoesNotGrowWithPointsThatAreOutOfOrder() {
    int count = 20_000;
    var points =
        new Points(Space.EUCLIDEAN_2, new SplittableRandom(1).doubles(2L * count).toArray());
    var traversal = FarthestFirst.over(points, () -> false);

    Points picks = traversal.pick(Points.of(points.space()), count, 0);

    assertThat(picks.size()).isEqualTo(count);
    assertThat(picks.at(0)).isEqualTo(points.at(0));
    assertThat(traversal.leavesRead()).isLessThan(10L * count);
  }
}
