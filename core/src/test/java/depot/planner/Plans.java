package depot.planner;

import depot.geometry.Points;
import depot.index.Segment;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Short ways for tests to ask for plans.
public final class Plans {
  private Plans() {}

  public static LocalDropSource drops(List<Points> partitions) {
    List<PartitionSnapshot> snapshots =
        IntStream.range(0, partitions.size())
            .mapToObj(p ->
                PartitionSnapshot.of(
                    p, partitions.get(p).isEmpty() ? 0 : 1, List.of(Segment.of(partitions.get(p)))))
            .toList();
    return new LocalDropSource(partitions.getFirst().space(), snapshots, ForkJoinPool.commonPool());
  }

  static Question question(int k, double seconds, double epsilon, Siting siting, boolean oneRound) {
    return Question.of(k, seconds)
        .withEpsilon(epsilon)
        .withSiting(siting)
        .withOneRound(oneRound)
        .withThreads(2);
  }

  static PlanOutcome ask(DropSource drops, Question question) {
    return new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1)
        .answer(question, Deadline.after(question.seconds(), System::nanoTime), null, _ -> {});
  }

  static Plan issued(PlanOutcome outcome) {
    if (outcome instanceof PlanOutcome.Issued(Plan plan)) {
      return plan;
    }
    throw new AssertionError("no plan: " + outcome);
  }
}
