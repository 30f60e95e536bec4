package depot.solver.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.search.IntList;
import depot.search.schedule.ParallelLoop;
import depot.solver.Fixtures;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class BucketIndexTest {
  @Property(seed = "1", tries = 100)
  void answersAsAScanDoesAfterDropsAreAdded(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Points net = Shapes.awkward(space, random.nextInt(1, 1500), random);
    Points found = Shapes.awkward(space, 30, random).concat(net.select(0));
    double[][] drops = Vec.unpack(Vectors.of(net.concat(found)));
    double[][] sites =
        Vec.unpack(Vectors.of(Shapes.awkward(space, 5, random).concat(found.select(0, 1))));
    ParallelLoop loop = Fixtures.loop(2);
    BucketIndex known =
        Fixtures.known(net, sites.length, Math.pow(10, random.nextInt(-3, 7)), loop);
    known.add(found, loop);
    assertThat(known.radiusOf(sites, loop))
        .isEqualTo(
            Arrays.stream(drops).mapToDouble(d -> Fixtures.chord(d, sites)).max().orElseThrow());
    for (double[] site : sites) {
      BucketIndex.DropRef nearest = known.nearest(site);
      assertThat(Math.sqrt(nearest.bucket().squaredChord(nearest.index(), site)))
          .isEqualTo(Fixtures.chord(site, drops));
    }
  }

  @Test
  void aKnownDropIsNotAddedAgainAndACopyGrowsApart() {
    var random = new SplittableRandom(1);
    Points net = Fixtures.even(Space.GEO, 500, 10, random);
    ParallelLoop loop = Fixtures.loop(1);
    BucketIndex original = Fixtures.known(net, 5, 100_000, loop);
    BucketIndex copy = original.copy();
    copy.add(net.concat(Fixtures.even(Space.GEO, 7, 10, random)), loop);
    assertThat(size(copy)).isEqualTo(507);
    assertThat(size(original)).isEqualTo(500);
  }

  @Test
  void aFarDropDoesNotWidenEveryLookUp() {
    Points net = Fixtures.even(Space.EUCLIDEAN_2, 20_000, 1, new SplittableRandom(1));
    ParallelLoop loop = Fixtures.loop(1);
    BucketIndex index = Fixtures.known(net, 100, 0.05, loop);
    index.add(Points.of(Space.EUCLIDEAN_2, 50, 50), loop);
    var near = new IntList();
    index.bucketsNear(net.at(0), 0.05, near);
    assertThat(near.size()).isLessThan(index.bucketCount() / 10);
  }

  @Test
  void theDimensionIsThatOfTheDropsAndNotOfTheSpace() {
    Points volume = Fixtures.even(Space.EUCLIDEAN_4, 50_000, 1, new SplittableRandom(1));
    double[] flattened = volume.coordinates().clone();
    Arrays.setAll(flattened, at -> at % 4 < 2 ? flattened[at] : 0.3);
    ParallelLoop loop = Fixtures.loop(1);
    assertThat(Fixtures.known(volume, 50, 1, loop).dimension()).isCloseTo(4, within(0.2));
    assertThat(Fixtures.known(new Points(volume.space(), flattened), 50, 1, loop).dimension())
        .isCloseTo(2, within(0.2));
  }

  private static int size(BucketIndex known) {
    return IntStream.range(0, known.bucketCount()).map(index -> known.bucket(index).size()).sum();
  }
}
