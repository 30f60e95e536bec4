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
import java.util.function.DoublePredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TangentPlaneTest {
  private static final double[] LATITUDES = {-90, -61, 0, 0.3, 40, 89.99, 90};

  @ParameterizedTest
  @ValueSource(doubles = {1e-6, 1e-3, 0.1, 3, 60, 400})
  void itsErrorHoldsForBoxesOfAnySize(double degrees) {
    for (double latitude : LATITUDES) {
      for (int leaf = 0; leaf < 4; leaf++) {
        Points drops = around(latitude, degrees, SegmentLeaf.CAPACITY, 1 + 10 * leaf);
        assertWithinHalfTheMargin(drops, around(latitude, degrees, 3, 4));
        // A chord shows only the part of a place's error that lies along it.
        for (int site = 0; site < 20; site++) {
          assertWithinHalfTheMargin(drops, around(0, 360, 1, site));
        }
      }
    }
  }

  /// The margin is for the errors of two chords, so one may use only half of it.
  private static void assertWithinHalfTheMargin(Points drops, Points sites) {
    Vectors vectors = Vectors.of(sites);
    SegmentReader reader = Segment.of(drops).reader();
    SegmentNode root = reader.root().orElseThrow();
    SegmentLeaf leaf = reader.places(root);
    var plane = new TangentPlane(vectors);
    var candidates = new CandidateSites(Space.GEO, vectors);

    plane.measure(leaf, root, BoundingBall.around(root, Space.GEO), candidates, 0, sites.size());

    var places = new Points(Space.GEO, Arrays.copyOf(leaf.coordinates(), 2 * leaf.size()));
    Vectors exact = Vectors.of(places);
    for (int i = 0; i < leaf.size(); i++) {
      int place = i;
      int site = Shapes.nearest(places, place, sites);
      double square = vectors.squaredChord(site, exact.values(), exact.offset(place));
      double low = firstThat(it -> !plane.isFarther(place, it));
      double high = firstThat(it -> plane.isNearer(place, it));
      double halfMargin = (high - low) / 4;
      assertThat(plane.nearest(place)).isIn(site, TangentPlane.UNCLEAR);
      assertThat(square).isBetween(low + halfMargin, high - halfMargin);
    }
  }

  /// The least square that passes, by bisection.
  private static double firstThat(DoublePredicate passes) {
    double low = -1e20;
    double high = 1e20;
    for (int step = 0; step < 128; step++) {
      double middle = (low + high) / 2;
      if (passes.test(middle)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return high;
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
