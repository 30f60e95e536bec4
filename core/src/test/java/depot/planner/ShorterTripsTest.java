package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.KCenter;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.ShorterTrips;
import depot.plan.Siting;
import depot.query.CountedCellsQuery;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.PartitionQuery;
import depot.search.Deadline;
import depot.spatial.NearestNeighbourIndex;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Every plan here runs on a clock that counts work, and is verified.
class ShorterTripsTest {
  private static final boolean CELLS = true;
  private static final boolean NO_CELLS = false;
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final Question ONE_SECOND = Question.of(30, 1).withThreads(1);

  private double leastReportedRadius;

  @ParameterizedTest
  @CsvSource({
    "GEO,anywhere",
    "GEO,drops",
    "GEO,candidates",
    "EUCLIDEAN_2,anywhere",
    "EUCLIDEAN_2,drops",
    "EUCLIDEAN_2,candidates"
  })
  void aShareOfTheRadiusBuysShorterTrips(Space space, String siting) {
    Points drops = towns(space, 1);
    Question question =
        switch (siting) {
          case "drops" -> ONE_SECOND.withSiting(Siting.AT_DROPS);
          case "candidates" -> ONE_SECOND.withCandidates(DraftPlan.firstOf(drops, 3_000));
          default -> ONE_SECOND.withFixed(Points.of(space, 9, 9));
        };

    Plan before = plan(drops, question, NO_CELLS, null);
    Plan asked = plan(drops, question.withShorterTrips(0.15), CELLS, null);

    assertThat(asked.radius()).isLessThanOrEqualTo(1.15 * leastReportedRadius);
    assertThat(mean(asked.sites(), drops)).isLessThan(0.75 * mean(before.sites(), drops));
  }

  /// One drop that is far from every candidate sets the radius, which most sites then do not need.
  @ParameterizedTest
  @EnumSource(names = {"GEO", "EUCLIDEAN_2"})
  void byDefaultSlackGoesToTheTownsAtNoCostInRadius(Space space) {
    Points towns = towns(space, 1);
    Points drops = towns.concat(Points.of(space, 15, 5));
    Question question = ONE_SECOND.withCandidates(DraftPlan.firstOf(towns, 3_000));

    Plan before = plan(drops, question, NO_CELLS, null);
    Plan after = plan(drops, question, CELLS, null);

    assertThat(after.radius()).isEqualTo(before.radius());
    assertThat(mean(after.sites(), drops)).isLessThan(0.5 * mean(before.sites(), drops));
  }

  @Test
  void byDefaultTheRadiusIsTheLeastThatWasFoundAndAWarmPlanStays() {
    Points drops = towns(PLANE, 7);
    Question question = Question.of(30, 3);

    Plan first = plan(drops, question, CELLS, null);
    assertThat(first.radius()).isEqualTo(leastReportedRadius);
    Plan second = plan(drops, question, CELLS, first);

    assertThat(second.radius()).isLessThanOrEqualTo(first.radius());
    assertThat(moved(second))
        .isLessThanOrEqualTo(moved(plan(drops, question, NO_CELLS, first)) + 1);
  }

  /// All subsets of a few candidates give the least radius, and the least mean within any radius.
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.2})
  void tinyCasesAreNearBruteForce(double share) {
    int cases = 150;
    int optimal = 0;
    double excess = 0;
    for (int seed = 0; seed < cases; seed++) {
      var random = new Random(seed);
      Space space = seed % 2 == 0 ? PLANE : Space.GEO;
      Points candidates = new Points(space, random.doubles(16, 0, 10).toArray());
      Points places = new Points(space, random.doubles(24, 0, 10).toArray());
      Points drops =
          places.select(
              IntStream.range(0, 12)
                  .flatMap(i -> IntStream.range(0, 1 << random.nextInt(7)).map(_ -> i))
                  .toArray());
      int k = 1 + random.nextInt(5);
      Question question = Question.of(k, 0.3).withThreads(1).withCandidates(candidates);

      Plan plan = plan(drops, share > 0 ? question.withShorterTrips(share) : question, CELLS, null);

      List<Points> subsets =
          IntStream.range(1, 1 << 8)
              .filter(set -> Integer.bitCount(set) == k)
              .mapToObj(set ->
                  candidates.select(
                      IntStream.range(0, 8).filter(i -> (set >> i & 1) == 1).toArray()))
              .toList();
      double least =
          subsets.stream().mapToDouble(sites -> radius(sites, drops)).min().orElseThrow();
      double limit = least * (1 + share) * (1 + 1e-6);
      double best =
          subsets.stream()
              .filter(sites -> radius(sites, drops) <= limit)
              .mapToDouble(sites -> mean(sites, drops))
              .min()
              .orElseThrow();
      assertThat(plan.radius()).as("seed %s", seed).isLessThanOrEqualTo(limit);
      double ratio = mean(plan.sites(), drops) / best;
      optimal += ratio < 1.001 ? 1 : 0;
      excess += (ratio - 1) / cases;
    }
    assertThat(optimal).isGreaterThan(cases * 4 / 5);
    assertThat(excess).isLessThan(0.02);
  }

  @ParameterizedTest
  @EnumSource(names = {"GEO", "EUCLIDEAN_2"})
  void oneSiteGivesUpJustItsShareOfTheRadius(Space space) {
    Points drops = Points.of(space, 0, 0, 2, 0).select(0, 1, 1, 1, 1, 1);
    double least = drops.distance(0, drops, 1) / 2;

    Plan usual = plan(drops, Question.of(1, 1), CELLS, null);
    Plan asked = plan(drops, Question.of(1, 1).withShorterTrips(0.1), CELLS, null);

    assertThat(usual.radius()).isBetween(least, 1.0001 * least);
    assertThat(asked.radius()).isBetween(1.09 * least, 1.1001 * least);
    assertThat(asked.sites().coordinate(0, 0)).isGreaterThan(1.09);
  }

  @Test
  void aTargetFactorLimitsTheShare() {
    Points drops = Points.of(PLANE, 0, 0, 2, 0).select(0, 1, 1, 1, 1, 1);

    Plan plan = plan(drops, Question.of(1, 1).withFactor(1.2).withShorterTrips(0.9), CELLS, null);

    assertThat(plan.factor()).isBetween(1.1, 1.2);
  }

  @Test
  void warmPlansNeitherCompoundTheShareNorMoveTheirSites() {
    Points drops = towns(PLANE, 2);
    Question question = ONE_SECOND.withShorterTrips(0.1);
    Plan first = plan(drops, question, CELLS, null);

    Plan last = first;
    int moved = 0;
    for (int i = 0; i < 4; i++) {
      last = plan(drops, question, CELLS, last);
      moved += moved(last);
    }

    assertThat(last.radius()).isLessThanOrEqualTo(first.radius());
    assertThat(mean(last.sites(), drops)).isLessThan(1.1 * mean(first.sites(), drops));
    assertThat(moved).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void theLimitOnMovesHolds(int maxMoved) {
    Points drops = towns(PLANE, 3);
    Plan start = plan(drops, ONE_SECOND, NO_CELLS, null);

    Plan plan =
        plan(
            drops,
            ONE_SECOND.withFrom(start.sites()).withMaxMoved(maxMoved).withShorterTrips(0.5),
            CELLS,
            null);

    assertThat(moved(plan)).isLessThanOrEqualTo(maxMoved);
    assertThat(mean(plan.sites(), drops))
        .isLessThan((maxMoved == 0 ? 1.05 : 0.9) * mean(start.sites(), drops));
  }

  @Test
  void dropsThatArriveMeanwhileAreAuditedAndServed() {
    Points drops = towns(PLANE, 4);
    Points late = Points.of(PLANE, 30, 30, 10.5, 5, 5, -0.5);
    var growing = new GrowingDrops(drops, Segment.of(drops), 0.001);
    growing.saveDuringNextSearch(late);

    Plan plan = plan(growing, ONE_SECOND.withShorterTrips(0.15), CELLS, null);

    assertThat(plan.coverage().drops()).isEqualTo(drops.size() + late.size());
    assertThat(plan.radius())
        .isBetween(
            radius(plan.sites(), drops.concat(late)),
            1.00001 * radius(plan.sites(), drops.concat(late)));
    assertThat(mean(plan.sites(), drops))
        .isLessThan(0.85 * mean(plan(drops, ONE_SECOND, NO_CELLS, null).sites(), drops));
  }

  /// The heavy end draws its site away from the place where a late drop falls.
  @Test
  void byDefaultLateDropsGetTheSlackBack() {
    Points drops = Points.of(PLANE, 0, 0, 100, 0, 104, 0).select(0, 2, 1, 1, 1, 1, 1, 1);
    Question question = Question.of(2, 1).withCandidates(Points.of(PLANE, -10, 0, 100, 0, 104, 0));
    var growing = new GrowingDrops(drops, Segment.of(drops), 0.001);
    growing.saveDuringNextSearch(Points.of(PLANE, 110.02, 0));

    assertThat(plan(drops, question, NO_CELLS, null).sites().coordinates()).contains(104.0);
    assertThat(plan(drops, question, CELLS, null).sites().coordinates()).contains(100.0);
    assertThat(plan(growing, question, CELLS, null).radius()).isBetween(10.0, 10.001);
  }

  @Test
  void eachPlanOfACurveInAnAreaIsShortened() {
    Points drops = towns(PLANE, 5);
    Question curve =
        Question.sites(List.of(15, 30))
            .withSeconds(2)
            .withThreads(1)
            .withScope(new Scope(List.of(), List.of(Polygon.rectangle(-1, -1, 11, 9)), List.of()));
    Points inside =
        drops.select(
            IntStream.range(0, drops.size()).filter(i -> drops.coordinate(i, 1) < 9).toArray());

    List<Plan> before = plan(drops, curve, NO_CELLS, null).forEachK();
    List<Plan> asked = plan(drops, curve.withShorterTrips(0.2), CELLS, null).forEachK();

    for (int i = 0; i < 2; i++) {
      assertThat(mean(asked.get(i).sites(), inside))
          .isLessThan(0.85 * mean(before.get(i).sites(), inside));
    }
  }

  @Test
  void aPlanWithNoSecondsCountsNoCells() {
    Points drops = towns(PLANE, 6);
    var source = new GrowingDrops(drops, Segment.of(drops), 0);

    plan(source, ONE_SECOND.withSeconds(0).withShorterTrips(0.1), CELLS, null);

    assertThat(source.queries).isNotEmpty().noneMatch(CountedCellsQuery.class::isInstance);
  }

  @Test
  void whatIsNotBuiltIsRefusedByName() {
    for (Question question :
        List.of(
            Question.fewestSites(1),
            Question.score(Points.of(PLANE, 0, 0)),
            Question.sites(1).withOneRound(true))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> question.withShorterTrips(0.05))
          .withMessageContaining("shortenTrips");
    }
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> ONE_SECOND.withShorterTrips(0.05).requireCompatible(Space.EUCLIDEAN_3, Set.of(0)))
        .withMessageContaining("shortenTrips");
  }

  @Test
  void aShareIsAPercentageOrBelowOne() {
    assertThat(List.of("5%", " 5.0 %", "0.05"))
        .extracting(ShorterTrips::parse)
        .containsOnly(new ShorterTrips(0.05));
    for (String text : List.of("5", "1", "100%", "-5%", "5,5%", "NaN", "")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> ShorterTrips.parse(text))
          .withMessageContaining("such as 5%");
    }
  }

  /// Five tight towns hold nine tenths of the drops. There are more places than a coarse net has.
  private static Points towns(Space space, long seed) {
    var random = new Random(seed);
    double[] centres = random.doubles(10, 1, 8).toArray();
    var coordinates = new double[2 * 24_000];
    for (int at = 0; at < coordinates.length; at += 2) {
      int town = random.nextInt(5);
      boolean rural = at % 20 == 0;
      for (int axis = 0; axis < 2; axis++) {
        coordinates[at + axis] =
            rural ? random.nextDouble(10) : centres[2 * town + axis] + 0.1 * random.nextGaussian();
      }
    }
    return new Points(space, coordinates);
  }

  private Plan plan(Points drops, Question question, boolean hasCells, @Nullable Plan earlier) {
    Plan plan =
        plan(new GrowingDrops(drops, Segment.of(drops), 0.001), question, hasCells, earlier);
    assertThat(KCenter.verify(plan, drops)).isEmpty();
    return plan;
  }

  private Plan plan(
      GrowingDrops drops, Question question, boolean hasCells, @Nullable Plan earlier) {
    leastReportedRadius = Double.POSITIVE_INFINITY;
    return Plans.issued(
        new Planner(
                hasCells ? drops : new WithoutCells(drops),
                PlanPublisher.ALONE,
                InstantSource.system(),
                1)
            .answer(
                question.withThreads(1),
                Deadline.after(question.seconds(), drops.clock),
                earlier,
                progress ->
                    leastReportedRadius = Math.min(leastReportedRadius, progress.radius())));
  }

  private static int moved(Plan plan) {
    return Objects.requireNonNull(plan.movement()).moved();
  }

  private static double mean(Points sites, Points drops) {
    var index = new NearestNeighbourIndex(sites);
    return IntStream.range(0, drops.size())
        .mapToDouble(i -> index.distance(drops, i))
        .average()
        .orElseThrow();
  }

  private static double radius(Points sites, Points drops) {
    var index = new NearestNeighbourIndex(sites);
    return IntStream.range(0, drops.size())
        .mapToDouble(i -> index.distance(drops, i))
        .max()
        .orElseThrow();
  }

  /// No partition answers for counted cells, so no trip is shortened.
  private record WithoutCells(DropSource drops) implements DropSource {
    @Override
    public Space space() {
      return drops.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return drops.partitions();
    }

    @Override
    public boolean acceptsWrites() {
      return drops.acceptsWrites();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return drops.pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      return drops.ask(query instanceof CountedCellsQuery ? Coverage.NONE : cut, query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
