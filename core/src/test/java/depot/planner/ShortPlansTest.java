package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.NetCache;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Plan;
import depot.plan.PlanProgress;
import depot.plan.Question;
import depot.query.AuditQuery;
import depot.query.HullQuery;
import depot.query.OccupancyQuery;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.verify.Verifier;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Plans with a fraction of a second of counted work, on a square whose summaries an earlier plan
/// has left. Greedy sites and their bound prove about 2.
class ShortPlansTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int SITES = 100;
  private static final Points SQUARE = square(900_000);
  private static final Segment INDEXED = Segment.of(SQUARE);

  private final NetCache cache = new NetCache();
  private final List<PlanProgress> progress = new ArrayList<>();

  @Test
  void onSlowNodesTheFinalAuditIsTheOnlyQuery() {
    var drops = new GrowingDrops(SQUARE, INDEXED, 0.1);
    var _ = plan(drops, SITES, 3);

    Plan plan = plan(drops, SITES, 0.3);

    assertThat(plan.factor()).isLessThan(1.2);
    assertThat(drops.queries).singleElement().isInstanceOf(AuditQuery.class);
    assertThat(progress).extracting(PlanProgress::radius).containsExactly(plan.radius());
  }

  @Test
  void aPlanWhoseFinalAuditNeedsAllOfItsTimeStillSearches() {
    var drops = new GrowingDrops(SQUARE, INDEXED, 0);
    var _ = plan(drops, SITES, 0.5);
    cache.rememberTally(SITES + 1, 0.6);

    assertThat(plan(drops, SITES, 0.5).factor()).isLessThan(1.25);
  }

  @Test
  void placesThatTheSummariesLackGetSitesBeforeTheFinalAudit() {
    var drops = new GrowingDrops(SQUARE, INDEXED, 0);
    double before = plan(drops, SITES, 0.5).radius();
    drops.save(Points.of(PLANE, 3, 3, 3, 4, -2, 0.5));

    Plan plan = plan(drops, SITES, 0.3);

    assertThat(plan.radius()).isLessThan(1.06 * before);
    assertThat(drops.queries).filteredOn(AuditQuery.class::isInstance).hasSize(1);
    assertThat(drops.queries).noneMatch(HullQuery.class::isInstance);
  }

  /// ZR4. With 0.01 s the first query takes all of the time, and with 0.6 s the search's audits do.
  @Test
  void aWarmPlanAbsorbsNewPlacesHoweverLittleTimeItHas() {
    for (double seconds : new double[] {0.01, 0.6}) {
      var drops = new GrowingDrops(SQUARE, INDEXED, 0.1);
      Plan earlier = plan(drops, 4 * SITES, 5, null);
      drops.save(Points.of(PLANE, 3, 3, -2, 0.5));

      Plan plan = plan(drops, 4 * SITES, seconds, earlier);

      assertThat(plan.radius()).as("%s s", seconds).isLessThan(1.04 * earlier.radius());
      assertThat(plan.lowerBound()).isGreaterThanOrEqualTo(earlier.lowerBound());
      assertThat(plan.movement()).isNotNull().matches(movement -> movement.moved() < 100);
    }
  }

  @Test
  void morePlacesThanSpareSitesNeedNoSearchOnSlowNodes() {
    var drops = new GrowingDrops(SQUARE, INDEXED, 0);
    double calm = plan(drops, 4 * SITES, 3).radius();
    drops.saveDuringNextSearch(Points.of(PLANE, 3, 3, 3, 4, -2, 0.5));
    drops.slowDownAfterFirstCut(0.6);

    assertThat(plan(drops, 4 * SITES, 5).radius()).isLessThan(1.05 * calm);
  }

  @Test
  void fourTimesTheSitesNeedNoFinerHullsOrBitmap() {
    var drops = new GrowingDrops(SQUARE, INDEXED, 0);
    var _ = plan(drops, SITES, 0.5);

    assertThat(plan(drops, 4 * SITES, 0.6).factor()).isLessThan(1.3);
    assertThat(drops.queries)
        .noneMatch(query -> query instanceof HullQuery || query instanceof OccupancyQuery);
  }

  @Test
  void dropsTooSparseForALongAnnealingOrForDiscsStillGetHullsAndTheRaster() {
    Points all = square(100_000).concat(square(100_000));

    Plan plan = plan(new GrowingDrops(all, Segment.of(all), 0), SITES, 0.2);

    assertThat(plan.steps())
        .extracting(Plan.Step::name)
        .contains("sites by hull annealing", "bound on a raster");
    assertThat(plan.factor()).isLessThan(1.3);
  }

  private Plan plan(GrowingDrops drops, int k, double seconds) {
    return plan(drops, k, seconds, null);
  }

  private Plan plan(GrowingDrops drops, int k, double seconds, @Nullable Plan earlier) {
    drops.queries.clear();
    progress.clear();
    var planner =
        new Planner(drops, PlanPublisher.ALONE, cache, 1L << 30, InstantSource.system(), 1);
    Question question = Question.of(k, seconds).withThreads(1);
    Plan plan =
        Plans.issued(
            planner.answer(question, Deadline.after(seconds, drops.clock), earlier, progress::add));
    var verifier = new Verifier(plan);
    drops.batches().forEach(batch -> verifier.accept(0, batch));
    assertThat(verifier.finish(Set.of(), 2).faults()).isEmpty();
    return plan;
  }

  private static Points square(int drops) {
    return new Points(PLANE, new SplittableRandom(1).doubles(2L * drops).toArray());
  }

  @Test
  void aRemovalDelaysAShortPlanInProportion() {
    var clock = new WorkClock();
    var removed = new Points(Space.EUCLIDEAN_2, new SplittableRandom(2).doubles(4_000).toArray());

    var _ =
        PartialCoverTest.ask(
            new PartialCoverTest.Removal(removed, 1), Question.sites(20), clock, null);

    assertThat(clock.getAsLong() / 1e9).as("of 0.2 s").isLessThan(0.3);
  }
}
