package depot.lab.summaries;

import static org.assertj.core.api.Assertions.assertThat;

import depot.audit.AuditRequest;
import depot.audit.DropLookup;
import depot.geometry.Points;
import depot.index.Segment;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.search.NetSource.Coreset;
import depot.spatial.Rounding;
import depot.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SummaryTest {
  private static final int BUDGET = 50;

  @ParameterizedTest
  @ValueSource(strings = {"courier", "courier-repeat", "uniform-2d", "planted-3d", "uniform-4d"})
  void eachSummaryIsRealDropsWithinItsBudgetAndItsError(String name) {
    var workload = Workload.named(name, 20_000, 23, 1);
    List<Points> partitions = IntStream.range(0, 23).mapToObj(workload::partition).toList();
    Summary.all(BUDGET).forEach(summary -> check(summary, partitions));
  }

  private static <S> void check(Summary<S> summary, List<Points> partitions) {
    CoveredResult<S> merged = summary.inBinaryTree(partitions, 0, partitions.size());
    Coreset sample = summary.sample(merged.result());
    List<Segment> all = partitions.stream().map(Segment::of).toList();
    assertThat(merged.coverage().drops()).isEqualTo(20_000);
    assertThat(DropLookup.of(sample.points(), all).cardinality())
        .isEqualTo(sample.points().size())
        .isBetween(1, BUDGET);
    assertThat(AuditRequest.counting(sample.points()).run(ShardId.root(0), all).radius())
        .isLessThanOrEqualTo(Rounding.radiusUp(sample.error()));
  }
}
