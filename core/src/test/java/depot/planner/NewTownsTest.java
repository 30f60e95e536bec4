package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Plan;
import depot.plan.Question;
import depot.search.Deadline;
import java.time.InstantSource;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// Under a cover or a capacity, drops in new, far places leave no plan far worse than a fresh one
/// (MJ1, MJ2).
class NewTownsTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int K = 120;
  private static final Points COUNTRY = square(0, 0, 1, 30_000);

  enum Start {
    EARLIER_PLAN,
    GIVEN_SITES,
    LATE_DROPS
  }

  @ParameterizedTest
  @CsvSource({
    "cover, EARLIER_PLAN, 1, 100",
    "cover, GIVEN_SITES, 8, 100",
    "cover, LATE_DROPS, 1, 100",
    "cover, EARLIER_PLAN, 50, 100",
    "capacity, EARLIER_PLAN, 8, 1",
    "capacity, LATE_DROPS, 8, 1",
    "capacity, GIVEN_SITES, 1, 10000",
    "both, EARLIER_PLAN, 3, 100"
  })
  void thePlanIsAboutAsGoodAsAFreshOne(String rule, Start start, int towns, int dropsEach) {
    Question plain = Question.of(K, 1).withThreads(1);
    Question covering = rule.equals("capacity") ? plain : plain.withCover(0.999);
    Question question = rule.equals("cover") ? covering : covering.withCapacity("750");
    Points arrivals =
        IntStream.range(0, towns)
            .mapToObj(town -> square(20 + 3 * town, 5 * (town % 3), 0.01, dropsEach))
            .reduce(Points::concat)
            .orElseThrow();
    var drops = new GrowingDrops(COUNTRY, Segment.of(COUNTRY), 0);
    Plan plan;
    if (start == Start.LATE_DROPS) {
      drops.saveDuringNextSearch(arrivals);
      plan = ask(drops, question, null);
    } else {
      Plan earlier = ask(drops, question, null);
      drops.save(arrivals);
      plan =
          start == Start.EARLIER_PLAN
              ? ask(drops, question, earlier)
              : ask(drops, question.withFrom(earlier.sites()), null);
    }

    Plan fresh = ask(drops, question, null);
    assertThat(plan.coverage().drops()).isEqualTo(fresh.coverage().drops());
    assertThat(plan.radius()).isLessThan(1.2 * fresh.radius());
  }

  private static Plan ask(GrowingDrops drops, Question question, @Nullable Plan earlier) {
    return Plans.issued(
        new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1)
            .answer(question, Deadline.after(question.seconds(), drops.clock), earlier, _ -> {}));
  }

  private static Points square(double x, double y, double side, int drops) {
    var random = new SplittableRandom(1);
    return new Points(
        PLANE,
        IntStream.range(0, 2 * drops)
            .mapToDouble(i -> (i % 2 == 0 ? x : y) + random.nextDouble(side))
            .toArray());
  }
}
