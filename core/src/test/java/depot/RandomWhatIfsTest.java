package depot;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.Settings;
import depot.plan.SiteIds;
import depot.plan.Siting;
import depot.spatial.NearestNeighbourIndex;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Any question may start from any plan, of the same drops or of others, and its plan is right.
class RandomWhatIfsTest {
  private static final List<Space> SPACES =
      List.of(Space.GEO, Space.EUCLIDEAN_2, Space.GEO, Space.EUCLIDEAN_3);

  /// Only a question with no answer may be refused.
  private static final String REFUSALS =
      "(a fixed depot stands|no site of the base|within and exclude leave|no plan was found|moves are limited|k sites could stand).*";

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("whatIfSeeds", 20));
  }

  @Timeout(120)
  @ParameterizedTest
  @MethodSource("seeds")
  void everyPlanIsVerified(int seed) {
    var random = new SplittableRandom(seed);
    Space space = SPACES.get(seed % SPACES.size());
    Points drops = places(space, 3 + random.nextInt(seed % 3 == 0 ? 30 : 3_000), random);
    Points candidates = places(space, 1 + random.nextInt(150), random);
    KCenter solver = KCenter.of(drops);
    int k = 1 + random.nextInt(seed % 5 == 0 ? 130 : 12);
    Plan base = solver.solve(changed(Question.of(k, 0.03), drops, candidates, random));
    for (int round = 0; round < 6; round++) {
      // Only this instance trusts the certificates that it made.
      Points now =
          round % 3 == 2 ? drops.select(IntStream.range(0, drops.size() / 2).toArray()) : drops;
      KCenter asked = round % 3 == 2 ? KCenter.of(now) : solver;
      Question question = whatIf(base, now, candidates, random);
      Plan plan;
      try {
        plan = asked.solveFrom(base, question);
      } catch (IllegalArgumentException refusal) {
        assertThat(refusal).as("%s", question).hasMessageMatching(REFUSALS);
        continue;
      }
      assertThat(KCenter.verify(plan, now)).as("round %s: %s", round, question).isEmpty();
      base = round % 3 == 1 ? plan : base;
    }
  }

  @Test
  void aSiteOnADropThatIsGoneIsNotKept() {
    Points home = Points.of(Space.GEO, 0, 20);
    Points others = Points.of(Space.GEO, 0, 19.5, 0, 21, 40, 50, 43, 50);
    Plan base =
        KCenter.of(home.concat(others))
            .solve(Question.of(2, 0).withFrom(home.concat(Points.of(Space.GEO, 41.5, 50))));
    assertThat(new NearestNeighbourIndex(base.sites()).distance(home, 0)).isZero();

    for (Question question : List.of(Question.of(3, 0), Question.of(2, 0).withCover(0.99))) {
      Plan plan = KCenter.of(others).solveFrom(base, question);

      assertThat(new NearestNeighbourIndex(plan.sites()).distance(home, 0)).isGreaterThan(1);
    }
  }

  private static Question whatIf(
      Plan base, Points drops, Points candidates, SplittableRandom random) {
    int k = Math.max(1, base.k() + random.nextInt(-3, random.nextBoolean() ? 2 : 9));
    Question question =
        changed(Question.of(k, random.nextInt(3) * 0.025), drops, candidates, random);
    int kind = random.nextInt(10);
    if (kind < 4) {
      List<Long> ids =
          random
              .ints(1 + random.nextInt(4), 0, base.sites().size())
              .mapToObj(site -> base.labels().get(site).id())
              .toList();
      question = question.withSetting(Settings.CLOSE, new SiteIds(ids)).withK(kind < 2 ? 0 : k);
    } else if (kind < 7 && drops.space().axes() == 2 && question.siting().equals(Siting.ANYWHERE)) {
      return kind == 4
          ? question.withCover(0.9)
          : kind == 5 ? question.withCapacity("2x") : question.withShorterTrips(0.05);
    }
    return random.nextInt(6) == 0 ? question.withMaxMoved(random.nextInt(4)) : question;
  }

  private static Question changed(
      Question plain, Points drops, Points candidates, SplittableRandom random) {
    Question question =
        switch (random.nextInt(6)) {
          case 0 -> plain.withSiting(Siting.AT_DROPS);
          case 1 -> plain.withCandidates(candidates);
          default -> plain;
        };
    if (random.nextInt(3) == 0) {
      question = question.withFixed(drops.select(random.nextInt(drops.size())));
    }
    if (random.nextInt(3) == 0) {
      double corner = random.nextDouble(4);
      List<Polygon> area = List.of(Polygon.rectangle(corner, corner, corner + 3, corner + 3));
      question = question.withScope(new Scope(List.of(), List.of(), area));
    }
    return question.withThreads(2);
  }

  /// Some are at the same place.
  private static Points places(Space space, int count, SplittableRandom random) {
    double grid = random.nextBoolean() ? 2 : 1e6;
    return new Points(
        space,
        random
            .doubles((long) count * space.axes(), 0, 10)
            .map(it -> Math.rint(it * grid) / grid)
            .toArray());
  }
}
