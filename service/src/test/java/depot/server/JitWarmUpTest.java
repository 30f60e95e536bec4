package depot.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import depot.cluster.archive.ArchiveUnavailableException;
import depot.cut.NetCache;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.planner.PlanOutcome;
import depot.query.PartitionSnapshot;
import depot.query.QueryWarmUp;
import depot.query.WarmUpDropSource;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// A node only logs a warm-up that fails, so nothing else would notice.
class JitWarmUpTest {
  @ParameterizedTest
  @EnumSource(Space.class)
  void aWarmUpPlanGoesThroughEveryFormat(Space space) throws ArchiveUnavailableException {
    assertThat(
            JitWarmUp.rehearse(
                WarmUpDropSource.few(space), JitWarmUp.FEW_SITES, new NetCache(), 0, () -> false))
        .isInstanceOf(PlanOutcome.Issued.class);
    var drops = new WarmUpDropSource(space);
    for (int sites : List.of(1, JitWarmUp.SITES)) {
      assertThat(JitWarmUp.rehearse(drops, sites, new NetCache(), 0, () -> false))
          .isInstanceOf(PlanOutcome.Issued.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10_000})
  void warmUpQueriesTakeAnyNumberOfDrops(int drops) {
    double[] coordinates = new SplittableRandom(drops).doubles(2L * drops).toArray();
    var holding =
        PartitionSnapshot.of(0, 1, List.of(Segment.of(new Points(Space.GEO, coordinates))));

    assertThatNoException().isThrownBy(() -> QueryWarmUp.run(Space.GEO, holding));
  }
}
