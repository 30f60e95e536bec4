package depot.bound.raster;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Space;
import java.util.HashSet;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// A proof holds only if every centre is in some tile's square, and every row finds its tiles.
class TileGridTest {
  @ParameterizedTest
  @ValueSource(doubles = {18, 30_000, 630_000})
  void everyPointOfTheSphereIsInTheSquareOfItsTileAndIsFoundFromNearby(double side) {
    var grid = new TileGrid(Space.GEO, side);
    var random = new SplittableRandom(1);
    var vector = new double[3];
    var seen = new double[2];
    for (int trial = 0; trial < 5_000; trial++) {
      // Latitudes crowd towards the poles, and longitudes towards the antimeridian.
      double[] point = {crowded(90, random), crowded(180, random)};
      long key = grid.keyOf(point[0], point[1]);
      Chart chart = grid.chart(key);
      Space.GEO.embed(point, 0, vector, 0);
      chart.project(vector[0], vector[1], vector[2], seen);
      assertThat(Math.max(Math.abs(seen[0]), Math.abs(seen[1]))).isLessThan(0.4999);

      var other = new double[2];
      chart.locate(random.nextDouble(-4, 4), random.nextDouble(-4, 4), vector);
      Space.GEO.locate(vector, 0, other, 0);
      long otherKey = grid.keyOf(other[0], other[1]);
      double apart = Space.GEO.distance(grid.middle(key), 0, grid.middle(otherKey), 0);
      var near = new HashSet<Long>();
      grid.forEachNear(key, apart, found -> assertThat(near.add(found)).isTrue());
      assertThat(near.contains(otherKey)).as("trial %s", trial).isTrue();
    }
  }

  private static double crowded(double limit, SplittableRandom random) {
    return (random.nextBoolean() ? limit : -limit) * (1 - Math.pow(random.nextDouble(), 8));
  }
}
