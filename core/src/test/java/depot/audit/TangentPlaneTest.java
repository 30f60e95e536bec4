package depot.audit;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.index.Segment;
import depot.index.SegmentLeaf;
import depot.index.SegmentNode;
import depot.index.SegmentReader;
import depot.plan.ShardId;
import depot.spatial.Vectors;
import java.util.Arrays;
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
      Points drops = around(latitude, degrees, SegmentLeaf.CAPACITY, 1);
      Points sites = around(latitude, degrees, 3, 4);
      Vectors vectors = Vectors.of(sites);
      SegmentReader reader = Segment.of(drops).reader();
      SegmentNode root = reader.root().orElseThrow();
      SegmentLeaf leaf = reader.places(root);
      var plane = new TangentPlane(vectors);
      var candidates = new CandidateSites(Space.GEO, vectors);

      plane.measure(leaf, root, BoundingBall.around(root, Space.GEO), candidates, 0, sites.size());

      var places = new Points(Space.GEO, Arrays.copyOf(leaf.coordinates(), 2 * leaf.size()));
      Vectors exact = Vectors.of(places);
      for (int place = 0; place < leaf.size(); place++) {
        int site = Shapes.nearest(places, place, sites);
        double square = vectors.squaredChord(site, exact.values(), exact.offset(place));
        assertThat(plane.nearest(place)).isIn(site, TangentPlane.UNCLEAR);
        assertThat(plane.isNearer(place, square) || plane.isFarther(place, square)).isFalse();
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
