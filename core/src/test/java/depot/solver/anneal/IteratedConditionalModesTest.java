package depot.solver.anneal;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.solver.Fixtures;
import depot.solver.index.BucketIndex;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import depot.spatial.ZOrder;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IteratedConditionalModesTest {
  /// One site has no neighbours to wait for, so it should come close to the best of all the drops.
  @Property(seed = "1", tries = 10)
  void walksOneSiteToAboutTheBestDropOfACube(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Space.euclidean(random.nextInt(2, 4));
    var drawn = new Points(space, random.doubles(1_000L * space.axes()).toArray());
    Points drops = drawn.select(ZOrder.of(drawn));
    double best =
        IntStream.range(0, drops.size())
            .mapToDouble(drop -> Shapes.radius(drops, drops.select(drop)))
            .min()
            .orElseThrow();
    Points corner = drops.select(0);
    double radius = Shapes.radius(drops, corner);

    ParallelLoop loop = Fixtures.loop(1);
    var known = BucketIndex.of(drops, 1, radius, loop);
    var modes =
        new IteratedConditionalModes(Vec.unpack(Vectors.of(corner)), 1, radius, loop, random);
    for (int sweep = 0; sweep <= 40; sweep++) {
      modes.sweep(known, modes.bandAt(sweep / 40.0), () -> false);
    }
    Points site = Vec.pack(modes.sites()).locate(space);

    assertThat(Shapes.gap(site, 0, drops)).isZero();
    assertThat(Shapes.radius(drops, site)).isLessThan(1.02 * best);
  }
}
