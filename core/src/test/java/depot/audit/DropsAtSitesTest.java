package depot.audit;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// On a map, a drop within a metre of its site is measured more accurately, but at no greater cost.
class DropsAtSitesTest {
  private static final int SITES = 5_000;

  @Test
  void aDropAtASiteIsNotMeasuredAgainstAllTheOthers() {
    var drops =
        new Points(Space.GEO, new SplittableRandom(1).doubles(4L * SITES, 40, 50).toArray());
    AuditRequest audit = AuditRequest.counting(drops.select(IntStream.range(0, SITES).toArray()));
    var farthest = new FarthestDrops(audit);
    var survey = new DistanceSurvey(audit, 1);
    var traversal = new AuditTraversal(audit, farthest, survey);

    traversal.visit(Segment.of(drops));

    assertThat(farthest.result(0, survey).findings())
        .hasSize(SITES)
        .allMatch(finding -> finding.nearest() == 0);
    assertThat(traversal.sitesMeasured()).isLessThan(10L * drops.size());
  }
}
