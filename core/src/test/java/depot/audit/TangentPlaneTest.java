package depot.audit;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.index.SegmentNode;
import depot.plan.ShardId;
import depot.spatial.Vectors;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TangentPlaneTest {
  private static final double[] LATITUDES = {-90, -61, 0, 0.3, 40, 89.99, 90};

  @ParameterizedTest
  @ValueSource(doubles = {1e-6, 1e-3, 0.1, 3, 60, 400})
  void itsErrorHoldsForBoxesOfAnySize(double degrees) {
    for (double latitude : LATITUDES) {
      Points drops = around(latitude, degrees, 500, 1);
      SegmentNode root = Segment.of(drops).reader().root().orElseThrow();
      var plane = new TangentPlane(root, BoundingBall.around(root, Space.GEO));
      Vectors exact = Vectors.of(drops);
      var vector = new double[3];
      for (int drop = 0; drop < drops.size(); drop++) {
        plane.embed(drops.coordinates(), drops.offset(drop), vector);
        assertThat(Math.sqrt(exact.squaredChord(drop, vector, 0))).isLessThan(plane.error());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {1e-6, 1e-3, 0.1, 3, 60, 400})
  void aCountingAuditIsStillExact(double degrees) {
    for (double latitude : LATITUDES) {
      Points drops = around(latitude, degrees, 5_000, 2);
      Points sites = around(latitude, degrees, 4, 3);
      AuditRequest audit = AuditRequest.counting(sites);
      int[] siteOf =
          IntStream.range(0, drops.size()).map(drop -> audit.siteOf(drops, drop)).toArray();
      List<AuditResult.Finding> findings =
          audit.run(ShardId.root(0), List.of(Segment.of(drops))).findings();
      assertThat(findings.stream().mapToLong(AuditResult.Finding::drops).sum())
          .isEqualTo(drops.size());
      for (AuditResult.Finding found : findings) {
        var distances =
            IntStream.range(0, drops.size())
                .filter(drop -> siteOf[drop] == found.site())
                .mapToDouble(drop -> drops.distance(drop, sites, found.site()))
                .summaryStatistics();
        assertThat(found.drops()).isEqualTo(distances.getCount());
        assertThat(found.distance()).isEqualTo(distances.getMax());
        assertThat(found.nearest()).isEqualTo(distances.getMin());
      }
    }
  }

  private static Points around(double latitude, double degrees, int count, long seed) {
    var random = new SplittableRandom(seed);
    var coordinates = new double[2 * count];
    for (int at = 0; at < coordinates.length; at += 2) {
      coordinates[at] =
          random.nextDouble(Math.max(-90, latitude - degrees), Math.min(90, latitude + degrees));
      coordinates[at + 1] = random.nextDouble(Math.max(-180, 180 - degrees), 180);
    }
    return Points.of(Space.GEO, coordinates);
  }
}
