package depot.solver.cover;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import depot.solver.Fixtures;
import depot.solver.index.BucketIndex;
import depot.spatial.Vec;
import depot.spatial.Vectors;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SitePlacerTest {
  /// The first drop is the target, the second is where the site stands, and drop i weighs i+1.
  private record Scene(Points points, double[][] drops, double radius) {
    static Scene of(Space space, SplittableRandom random) {
      Points points = Fixtures.even(space, 40, space == Space.GEO ? 60 : 1, random);
      return new Scene(points, Vec.unpack(Vectors.of(points)), space == Space.GEO ? 2e6 : 0.4);
    }

    SitePlacer.WeightedPosition place(SitePlacer placer, MovePolicy policy) {
      var weighted = new WeightedOffsets();
      for (int drop = 0; drop < drops.length; drop++) {
        weighted.add(drops[drop], 0, drops[0], drop + 1);
      }
      placer.setTarget(drops[0], radius, policy);
      return placer.place(drops[1], weighted, 0);
    }

    boolean covers(double[] site, int drop) {
      return Vec.squaredChord(site, drops[drop]) <= radius * radius;
    }

    long weightAt(double[] site) {
      return IntStream.range(0, drops.length).filter(d -> covers(site, d)).map(d -> d + 1).sum();
    }
  }

  @Property(seed = "1", tries = 500)
  void theSweepCoversTheTargetAndWhatItClaims(@ForAll long seed, @ForAll MovePolicy policy) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Scene scene = Scene.of(space, random);
    SitePlacer.WeightedPosition placement = scene.place(new SweepPlacer(space, random), policy);
    assertThat(scene.covers(placement.at(), 0)).isTrue();
    assertThat(scene.weightAt(placement.at())).isGreaterThanOrEqualTo(placement.weight());
  }

  @Property(seed = "2", tries = 200)
  void inThePlaneNoAngleOnTheSitesSideBeatsTheSweep(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Scene scene = Scene.of(Space.EUCLIDEAN_2, random);
    long swept =
        scene.place(new SweepPlacer(Space.EUCLIDEAN_2, random), MovePolicy.MAX_SLACK).weight();
    double[] target = scene.drops()[0];
    double ahead = Math.atan2(scene.drops()[1][1] - target[1], scene.drops()[1][0] - target[0]);
    for (int turn = -500; turn <= 500; turn++) {
      double angle = ahead + turn * Math.PI / 1010;
      double[] direction = {Math.cos(angle), Math.sin(angle)};
      double[] site = Vec.plus(target, scene.radius() * (1 - 1e-7), direction);
      assertThat(scene.weightAt(site)).isLessThanOrEqualTo(swept);
    }
  }

  @Property(seed = "3", tries = 200)
  void amongFewDropsTheScanFindsTheBest(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Scene scene = Scene.of(Shapes.anySpace(random), random);
    ParallelLoop loop = Fixtures.loop(1);
    BucketIndex known = Fixtures.known(scene.points(), 3, scene.radius(), loop);
    SitePlacer.WeightedPosition placement =
        scene.place(new DiscretePlacer(known, random), MovePolicy.MAX_SLACK);
    long best =
        Arrays.stream(scene.drops())
            .filter(site -> scene.covers(site, 0))
            .mapToLong(scene::weightAt)
            .max()
            .orElseThrow();
    assertThat(Fixtures.chord(placement.at(), scene.drops())).isZero();
    assertThat(scene.weightAt(placement.at())).isEqualTo(placement.weight()).isEqualTo(best);
  }
}
