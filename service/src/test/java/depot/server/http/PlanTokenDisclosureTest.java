package depot.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Question;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

/// A true plan with a site for each drop shows the drops.
class PlanTokenDisclosureTest {
  @Test
  void whoeverMayAskForPlansCanLearnEveryDrop() {
    assertThat(Permission.authorizing("POST", "/v1/plans")).contains(Permission.PLAN);
    Points secret = Points.of(Space.EUCLIDEAN_2, 1.25, 2.5, 30.75, 40.125);
    var drops =
        new LocalDropSource(
            secret.space(),
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(secret)))),
            ForkJoinPool.commonPool());
    var issued =
        (PlanOutcome.Issued)
            new Planner(drops, PlanPublisher.ALONE, () -> Instant.EPOCH, 1)
                .answer(Question.of(2, 0), Deadline.after(0, () -> 0), null, _ -> {});

    assertThat(issued.plan().sites().coordinates()).containsExactly(secret.coordinates());
  }
}
