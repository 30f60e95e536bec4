package depot.solver;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.search.schedule.ParallelLoop;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PlacerTest {
  /// The first drop is the hole, the second is where the site stands, and drop i weighs i+1.
  private record Scene(Points points, double[][] drops, double radius) {
    static Scene of(Space space, SplittableRandom random) {
      Points points = Fixtures.even(space, 40, space == Space.GEO ? 60 : 1, random);
      return new Scene(points, Arrows.unpack(points.embed()), space == Space.GEO ? 2e6 : 0.4);
    }

    Placer.Placement place(Placer placer, Manner manner) {
      var stakes = new Stakes();
      for (int drop = 0; drop < drops.length; drop++) {
        stakes.add(drops[drop], 0, drops[0], drop + 1);
      }
      placer.aim(drops[0], radius, manner);
      return placer.place(drops[1], stakes, 0);
    }

    boolean covers(double[] site, int drop) {
      return Arrows.squaredChord(site, drops[drop]) <= radius * radius;
    }

    long weightAt(double[] site) {
      return IntStream.range(0, drops.length).filter(d -> covers(site, d)).map(d -> d + 1).sum();
    }
  }

  @Property(seed = "1", tries = 500)
  void theSweepCoversTheHoleAndWhatItClaims(@ForAll long seed, @ForAll Manner manner) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    Scene scene = Scene.of(space, random);
    Placer.Placement placement = scene.place(new AngularSweep(space, random), manner);
    assertThat(scene.covers(placement.at(), 0)).isTrue();
    assertThat(scene.weightAt(placement.at())).isGreaterThanOrEqualTo(placement.weight());
  }

  @Property(seed = "2", tries = 200)
  void inThePlaneNoAngleOnTheSitesSideBeatsTheSweep(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Scene scene = Scene.of(Space.EUCLIDEAN_2, random);
    long swept = scene.place(new AngularSweep(Space.EUCLIDEAN_2, random), Manner.BOLD).weight();
    double[] hole = scene.drops()[0];
    double ahead = Math.atan2(scene.drops()[1][1] - hole[1], scene.drops()[1][0] - hole[0]);
    for (int turn = -500; turn <= 500; turn++) {
      double angle = ahead + turn * Math.PI / 1010;
      double[] direction = {Math.cos(angle), Math.sin(angle)};
      double[] site = Arrows.plus(hole, scene.radius() * (1 - 1e-7), direction);
      assertThat(scene.weightAt(site)).isLessThanOrEqualTo(swept);
    }
  }

  @Property(seed = "3", tries = 200)
  void amongFewDropsTheScanFindsTheBest(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Scene scene = Scene.of(Shapes.anySpace(random), random);
    ParallelLoop loop = Fixtures.loop(1);
    WorkingSet known = Fixtures.known(scene.points(), 3, scene.radius(), loop);
    Placer.Placement placement = scene.place(new PlaceScan(known, random), Manner.BOLD);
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
