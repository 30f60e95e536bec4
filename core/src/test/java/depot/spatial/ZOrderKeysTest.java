package depot.spatial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZOrderKeysTest {
  private static final int POINTS = 12;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void keysThatDifferGiveTheOrderAndTheLevelOfTheirPoints(int axes) {
    var random = new Random(axes);
    int differing = 0;
    for (int trial = 0; trial < 2_000; trial++) {
      var points = new double[POINTS * axes];
      var box = new double[2 * axes];
      for (int axis = 0; axis < axes; axis++) {
        double middle = random.nextInt(-1, 2) * Math.scalb(1.3, random.nextInt(-200, 40));
        double spread = Math.scalb(Math.max(Math.abs(middle), 1e-60), random.nextInt(-55, 8));
        box[axis] = Double.MAX_VALUE;
        box[axes + axis] = -Double.MAX_VALUE;
        for (int at = axis; at < points.length; at += axes) {
          points[at] = middle + spread * random.nextInt(-3, 4) * (1 + random.nextInt(2) * 1e-6);
          box[axis] = Math.min(box[axis], points[at]);
          box[axes + axis] = Math.max(box[axes + axis], points[at]);
        }
      }
      var coding = new ZOrderKeys(box, random.nextInt(41, 62));
      var keys = new long[POINTS];
      coding.fill(keys, points, POINTS);
      for (int point = 1; point < POINTS; point++) {
        if (keys[point] != keys[0]) {
          differing++;
          assertThat(Long.compare(keys[0], keys[point]))
              .as("trial %s", trial)
              .isEqualTo(NestedGrid.compare(points, 0, points, point * axes, axes));
          assertThat(coding.splitLevel(keys[0] ^ keys[point]))
              .as("trial %s", trial)
              .isEqualTo(NestedGrid.splitLevel(points, 0, points, point * axes, axes));
        }
      }
    }
    assertThat(differing).isGreaterThan(15_000);
  }
}
