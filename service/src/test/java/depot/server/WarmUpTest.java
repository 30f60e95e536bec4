package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Outcome;
import depot.plan.survey.Drill;
import depot.plan.survey.Holding;
import depot.plan.survey.Rehearsal;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A node only logs a warm-up that fails, so nothing else would notice.
class WarmUpTest {
  @ParameterizedTest
  @EnumSource(Space.class)
  void aRehearsalGoesThroughEveryFormat(Space space) throws ArchiveUnavailableException {
    var drops = new Rehearsal(space);
    for (int sites : List.of(1, WarmUp.SITES)) {
      assertThat(WarmUp.rehearse(drops, sites, 0)).isInstanceOf(Outcome.Issued.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10_000})
  void aDrillTakesAnyNumberOfDrops(int drops) {
    double[] coordinates = new SplittableRandom(drops).doubles(2L * drops).toArray();
    var holding = Holding.of(0, 1, List.of(Segment.of(new Points(Space.GEO, coordinates))));

    assertThatNoException().isThrownBy(() -> Drill.run(Space.GEO, holding));
  }
}
