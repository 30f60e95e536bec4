package depot.plan.planner;

import depot.geometry.Points;
import depot.index.Segment;
import depot.plan.Outcome;
import depot.plan.Plan;
import depot.plan.Publisher;
import depot.plan.Question;
import depot.plan.survey.Drops;
import depot.plan.survey.Holding;
import depot.plan.survey.LocalDrops;
import depot.search.Deadline;
import depot.search.Siting;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;

/// Short ways for tests to ask for plans.
public final class Plans {
  private Plans() {}

  public static LocalDrops drops(List<Points> partitions) {
    List<Holding> holdings =
        IntStream.range(0, partitions.size())
            .mapToObj(p ->
                Holding.of(
                    p, partitions.get(p).isEmpty() ? 0 : 1, List.of(Segment.of(partitions.get(p)))))
            .toList();
    return new LocalDrops(partitions.getFirst().space(), holdings, ForkJoinPool.commonPool());
  }

  static Question question(int k, double seconds, double epsilon, Siting siting, boolean oneRound) {
    return new Question(k, seconds, 1, epsilon, siting, false, false, oneRound, 2, null);
  }

  static Outcome ask(Drops drops, Question question) {
    return new Planner(drops, Publisher.ALONE, InstantSource.system(), 1)
        .answer(question, Deadline.after(question.seconds(), System::nanoTime), null, _ -> {});
  }

  static Plan issued(Outcome outcome) {
    if (outcome instanceof Outcome.Issued(Plan plan)) {
      return plan;
    }
    throw new AssertionError("no plan: " + outcome);
  }
}
