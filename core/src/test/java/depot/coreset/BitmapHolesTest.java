package depot.coreset;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.spatial.NestedGrid;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Each case strews drops over a square of side 1 in its coordinates.
class BitmapHolesTest {
  private static final int DROPS = 60_000;
  private static final int DISCS = 12;

  @ParameterizedTest
  @CsvSource({
    "euclidean:2, 0, 0, 140",
    "euclidean:2, -1e6, 7, 141",
    "geo, 0, 0, 141",
    "geo, 38, -96, 141",
    "geo, -17, 180, 140",
    "geo, -75, 180, 139"
  })
  void aBoundIsAboveTheHoleThatWasPlantedInItsDiscAndNotFarAbove(
      String label, double first, double second, int level) {
    Space space = Space.named(label);
    var random = new SplittableRandom(level);
    var square = new Points.Builder(space);
    for (int drop = 0; drop < DROPS; drop++) {
      square.add(near(space, first, second, 1, random), 0);
    }
    Points all = square.build();
    double unit = space.distance(new double[] {0, 0}, 0, new double[] {1, 0}, 0);
    double cell = NestedGrid.diagonal(space, level);
    for (int disc = 0; disc < DISCS; disc++) {
      Points middle = Points.of(space, near(space, first, second, 0.1, random));
      Points centre = Points.of(space, near(space, first, second, 0.1, random));
      double planted = unit * random.nextDouble(0.011, 0.016);
      Points drops =
          all.select(
              IntStream.range(0, DROPS)
                  .filter(d -> all.distance(d, middle, 0) > planted)
                  .toArray());
      var holes = new BitmapHoles(space, bitmap(drops, level));

      // The middle of the hole is on the very edge of the disc.
      double bound = holes.bound(centre.coordinates(), centre.distance(0, middle, 0));

      assertThat(bound).as("disc %s", disc).isBetween(planted, 1.25 * planted + 2 * cell);
    }
  }

  @ParameterizedTest
  @CsvSource({"euclidean:2, 0, 0, 0.7", "geo, 10, 10, 70000", "geo, 89.95, 0, 1000"})
  void aDiscThatLeavesTheDropsOrNearsAPoleHasNoBound(
      String label, double first, double second, double radius) {
    Space space = Space.named(label);
    var random = new SplittableRandom(1);
    var drops = new Points.Builder(space);
    for (int drop = 0; drop < DROPS; drop++) {
      drops.add(near(space, Math.min(first, 89.5), second, 1, random), 0);
    }
    var holes = new BitmapHoles(space, bitmap(drops.build(), 140));

    assertThat(holes.bound(new double[] {first, second}, radius)).isInfinite();
    assertThat(holes.estimate(new double[] {first, second}, radius)).isInfinite();
  }

  private static double[] near(
      Space space, double first, double second, double side, SplittableRandom random) {
    double across = second + side * (random.nextDouble() - 0.5);
    return new double[] {
      first + side * (random.nextDouble() - 0.5),
      space == Space.GEO && across > 180 ? across - 360 : across
    };
  }

  private static OccupancyBitmap bitmap(Points drops, int level) {
    return OccupancyExtractor.of(
        List.of(Segment.of(drops)), level, OccupancyBitmap.pagesOf(drops, level));
  }
}
