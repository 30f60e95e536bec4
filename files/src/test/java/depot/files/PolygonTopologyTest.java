package depot.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.spatial.PolygonTopology;
import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/// The library's check of polygons agrees with that of the commands, which is JTS's.
class PolygonTopologyTest {
  private static final Points SQUARE = Points.of(Space.EUCLIDEAN_2, 0, 0, 6, 0, 6, 6, 0, 6, 0, 0);

  /// On a small grid, rings touch, overlap and repeat their vertices in every way.
  @Test
  void bothRefuseTheSamePolygons() {
    var random = new SplittableRandom(1);
    int valid = 0;
    for (int trial = 0; trial < 30_000; trial++) {
      var rings = new ArrayList<Points>();
      rings.add(random.nextBoolean() ? SQUARE : ring(random.nextInt(3, 7), random));
      random.ints(random.nextInt(3), 3, 5).forEach(corners -> rings.add(ring(corners, random)));
      var polygon = new Polygon(rings);

      Throwable theirs = catchThrowable(() -> new PolygonValidator().accept(polygon));
      Throwable ours = catchThrowable(() -> PolygonTopology.requireValid(polygon));

      // Holes that cut an area in two by touching each other leave no doubt about what is in it.
      if (theirs == null || !String.valueOf(theirs.getMessage()).contains("disconnected")) {
        assertThat(ours == null)
            .as("trial %s: %s, %s", trial, ours, theirs)
            .isEqualTo(theirs == null);
      }
      valid += ours == null && rings.size() > 1 ? 1 : 0;
    }
    assertThat(valid).isGreaterThan(1_000);
  }

  private static Points ring(int corners, SplittableRandom random) {
    var open =
        new Points(Space.EUCLIDEAN_2, random.ints(2L * corners, 0, 7).asDoubleStream().toArray());
    return open.concat(open.select(0));
  }
}
