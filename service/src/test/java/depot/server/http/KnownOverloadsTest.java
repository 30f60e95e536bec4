package depot.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Question;
import depot.planner.PlanOutcome;
import depot.planner.PlanPublisher;
import depot.planner.Planner;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SortedSet;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/// Where a lack of processor time is not handled. See `docs/known-issues.md`.
class KnownOverloadsTest {
  @Test
  void aStarvedClusterIssuesItsFirstPlan() {
    PlanOutcome outcome = answer(Question.of(2, 0), Duration.ofSeconds(6));

    KnownBug.expectFailure(
        "KL25",
        "no plan was ready 10 s after",
        () -> assertThat(outcome).as("the first plan").isInstanceOf(PlanOutcome.Issued.class));
  }

  /// Each value of k needs queries of its own, one after another.
  @Test
  void oneThatIsInTimeForOneValueOfKIsForEight() {
    Duration perQuery = Duration.ofMillis(1_500);
    assertThat(answer(Question.of(8, 0), perQuery)).isInstanceOf(PlanOutcome.Issued.class);

    PlanOutcome outcome =
        answer(Question.sites(List.of(1, 2, 3, 4, 5, 6, 7, 8)).withSeconds(0), perQuery);

    KnownBug.expectFailure(
        "IC4",
        "no plan was ready 10 s after",
        () -> assertThat(outcome).isInstanceOf(PlanOutcome.Issued.class));
  }

  /// The clock moves only while the partitions work.
  private static PlanOutcome answer(Question question, Duration perQuery) {
    var nanos = new AtomicLong();
    Points points = Points.of(Space.EUCLIDEAN_2, 0, 0, 1, 0, 30, 40, 31, 40);
    var drops =
        new LocalDropSource(
            points.space(),
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(points)))),
            ForkJoinPool.commonPool());
    // As a cluster does, this ends the work on a question that is overdue.
    Deadline deadline =
        Deadline.after(0, nanos::get).orWhen(() -> nanos.get() > Duration.ofSeconds(10).toNanos());
    return new Planner(
            new Starved(drops, nanos, perQuery), PlanPublisher.ALONE, () -> Instant.EPOCH, 1)
        .answer(question, deadline, null, _ -> {});
  }

  private record Starved(DropSource drops, AtomicLong nanos, Duration perQuery)
      implements DropSource {
    @Override
    public Space space() {
      return drops.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return drops.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return drops.pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      CoveredResult<R> result = drops.ask(cut, query, deadline);
      nanos.addAndGet(perQuery.toNanos());
      return result;
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
