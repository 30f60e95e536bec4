package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Capacity;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ServiceRules;
import depot.query.LocalDropSource;
import depot.query.NetQuery;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Searches under a cover or a capacity. On one thread and a clock of work, every run is the same.
class SearchesUnderARuleTest {
  private static final Points SQUARE =
      new Points(Space.EUCLIDEAN_2, new SplittableRandom(1).doubles(20_000).toArray());

  /// @param sent the drafts, by the second at which each was offered
  private record Standby(
      Optional<SearchDraft> inherited, WorkClock clock, TreeMap<Double, SearchDraft> sent)
      implements DraftHandover {
    Standby(Optional<SearchDraft> inherited) {
      this(inherited, new WorkClock(), new TreeMap<>());
    }

    @Override
    public void offer(SearchDraft draft) {
      sent.put(seconds(), draft);
    }

    double seconds() {
      return clock.getAsLong() / 1e9;
    }

    SearchDraft heldAt(double seconds) {
      return Objects.requireNonNull(sent.floorEntry(seconds), "no draft").getValue();
    }
  }

  private final Standby standby = new Standby(Optional.empty());

  @Test
  void aRuleThatChangesNothingCostsNothing() {
    Question question = Question.of(100, 0.3);
    Plan plain = plan(question, standby);
    for (Question ruled :
        List.of(
            question.withCapacity("10000"),
            question.withCover(0.99999),
            question.withLeaveOut(1))) {
      Plan plan = plan(ruled, standby);

      assertThat(plan.radius()).as("%s", ruled.rules()).isLessThan(1.02 * plain.radius());
      assertThat(plan.lowerBound())
          .as("%s", ruled.rules())
          .isGreaterThan(plain.lowerBound() / 1.02);
    }
  }

  /// As on starved cores, 5 ms pass whenever the clock is read. The weight needs 250 sites.
  @Test
  void theLastProofOfTheFewestSitesIsNotCutShort() {
    Question question = Question.fewestSites(0.2).withCapacity("40").withSeconds(0).withThreads(1);
    var nanos = new AtomicLong();

    Plan plan = plan(question, Deadline.after(0, () -> nanos.addAndGet(5_000_000)), standby);

    assertThat(plan.leastSites()).isBetween(240, 250);
  }

  @Test
  void aCoverThatLeavesOutManyDropsSpendsNothingOnThePlainSearches() {
    Points places = new Points(SQUARE.space(), new SplittableRandom(2).doubles(100_000).toArray());
    var drops = new GrowingDrops(places, Segment.of(places), 0);

    var _ = PartialCoverTest.ask(drops, Question.sites(20).withCover(0.999), drops.clock, null);

    assertThat(drops.queries).isNotEmpty().noneMatch(NetQuery.class::isInstance);
  }

  @Test
  void aSmallPlanHasTheShortestAssignmentToItsSites() {
    for (int seed = 0; seed < 100; seed++) {
      var random = new SplittableRandom(seed);
      var places = new Points(SQUARE.space(), random.doubles(50).map(it -> it * it).toArray());
      long[] weights = random.ints(25, 7, 20).mapToLong(it -> 1L << it).toArray();
      KCenter drops = KCenter.of(List.of(new Drops(places, null, weights))).reproducible(1);
      Question question = Question.of(1 + seed % 4, 0).withCapacity("1x");
      question = seed % 3 == 0 ? question : question.withCover(0.98);

      Plan plan = drops.solve(question);
      long each = plan.details(Capacity.Outcome.class).orElseThrow().perDepot();
      var same = new Capacity(Capacity.Unit.WEIGHT, each, List.of(), List.of());
      Plan score = drops.solve(Question.score(plan.sites()).withRules(question.rules().with(same)));

      assertThat(plan.radius()).as("seed %s", seed).isLessThanOrEqualTo(1.001 * score.radius());
    }
  }

  @Test
  void soHasOneForARadiusWhoseDepotsStandOnDrops() {
    for (int seed = 0; seed < 100; seed++) {
      double[] lattice =
          new SplittableRandom(seed).ints(200, -4, 5).mapToDouble(it -> 100 * it).toArray();
      var places = new Points(SQUARE.space(), lattice);
      KCenter drops = KCenter.of(List.of(Drops.of(places))).reproducible(1);
      Question question =
          Question.fewestSites(1000)
              .within(Duration.ZERO)
              .withFixed(places.select(0, 1, 2))
              .withCapacity("100")
              .withCover(0.1 * (2 + seed % 4));

      Plan plan = drops.solve(question);
      Plan score = drops.solve(Question.score(plan.sites()).withRules(question.rules()));

      assertThat(plan.radius()).as("seed %s", seed).isLessThanOrEqualTo(1.001 * score.radius());
      assertThat(score.radius()).as("seed %s", seed).isLessThanOrEqualTo(1.001 * plan.radius());
    }
  }

  @Test
  void aCapacityKeepsToItsSeconds() {
    Plan plan = plan(Question.of(100, 0.02).withCapacity("1x"), standby);

    assertThat(standby.seconds()).isLessThan(4 * 0.02);
    assertThat(plan.factor()).isLessThan(2.1);
  }

  @Test
  void aStandbyFinishesWithTheLostPlannersSitesAndCertificate() {
    Question plain = Question.of(5, 0.05);
    for (Question question : List.of(plain.withCover(0.99), plain.withCapacity("3x"))) {
      var first = new Standby(Optional.empty());
      Plan lost = plan(question, first);

      Plan plan = plan(question, 0, new Standby(Optional.of(first.heldAt(first.seconds()))));

      assertThat(plan.lowerBound()).isEqualTo(lost.lowerBound());
      assertThat(plan.radius()).isLessThan(1.002 * lost.radius());
      assertThat(plan.steps()).extracting(Plan.Step::name).contains("take over");
    }
  }

  /// With over 100 sites there is one run of annealing. It has the first half of one thread's time.
  @Test
  void aStandbyGetsSitesInTheMiddleOfARun() {
    Question cover = Question.of(101, 0.4).withCover(0.95);
    for (Question question : List.of(cover, cover.withCapacity("1.2x"))) {
      var first = new Standby(Optional.empty());
      Plan lost = plan(question, first);

      Plan plan = plan(question, 0, new Standby(Optional.of(first.heldAt(0.14))));

      assertThat(plan.radius()).as("%s", question.rules()).isLessThan(1.08 * lost.radius());
    }
  }

  /// The second place takes two depots even of the greatest capacity.
  @Test
  void twoTightUnequalCapacitiesGetAPlan() {
    assertRadiusOfTen(2, 0.01, new long[] {5_000, 10_000}, List.of(6_000L, 9_000L));
  }

  /// Only the capacities in their reach show that the second and the fourth place take two each.
  @Test
  void fiveTightUnequalCapacitiesGetAPlan() {
    assertRadiusOfTen(
        5,
        0,
        new long[] {7_000, 2_000, 5_000, 1_000},
        List.of(7_000L, 1_999L, 5_002L, 999L, 11_000L));
  }

  /// As when one address was geocoded twice.
  @Test
  void dropsOneLastBitApartGetAPlan() {
    for (Space space : List.of(Space.GEO, Space.EUCLIDEAN_2)) {
      Points drops = Points.of(space, 50, 8, 50, Math.nextUp(8.0), 51, 9);
      for (Question plain : List.of(Question.of(2, 0), Question.of(2, 0.01))) {
        Question allButOne = Question.of(1, plain.seconds()).withLeaveOut(1);
        for (Question question :
            List.of(
                plain.withCapacity("10"),
                plain.withCover(0.9),
                allButOne,
                allButOne.withCapacity("10"))) {
          Plan plan = KCenter.of(drops).reproducible(1).solve(question);

          assertThat(KCenter.verify(plan, drops)).isEmpty();
          assertThat(plan.radius()).isLessThan(1e-6);
        }
      }
    }
  }

  private static void assertRadiusOfTen(
      int k, double seconds, long[] weights, List<Long> capacities) {
    var drops = List.of(new Drops(inARow(weights.length), null, weights));
    var rule = new Capacity(Capacity.Unit.WEIGHT, 1_000, List.of(), capacities);
    Question question =
        Question.of(k, seconds)
            .withCandidates(inARow(capacities.size()))
            .withRules(ServiceRules.DEFAULT.with(rule));

    Plan plan = KCenter.of(drops).reproducible(1).solve(question);

    assertThat(KCenter.verify(plan, drops)).isEmpty();
    assertThat(plan.radius()).isBetween(10.0, 10.001);
    assertThat(plan.factor()).isLessThan(2.1);
  }

  private static Points inARow(int count) {
    return new Points(
        Space.EUCLIDEAN_2,
        IntStream.range(0, count)
            .boxed()
            .flatMapToDouble(i -> DoubleStream.of(10.0 * i, 0))
            .toArray());
  }

  private static Plan plan(Question question, Standby standby) {
    return plan(question, question.seconds(), standby);
  }

  private static Plan plan(Question question, double secondsLeft, Standby standby) {
    return plan(question, Deadline.after(secondsLeft, standby.clock), standby);
  }

  private static Plan plan(Question question, Deadline deadline, Standby standby) {
    var source =
        new LocalDropSource(
            SQUARE.space(),
            LocalPlanner.of(List.of(Drops.of(SQUARE))).partitions(),
            ForkJoinPool.commonPool());
    Plan plan =
        Plans.issued(
            new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 1)
                .answer(question.withThreads(1), deadline, null, _ -> {}, standby));
    assertThat(KCenter.verify(plan, SQUARE)).isEmpty();
    return plan;
  }
}
