package depot.audit;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.ShardId;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FarthestDropsTest {
  /// The radius that a question asks for is compared with an audit's before any rounding.
  @ParameterizedTest
  @ValueSource(doubles = {1e-13, 1e-10, 1e-6, 1e-4})
  void theFarthestDropIsFoundNearAnAntipodeWhereChordsTie(double spreadDegrees) {
    for (int seed = 0; seed < 50; seed++) {
      var random = new SplittableRandom(seed);
      double latitude = random.nextDouble(-80, 80);
      double longitude = random.nextDouble(1, 179);
      Points site = Points.of(Space.GEO, -latitude, longitude - 180);
      double[] places = random.doubles(2 * 500, -spreadDegrees, spreadDegrees).toArray();
      for (int at = 0; at < places.length; at += 2) {
        places[at] += latitude;
        places[at + 1] += longitude;
      }
      var drops = new Points(Space.GEO, places);
      double radius =
          IntStream.range(0, drops.size())
              .mapToDouble(drop -> drops.distance(drop, site, 0))
              .max()
              .orElseThrow();

      for (var audit : List.of(AuditRequest.counting(site), AuditRequest.beyond(site, 2e7))) {
        assertThat(audit.run(ShardId.root(0), List.of(Segment.of(drops))).radius())
            .as("seed %s", seed)
            .isEqualTo(radius);
      }
    }
  }
}
