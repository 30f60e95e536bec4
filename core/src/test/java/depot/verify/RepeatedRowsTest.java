package depot.verify;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Certificate;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Clumps of rows that only just fail to share a ball leave a thin lens of undecided centres, which
/// in four dimensions no halving gets through.
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RepeatedRowsTest {
  private static final int COPIES = 20;

  /// Three clumps are 2 apart in a row. A ball of radius 1 holds at most one.
  @ParameterizedTest
  @ValueSource(doubles = {0, 1e-12})
  void aCertificateOfClumpsGetsItsVerdict(double spread) {
    var rows = new Points.Builder(Space.EUCLIDEAN_4);
    for (int row = 0; row < 3 * COPIES; row++) {
      double along = row % 3;
      rows.add(new double[] {along + row * spread, along, along, along}, 0);
    }
    var weights = new long[3 * COPIES];
    Arrays.fill(weights, 1);
    var certificate = new Certificate(rows.build(), weights, 1 - 1e-8);

    assertThat(CertificateCheck.objection(certificate, 2, 1)).isEmpty();
    assertThat(CertificateCheck.objection(certificate.withBound(1 + 1e-8), 2, 1)).isPresent();
  }

  /// A ball of radius 1 holds any two corners of this triangle, and only just holds all three.
  @Test
  void threeClumpsThatOnlyJustShareNoBallGetTheirVerdict() {
    var rows = new Points.Builder(Space.EUCLIDEAN_4);
    for (int row = 0; row < 3 * COPIES; row++) {
      double angle = row % 3 * 2 * Math.PI / 3;
      double x = Math.cos(angle) / 2;
      double y = Math.sin(angle) / 2;
      rows.add(new double[] {x + y + row * 1e-12, x + y, x - y, x - y}, 0);
    }
    var weights = new long[3 * COPIES];
    Arrays.fill(weights, 1);
    var certificate = new Certificate(rows.build(), weights, 1 - 1e-8);

    assertThat(CertificateCheck.objection(certificate, 1, 1)).isEmpty();
    assertThat(CertificateCheck.objection(certificate.withBound(1 + 1e-8), 1, 1)).isPresent();
  }
}
