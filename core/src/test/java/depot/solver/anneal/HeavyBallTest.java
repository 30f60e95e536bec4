package depot.solver.anneal;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.solver.Fixtures;
import depot.solver.greedy.FarthestFirst;
import depot.solver.index.BucketIndex;
import depot.spatial.KdTree;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HeavyBallTest {
  @Property(seed = "1", tries = 50)
  void theBandIsWhatAScanFinds(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points drops = Fixtures.even(space, 2000, 1, random);
    double[][] sites =
        Vec.unpack(Vectors.of(Fixtures.even(space, random.nextInt(1, 40), 1, random)));
    ParallelLoop loop = Fixtures.loop(1);
    double beyond = random.nextDouble() * Fixtures.known(drops, 1, 1, loop).radiusOf(sites, loop);
    BucketIndex known = Fixtures.known(drops, sites.length, beyond, loop);
    var band = new BandDrops(space.components());
    var tree = new KdTree(Vec.pack(sites));
    for (int bucket = 0; bucket < known.bucketCount(); bucket++) {
      band.collect(known.bucket(bucket), 0, 1, beyond, sites, tree);
    }
    assertThat((long) band.size())
        .isEqualTo(
            Arrays.stream(Vec.unpack(Vectors.of(drops)))
                .filter(drop -> Fixtures.chord(drop, sites) > beyond)
                .count());
    for (int row = 0; row < band.size(); row++) {
      double[] drop = Arrays.copyOfRange(band.drops(), 4 * row, 4 * row + space.components());
      assertThat(Math.sqrt(Vec.squaredChord(drop, sites[band.nearestSite(row, 0)])))
          .isEqualTo(Fixtures.chord(drop, sites));
    }
  }

  @Test
  void eightSitesFindTheMiddlesOfACubesOctants() {
    var random = new SplittableRandom(1);
    Points drops = Fixtures.even(Space.EUCLIDEAN_3, 30_000, 1, random);
    double[][] rough = Vec.unpack(Vectors.of(FarthestFirst.traverse(drops, 8)));
    ParallelLoop loop = Fixtures.loop(2);
    BucketIndex known = Fixtures.known(drops, 8, 0.5, loop);
    var ball = new HeavyBall(rough, 8, known.radiusOf(rough, loop), loop, random);
    for (double band = 0.35; band > 0.01; band *= 0.98) {
      ball.sweep(known, band, () -> false);
    }
    assertThat(known.radiusOf(ball.sites(), loop)).isLessThan(Math.sqrt(3) / 4);
  }
}
