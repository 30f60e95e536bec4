package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.Cut;
import depot.cut.NetCache;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.query.BandQuery;
import depot.query.PartitionQuery;
import depot.query.ShrinkBoxesQuery;
import depot.query.SplitBoxesQuery;
import depot.search.Deadline;
import depot.verify.Verifier;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Covers and capacities on a cluster with so many drops that they search the planner's fine cells.
class FineCellPlansTest {
  private static final int PLACES = 60_000;

  /// A heap that holds fewer fine cells than there are places.
  private static final long SMALL_HEAP_BYTES = 40_000_000;

  private final Drops first = repeated(scattered(PLACES, 1), 2_000);
  private final GrowingDrops drops = new GrowingDrops(first.places(), Segment.of(first), 0);
  private NetCache cache = new NetCache(SMALL_HEAP_BYTES);

  @ParameterizedTest
  @CsvSource({"0.99,,1", "0.99,2x,1", "1,2x,1", "0.99,2x,0"})
  void aPreparedSearchAsksForNoCellsAndItsPlanHasTheLateDrops(
      double cover, String capacity, double seconds) {
    prepare();
    drops.save(scattered(50, 2));
    drops.saveDuringNextSearch(scattered(50, 3));
    Question question = Question.of(20, seconds);
    question = cover < 1 ? question.withCover(cover) : question;

    Plan plan = plan(capacity == null ? question : question.withCapacity(capacity));

    assertVerifies(plan);
    assertThat(plan.factor()).isLessThan(seconds > 0 ? 1.6 : 2.5);
    assertThat(drops.queries).filteredOn(FineCellPlansTest::asksForCells).isEmpty();
    assertThat(drops.queries).filteredOn(BandQuery.class::isInstance).hasSizeLessThan(6);
  }

  @Test
  void manySitesUnderBothRulesGetOneWholeRunInLittleTime() {
    prepare();
    drops.saveDuringNextSearch(scattered(50, 3));

    Plan plan = plan(Question.of(120, 0.3).withCover(0.95).withCapacity("1.5x"));

    assertVerifies(plan);
    assertThat(plan.radius()).isLessThan(13_500);
    assertThat(drops.queries).filteredOn(FineCellPlansTest::asksForCells).isEmpty();
  }

  @Test
  void aQuestionLeavesItsCellsForTheNext() {
    Question question = Question.of(20, 0.2).withCover(0.99);
    var _ = plan(question);
    assertThat(drops.queries).filteredOn(FineCellPlansTest::asksForCells).isNotEmpty();
    drops.queries.clear();

    assertVerifies(plan(question.withCapacity("2x")));

    assertThat(drops.queries).filteredOn(FineCellPlansTest::asksForCells).isEmpty();
  }

  @Test
  void cellsOfFarFewerDropsAreFetchedAgain() {
    prepare();
    drops.save(scattered(300_000, 2));

    assertVerifies(plan(Question.of(20, 0.2).withCover(0.99)));

    assertThat(drops.queries).filteredOn(SplitBoxesQuery.class::isInstance).hasSizeGreaterThan(2);
  }

  @Test
  void aPurgeForgetsThem() {
    prepare();
    cache = cache.retaining(_ -> false);

    var _ = plan(Question.of(20, 0.2).withCover(0.99));

    assertThat(drops.queries).filteredOn(FineCellPlansTest::asksForCells).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"''", "2x"})
  void aRadiusThatTheyAreTooCoarseForIsSearchedByQueries(String capacity) {
    cache = new NetCache(SMALL_HEAP_BYTES / 200);
    prepare();
    Question question = Question.of(60, 0.5).withCover(0.9);

    assertVerifies(plan(capacity.isEmpty() ? question : question.withCapacity(capacity)));

    assertThat(drops.queries).filteredOn(ShrinkBoxesQuery.class::isInstance).isNotEmpty();
  }

  /// AW2.
  @ParameterizedTest
  @ValueSource(doubles = {0, 1})
  void aCoverThatFewPlacesMakeUpHasARadiusOfZero(double seconds) {
    Points places = scattered(150, 4);
    var parcels = new Drops.Builder(Space.GEO, places.size());
    for (int place = 0; place < places.size(); place++) {
      long count = place < 40 ? 120_000 : 8_000;
      parcels.add(places.coordinates(), places.offset(place), count, count * Weights.UNIT);
    }
    Drops lockers = parcels.build();
    var few = new GrowingDrops(lockers.places(), Segment.of(lockers), 0);
    Question question = Question.of(40, seconds).withCover(0.8).withThreads(1);

    Plan plan =
        Plans.issued(
            new Planner(few, PlanPublisher.ALONE, cache, 1L << 30, InstantSource.system(), 1)
                .answer(question, Deadline.after(seconds, few.clock), null, _ -> {}));

    assertThat(plan.radius()).isZero();
  }

  /// A late flow may split a few, and the weight of the cut takes one box.
  private static boolean asksForCells(PartitionQuery<?> query) {
    return query instanceof ShrinkBoxesQuery
        || (query instanceof SplitBoxesQuery split && split.maxCells() > 500);
  }

  private void prepare() {
    Deadline unlimited = Deadline.after(600, System::nanoTime);
    Coverage now = drops.pin(unlimited);
    assertThat(cache.bringUpTo(new Cut(drops, now, unlimited, 600), SMALL_HEAP_BYTES)).isTrue();
    drops.queries.clear();
  }

  private Plan plan(Question question) {
    return Plans.issued(
        new Planner(drops, PlanPublisher.ALONE, cache, 1L << 30, InstantSource.system(), 1)
            .answer(
                question.withThreads(1),
                Deadline.after(question.seconds(), drops.clock),
                null,
                _ -> {}));
  }

  private void assertVerifies(Plan plan) {
    var verifier = new Verifier(plan);
    List<Points> later = drops.batches().subList(1, (int) plan.coverage().versionOf(0));
    do {
      verifier.accept(0, first);
      later.forEach(batch -> verifier.accept(0, batch));
    } while (verifier.beginAnotherPass());
    assertThat(verifier.finish(Set.of(0), 1).faults()).isEmpty();
  }

  /// A town, and its thinning surroundings.
  private static Points scattered(int count, long seed) {
    var random = new SplittableRandom(seed);
    var coordinates = new double[2 * count];
    Arrays.setAll(coordinates, at -> (at % 2 == 0 ? 40 : -90) + random.nextGaussian() / 2);
    return new Points(Space.GEO, coordinates);
  }

  private static Drops repeated(Points places, long times) {
    var all = new Drops.Builder(places.space(), places.size());
    for (int place = 0; place < places.size(); place++) {
      all.add(places.coordinates(), places.offset(place), times, times * Weights.UNIT);
    }
    return all.build();
  }
}
