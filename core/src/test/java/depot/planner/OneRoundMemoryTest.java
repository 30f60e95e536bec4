package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.NetCache;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Question;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class OneRoundMemoryTest {
  private static final Space SPACE = Space.EUCLIDEAN_4;

  @Test
  void aNetThatExceedsThePlansShareOfTheHeapIsRefused() {
    assertThat(planWithin(1 << 30)).isInstanceOf(PlanOutcome.Issued.class);
    assertThat(planWithin(1 << 20))
        .isInstanceOfSatisfying(
            PlanOutcome.Unanswerable.class,
            refusal -> assertThat(refusal.reason()).contains("memory"));
  }

  /// So small an epsilon needs every drop, which are 1.6 MB.
  private static PlanOutcome planWithin(long heapBytes) {
    var points = new Points(SPACE, new SplittableRandom(1).doubles(4 * 50_000).toArray());
    var drops =
        new LocalDropSource(
            SPACE,
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(points)))),
            ForkJoinPool.commonPool());
    return new Planner(
            drops, PlanPublisher.ALONE, new NetCache(), heapBytes, () -> Instant.EPOCH, 1)
        .answer(
            Question.of(100, 0).withEpsilon(0.01).withOneRound(true),
            Deadline.after(0, () -> 0),
            null,
            _ -> {});
  }
}
