package depot.spatial;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class PolygonEdgeIndexTest {
  private static final int POINTS = 500;

  /// The bytes that are allocated count the digits of the exact arithmetic.
  @Test
  void aPointBesideAnEdgeIsPlacedExactlyWithFewDigitsAtAnyScale() {
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    for (double scale : new double[] {1, 1e-98, 1e17}) {
      Points ring =
          Points.of(Space.EUCLIDEAN_2, -scale, -scale, scale, scale, scale, -scale, -scale, -scale);
      var index = new PolygonEdgeIndex(List.of(new Polygon(List.of(ring))));
      int right = 0;
      long before = thread.getCurrentThreadAllocatedBytes();
      for (int point = 0; point < POINTS; point++) {
        double x = scale * (point + 0.5 - POINTS / 2.0) / POINTS;
        right += index.contains(x, x) && !index.contains(x, Math.nextUp(x)) ? 1 : 0;
      }
      long allocated = thread.getCurrentThreadAllocatedBytes() - before;

      assertThat(right).isEqualTo(POINTS);
      assertThat(allocated).as("bytes at scale %s", scale).isLessThan(5_000L * POINTS);
    }
  }
}
