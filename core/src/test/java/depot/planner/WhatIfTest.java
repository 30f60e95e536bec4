package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.cut.NetCache;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.BasePlan;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Scope;
import depot.plan.SiteLabel;
import depot.query.AuditQuery;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.spatial.NearestNeighbourIndex;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// What-ifs on counted work, from a plan with solid discs for a square. Each is verified.
class WhatIfTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int SITES = 300;
  private static final double SECONDS = 3;
  private static final Points SQUARE =
      new Points(PLANE, new SplittableRandom(1).doubles(1_800_000).toArray());
  private static final Segment INDEXED = Segment.of(SQUARE);
  private static final NetCache CACHE = new NetCache();
  private static final Points PLOT = Points.of(PLANE, 0.4, 0.6);
  private static final String CARRIED = "bound from the base plan";
  private static final String REPROVED = "bound from the base plan, proved again";

  private static Plan base;

  private final GrowingDrops drops = new GrowingDrops(SQUARE, INDEXED, 0);

  @BeforeAll
  static void planTheBase() {
    base = fresh(SITES, SECONDS).toBuilder().id(7).build();
  }

  @Test
  void aPinnedDepotMovesFewSitesAndKeepsTheBoundAndTheIds() {
    Plan plan = verified(ask(Question.of(SITES - 1, 1).withFixed(PLOT)));

    assertThat(plan.lowerBound()).isEqualTo(base.lowerBound());
    assertThat(plan.radius()).isLessThan(1.02 * base.radius());
    assertThat(moved(plan)).isLessThanOrEqualTo(20);
    assertThat(ids(plan).stream().filter(ids(base)::contains)).hasSizeGreaterThan(SITES - 10);
    assertThat(plan.base()).isEqualTo(new BasePlan(7, Points.of(PLANE), 0));
  }

  @Test
  void aBaseWithHalfTheSitesIsNoStart() {
    Points corners = Points.of(PLANE, 0, 0, 0, 3, 4, 0, 4, 3);
    Plan one = KCenter.of(corners).solve(Question.of(1, 0));
    var few = new GrowingDrops(corners, Segment.of(corners), 0);

    Plan two = ask(few, Question.of(2, 0), new Basis(one, List.of()), new NetCache());

    assertThat(KCenter.verify(two, corners)).isEmpty();
    assertThat(two.sites().size()).isEqualTo(2);
    assertThat(two.radius()).isLessThan(0.7 * one.radius());
  }

  /// A warm search leaves some of the base's sites between the towns.
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void aFewSitesThatGrowByOverATenthAreAsGoodAsFreshOnes(double seconds) {
    for (int seed = 0; seed < 4; seed++) {
      var random = new SplittableRandom(seed);
      double[] towns = random.doubles(2 * 8, 0, 100).toArray();
      var coordinates = new double[2 * 300];
      Arrays.setAll(coordinates, at -> towns[at % towns.length] + random.nextDouble(5));
      var places = new Points(PLANE, coordinates);
      KCenter solver = KCenter.of(places).reproducible(seed);
      Question eight = Question.of(8, seconds);

      Plan plan = solver.solveFrom(solver.solve(Question.of(5, 0.1)), eight);

      assertThat(KCenter.verify(plan, places)).isEmpty();
      assertThat(plan.radius()).as("seed %s", seed).isLessThan(1.02 * solver.solve(eight).radius());
    }
  }

  @Test
  void theSameQuestionNeedsOneAuditAndOneTally() {
    Plan plan = verified(ask(Question.of(SITES, 1)));

    assertThat(moved(plan)).isZero();
    assertThat(drops.queries).hasSize(2).allMatch(AuditQuery.class::isInstance);
    assertThat(drops.clock.getAsLong() / 1e9).isLessThan(0.1);
  }

  @Test
  void aClosedSiteIsGoneWithItsIdAndNoneStandsNearIt() {
    int site = new NearestNeighbourIndex(base.sites()).to(PLOT, 0);
    long id = base.labels().get(site).id();

    Plan plan = verified(ask(Question.closing(List.of(id)).withSeconds(1)));

    assertThat(plan.k()).isEqualTo(SITES - 1);
    assertThat(ids(plan)).doesNotContain(id);
    assertThat(new NearestNeighbourIndex(plan.sites()).distance(base.sites(), site))
        .isGreaterThan(base.radius() / 10);
    assertThat(plan.radius()).isLessThan(1.03 * base.radius());

    var near = new BasePlan(7, plan.sites().select(0), base.radius() / 10);
    assertThat(KCenter.verify(plan.toBuilder().base(near).build(), SQUARE))
        .singleElement()
        .asString()
        .contains("from a closed one");
  }

  @Test
  void anAreaThatIsLeftOutTakesItsRowsAndDiscsWithIt() {
    Plan plan = verified(ask(Question.of(SITES, SECONDS).withScope(without(0.4, 0.55))));

    assertThat(steps(plan)).contains(REPROVED).doesNotContain(CARRIED);
    assertThat(plan.factor()).isLessThan(base.factor() + 0.08);
    assertThat(moved(plan)).isLessThanOrEqualTo(20);
  }

  @Test
  void anotherKTakesItsSitesFromTheRungBelowAndItsBoundFromTheOneAbove() {
    Plan below = fresh(200, 0.5);
    Plan above = fresh(208, 0.5);

    Plan plan =
        verified(
            ask(drops, Question.of(205, 1), new Basis(base, List.of(below, above)), copyOfCache()));

    assertThat(plan.radius()).isLessThanOrEqualTo(below.radius());
    assertThat(plan.lowerBound()).isGreaterThanOrEqualTo(above.lowerBound());
    assertThat(drops.clock.getAsLong() / 1e9).isLessThan(0.2);
    assertThat(Objects.requireNonNull(plan.movement()).fromPlan()).isEqualTo(7);
  }

  @Test
  void aBaseThatIsNoHelpCostsNothing() {
    for (int k : new int[] {SITES / 2, 2 * SITES}) {
      Plan plan = verified(ask(Question.of(k, 0.6)));

      assertThat(plan.factor()).as("k = %s", k).isLessThan(fresh(k, 0.6).factor() + 0.03);
    }
  }

  @Test
  void placesThatAreNewSinceTheBaseOrDuringTheSearchGetSites() {
    drops.save(Points.of(PLANE, 3, 3));
    drops.saveDuringNextSearch(Points.of(PLANE, -2, 0.5));

    Plan plan = ask(drops, Question.of(SITES, 1), new Basis(base, List.of()), copyOfCache());

    assertThat(KCenter.verify(plan, drops.batches().stream().reduce(Points::concat).orElseThrow()))
        .isEmpty();
    assertThat(plan.radius()).isLessThan(1.05 * base.radius());
    assertThat(plan.lowerBound()).isEqualTo(base.lowerBound());
  }

  @Test
  void afterARemovalTheBoundIsProvedAgainOnTheDropsThatAreLeft() {
    Points left =
        SQUARE.select(
            IntStream.range(0, SQUARE.size())
                .filter(drop -> drop % 50 > 0 && SQUARE.distance(drop, PLOT, 0) > 0.05)
                .toArray());
    var layer = new PartitionSnapshot.Layer(Segment.of(left), 2);
    var snapshot = new PartitionSnapshot(0, 2, List.of(layer), _ -> 0, 2);
    var fewer = new LocalDropSource(PLANE, List.of(snapshot), ForkJoinPool.commonPool());

    Plan plan = ask(fewer, Question.of(SITES, SECONDS), new Basis(base, List.of()), new NetCache());

    assertThat(KCenter.verify(plan, left)).isEmpty();
    assertThat(steps(plan)).contains(REPROVED).doesNotContain(CARRIED);
    assertThat(plan.factor()).isLessThan(base.factor() + 0.06);
  }

  @Test
  void aLimitOnMovesCountsFromTheBase() {
    Plan plan = verified(ask(Question.of(SITES - 1, 1).withFixed(PLOT).withMaxMoved(0)));

    assertThat(moved(plan)).isZero();
  }

  @Test
  void aSuccessorKeepsTheBanWhateverItsPredecessorsDraft() {
    var lost =
        new SearchDraft(
            base.coverage(), base.sites(), base.radius(), Points.of(PLANE), base.certificate());
    var handover =
        new DraftHandover() {
          @Override
          public Optional<SearchDraft> inherited() {
            return Optional.of(lost);
          }

          @Override
          public void offer(SearchDraft draft) {}
        };
    // A base that had less time than the question is searched on from.
    for (Plan start : List.of(base, base.toBuilder().question(Question.of(SITES, 0)).build())) {
      Question question = Question.closing(List.of(ids(base).get(9))).withK(SITES);

      verified(
          Plans.issued(
              planner(drops, copyOfCache())
                  .beginFrom(
                      new Basis(start, List.of()),
                      question.withSeconds(0.5).withThreads(1),
                      Deadline.after(0.5, drops.clock),
                      _ -> {},
                      handover)
                  .toEnd()));
    }
  }

  private Plan ask(Question question) {
    return ask(drops, question, new Basis(base, List.of()), copyOfCache());
  }

  private static NetCache copyOfCache() {
    return CACHE.retaining(_ -> true);
  }

  private static Plan ask(DropSource drops, Question question, Basis basis, NetCache cache) {
    WorkClock clock = drops instanceof GrowingDrops growing ? growing.clock : new WorkClock();
    return Plans.issued(
        planner(drops, cache)
            .beginFrom(
                basis,
                question.withThreads(1),
                Deadline.after(question.seconds(), clock),
                _ -> {},
                DraftHandover.NONE)
            .toEnd());
  }

  private static Plan fresh(int k, double seconds) {
    var drops = new GrowingDrops(SQUARE, INDEXED, 0);
    return Plans.issued(
        planner(drops, k == SITES ? CACHE : copyOfCache())
            .answer(
                Question.of(k, seconds).withThreads(1),
                Deadline.after(seconds, drops.clock),
                null,
                _ -> {}));
  }

  private static Planner planner(DropSource drops, NetCache cache) {
    return new Planner(drops, PlanPublisher.ALONE, cache, 1L << 30, InstantSource.system(), 1);
  }

  private static Plan verified(Plan plan) {
    assertThat(KCenter.verify(plan, SQUARE)).isEmpty();
    return plan;
  }

  private static Scope without(double from, double to) {
    return new Scope(List.of(), List.of(), List.of(Polygon.rectangle(from, from, to, to)));
  }

  private static int moved(Plan plan) {
    return Objects.requireNonNull(plan.movement()).moved();
  }

  private static List<Long> ids(Plan plan) {
    return plan.labels().stream().map(SiteLabel::id).toList();
  }

  private static List<String> steps(Plan plan) {
    return plan.steps().stream().map(Plan.Step::name).toList();
  }
}
