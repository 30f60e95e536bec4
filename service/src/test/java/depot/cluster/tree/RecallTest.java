package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.audit.Audit;
import depot.audit.Verdict;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.DamagedSegmentException;
import depot.index.Segment;
import depot.plan.survey.AuditSurvey;
import depot.plan.survey.Covered;
import depot.plan.survey.Holding;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/// On a clock by which every survey is slow.
class RecallTest {
  private final Random random = new Random(1);
  private long nanos;
  private final Recall recall = new Recall(() -> nanos += 1_000_000_000);

  @Test
  void everyTallyEqualsAPlainOneWhileSegmentsComeMergeAndAreReadAtOlderVersions() {
    List<AuditSurvey> tallies = List.of(tally(), tally());
    var segments = new ArrayList<>(List.of(segment(3_000)));
    for (int step = 0; step < 300; step++) {
      segments.add(segment(1 + random.nextInt(random.nextBoolean() ? 10 : 300)));
      if (random.nextInt(5) == 0) {
        List<Segment> newest = segments.subList(random.nextInt(segments.size()), segments.size());
        Segment merged = Segment.of(Space.EUCLIDEAN_2, newest);
        newest.clear();
        segments.add(merged);
      }
      int older = random.nextInt(4) == 0 ? random.nextInt(segments.size() + 1) : 0;
      var holding = Holding.of(step / 100, step + 1, segments.subList(0, segments.size() - older));
      AuditSurvey survey = tallies.get(random.nextInt(8) / 7);
      assertSame(
          survey, recall.run(survey, survey.encode(), holding, () -> {}), survey.run(holding));
    }
  }

  @Test
  void theLargeSegmentsAreNotReadAgain() {
    AuditSurvey survey = tally();
    Segment large = segment(3_000);
    var later = Holding.of(0, 3, List.of(large, segment(9)));
    Covered<Verdict> expected = survey.run(later);
    recall.run(survey, survey.encode(), Holding.of(0, 2, List.of(large, segment(5))), () -> {});

    large.bytes().fill((byte) 0);
    assertThatThrownBy(() -> survey.run(later)).isInstanceOf(DamagedSegmentException.class);
    assertSame(survey, recall.run(survey, survey.encode(), later, () -> {}), expected);
  }

  private static void assertSame(
      AuditSurvey survey, Covered<Verdict> found, Covered<Verdict> plain) {
    assertThat(found.coverage()).isEqualTo(plain.coverage());
    assertThat(survey.encodeResult(found.result())).isEqualTo(survey.encodeResult(plain.result()));
  }

  private AuditSurvey tally() {
    return new AuditSurvey(Audit.tally(points(20)));
  }

  private Segment segment(int drops) {
    return Segment.of(points(drops));
  }

  private Points points(int count) {
    return new Points(Space.EUCLIDEAN_2, random.doubles(2L * count).toArray());
  }
}
