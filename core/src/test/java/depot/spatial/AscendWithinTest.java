package depot.spatial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AscendWithinTest {
  /// The axes have any signs, and exponents up to 14 apart. Points differ from any bit on, or not
  /// at all.
  @Test
  void itOrdersTwoPointsAsTheGridDoes() {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 200_000; trial++) {
      var points = new double[4];
      var box = new double[4];
      int exponent = random.nextInt(-7, 8);
      int bits = random.nextInt(54);
      for (int axis = 0; axis < 2; axis++) {
        int shift = axis * random.nextInt(-14, 15);
        double first =
            Math.scalb(random.nextDouble(1, 2), exponent + shift) * (random.nextBoolean() ? 1 : -1);
        long change = random.nextLong(1L << Math.clamp(bits - shift, 0, 53));
        double second = Double.longBitsToDouble(Double.doubleToLongBits(first) ^ change);
        points[axis] = first;
        points[2 + axis] = second;
        box[axis] = Math.min(first, second);
        box[2 + axis] = Math.max(first, second);
      }

      assertThat(NestedGrid.ascendWithin(box, points, 2))
          .as("trial %s", trial)
          .isEqualTo(NestedGrid.compare(points, 0, points, 2, 2) < 0);
    }
  }
}
