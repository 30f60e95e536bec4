package depot.bound;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.HoleMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BoundMethodTest {
  private static final int DROPS = 256;

  /// Each drop's coordinates are its index.
  private static final Points NET =
      new Points(
          Space.EUCLIDEAN_2,
          IntStream.range(0, 2 * DROPS).mapToDouble(at -> Math.floorDiv(at, 2)).toArray());

  private int lookUps;

  @ParameterizedTest
  @CsvSource({"0, false, 256", "10, false, 256", "11, true, 256", "128, true, 24", "256, true, 11"})
  void aMapIsSampledOnlyUntilItIsKnownToHoldDiscs(int solidDrops, boolean holds, int maxLookUps) {
    HoleMap holes =
        new HoleMap() {
          @Override
          public double bound(double[] centre, double radius) {
            lookUps++;
            return centre[0] >= DROPS - solidDrops ? 0 : Double.POSITIVE_INFINITY;
          }

          @Override
          public double estimate(double[] centre, double radius) {
            return bound(centre, radius);
          }
        };

    assertThat(BoundMethod.holdDiscs(holes, NET, 1)).isEqualTo(holds);
    assertThat(lookUps).isLessThanOrEqualTo(maxLookUps);
    assertThat(BoundMethod.solidShare(holes, NET, 1)).isEqualTo((double) solidDrops / DROPS);
  }
}
