package depot.solver;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.KdTree;
import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HeavyBallTest {
  @Property(seed = "1", tries = 50)
  void theFringeIsWhatAScanFinds(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points drops = Fixtures.even(space, 2000, 1, random);
    double[][] sites =
        Arrows.unpack(Fixtures.even(space, random.nextInt(1, 40), 1, random).embed());
    ParallelLoop loop = Fixtures.loop(1);
    double beyond = random.nextDouble() * Fixtures.known(drops, 1, 1, loop).radiusOf(sites, loop);
    WorkingSet known = Fixtures.known(drops, sites.length, beyond, loop);
    var fringe = new Fringe(space.components());
    var tree = new KdTree(Arrows.pack(sites));
    for (int bucket = 0; bucket < known.bucketCount(); bucket++) {
      fringe.collect(known.bucket(bucket), 0, 1, beyond, sites, tree);
    }
    assertThat((long) fringe.size())
        .isEqualTo(
            Arrays.stream(Arrows.unpack(drops.embed()))
                .filter(drop -> Fixtures.chord(drop, sites) > beyond)
                .count());
    for (int row = 0; row < fringe.size(); row++) {
      double[] drop = Arrays.copyOfRange(fringe.drops(), 4 * row, 4 * row + space.components());
      assertThat(Math.sqrt(Arrows.squaredChord(drop, sites[fringe.rival(row, 0)])))
          .isEqualTo(Fixtures.chord(drop, sites));
    }
  }

  @Test
  void eightSitesFindTheMiddlesOfACubesOctants() {
    var random = new SplittableRandom(1);
    Points drops = Fixtures.even(Space.EUCLIDEAN_3, 30_000, 1, random);
    double[][] rough = Arrows.unpack(FarthestFirst.traverse(drops, 8).embed());
    ParallelLoop loop = Fixtures.loop(2);
    WorkingSet known = Fixtures.known(drops, 8, 0.5, loop);
    var ball = new HeavyBall(rough, 8, known.radiusOf(rough, loop), loop, random);
    for (double band = 0.35; band > 0.01; band *= 0.98) {
      ball.sweep(known, band, Fixtures.afterReadings(1_000));
    }
    assertThat(known.radiusOf(ball.sites(), loop)).isLessThan(Math.sqrt(3) / 4);
  }
}
