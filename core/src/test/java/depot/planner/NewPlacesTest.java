package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.Cut;
import depot.cut.NetCache;
import depot.cut.NetFetcher;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.query.AuditQuery;
import depot.query.NetQuery;
import depot.search.Deadline;
import depot.solver.greedy.FarthestFirst;
import depot.spatial.NearestNeighbourIndex;
import depot.verify.Verifier;
import depot.workload.NewPlaces;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/// Drops that fall where none fell before, on counted work. journal/decisions/new-places.md has the
/// figures.
class NewPlacesTest {
  private static final Points COURIER = Workload.named("courier", 300_000, 1, 1).partition(0);
  private static final Segment INDEXED = Segment.of(COURIER);

  /// Enough sites for three to be spare.
  private static final Question MANY_SITES = Question.of(900, 2).withThreads(1);

  private static Plan calm;

  @BeforeAll
  static void planWithoutNewPlaces() {
    calm = plan(courier(), new NetCache(), MANY_SITES);
  }

  @Test
  void dropsThatArriveDuringTheSearchTakeSpareSites() {
    GrowingDrops drops = courier();
    drops.saveDuringNextSearch(events(3));

    Plan plan = plan(drops, new NetCache(), MANY_SITES);

    assertThat(plan.factor()).isLessThan(calm.factor() + 0.001);
    assertThat(calm.sites().size()).isEqualTo(MANY_SITES.k());
  }

  @Test
  void withTooFewSpareSitesOthersMoveAndTheCertificateIsKept() {
    GrowingDrops drops = courier();
    drops.saveDuringNextSearch(events(8));

    Plan plan = plan(drops, new NetCache(), MANY_SITES);

    assertThat(plan.lowerBound()).isGreaterThanOrEqualTo(calm.lowerBound());
    assertThat(plan.radius()).isLessThan(1.11 * calm.radius());
  }

  /// Each site that leaves a lattice for a new place leaves a gap as wide as the greedy radius.
  @Test
  void gapsInALatticeAreClosedThoughQueriesAreSlow() {
    Points square = Workload.named("uniform-2d", 200_000, 1, 1).partition(0);
    var drops = new GrowingDrops(square, Segment.of(square), 0.005);
    drops.saveDuringNextSearch(
        Points.of(square.space(), 2, 0, 2, 0.2, 2, 0.4, 2, 0.6, 2, 0.8, 2, 1));
    drops.slowDownAfterFirstCut(0.1);

    Plan plan = plan(drops, new NetCache(), Question.of(300, 4).withThreads(1));

    assertThat(plan.factor()).isLessThan(1.4);
  }

  @Test
  void newPlacesWeakenNeitherSearchOfAPlannerThatHasCachedItsNets() {
    GrowingDrops drops = courier();
    var cache = new NetCache();
    var _ = plan(drops, cache, MANY_SITES);
    var places = new NewPlaces(calm.sites(), calm.radius(), 2);
    drops.save(
        events(3)
            .concat(Stream.generate(places::area).limit(5).reduce(Points::concat).orElseThrow()));

    Plan plan = plan(drops, cache, MANY_SITES);

    assertThat(plan.factor()).isLessThan(calm.factor() + 0.01);
  }

  /// LR1. No bound could excuse a drop that far from every site, so none is worth a finer net.
  @Test
  void aFarDropCostsAPlanWithNoSearchNoNewNet() {
    GrowingDrops drops = courier();
    var cache = new NetCache();
    Question question = Question.of(900, 0).withThreads(1);
    var _ = plan(drops, cache, question);
    drops.save(Points.of(Space.GEO, -60, 100));
    drops.queries.clear();

    var _ = plan(drops, cache, question);

    assertThat(drops.queries)
        .filteredOn(NetQuery.class::isInstance)
        .singleElement()
        .matches(query -> !query.isBulk(), "asks only for the new cells");
    assertThat(drops.queries).filteredOn(AuditQuery.class::isInstance).hasSize(1);
  }

  @Test
  void aBriefWarmPlanAlsoLeavesSitesSpare() {
    GrowingDrops drops = courier();
    drops.saveDuringNextSearch(events(3));

    Plan plan = plan(drops, new NetCache(), MANY_SITES.withSeconds(1), calm);

    assertThat(plan.factor()).isLessThan(calm.factor() + 0.01);
  }

  @Test
  void aWarmPlanThatIsTooBriefToFreeSpareSitesKeepsTheOldOnes() {
    Plan plan = plan(courier(), new NetCache(), MANY_SITES.withSeconds(0.1), calm);

    assertThat(plan.radius()).isLessThanOrEqualTo(calm.radius());
    assertThat(plan.lowerBound()).isGreaterThanOrEqualTo(calm.lowerBound());
  }

  @Test
  void aCachedNetHoldsANewPlaceAtEveryLevel() {
    Points square = Workload.named("uniform-2d", 600_000, 1, 1).partition(0);
    var drops = new GrowingDrops(square, Segment.of(square), 0);
    var cache = new NetCache();
    var _ = new NetFetcher(cut(drops), cache, 1 << 20).fetch(0, 300_000);
    Points place = Points.of(square.space(), 1.5, 0.5);
    drops.save(place);

    var nets = new NetFetcher(cut(drops), cache, 1 << 20);

    for (int cells : new int[] {300_000, 20_000}) {
      assertThat(new NearestNeighbourIndex(nets.fetch(0, cells).points()).distance(place, 0))
          .isZero();
    }
  }

  @Test
  void noSiteIsSpareWhereEachHasAClusterToItself() {
    Workload planted = Workload.named("planted-2d", 60_000, 1, 1, 600);
    Points points = planted.partition(0);

    Plan plan =
        plan(
            new GrowingDrops(points, Segment.of(points), 0),
            new NetCache(),
            Question.of(600, 1).withThreads(1));

    assertThat(plan.radius()).isLessThan(1.01 * planted.optimum().orElseThrow());
  }

  @Test
  void aLateDropFarFromEveryCandidateRaisesTheBound() {
    GrowingDrops drops = courier();
    drops.saveDuringNextSearch(Points.of(Space.GEO, 38, -63));
    var among = new Siting.Among(FarthestFirst.traverse(COURIER, 2_000));

    Plan plan = plan(drops, new NetCache(), Question.of(20, 0.5).withSiting(among).withThreads(1));

    assertThat(plan.factor()).isLessThan(1.001);
  }

  private static Points events(int count) {
    var places = new NewPlaces(calm.sites(), calm.radius(), 1);
    return Stream.generate(places::event).limit(count).reduce(Points::concat).orElseThrow();
  }

  private static GrowingDrops courier() {
    return new GrowingDrops(COURIER, INDEXED, 0.005);
  }

  private static Cut cut(GrowingDrops drops) {
    Deadline deadline = Deadline.after(10, drops.clock);
    return new Cut(drops, drops.pin(deadline), deadline, 10);
  }

  private static Plan plan(GrowingDrops drops, NetCache cache, Question question) {
    return plan(drops, cache, question, null);
  }

  private static Plan plan(
      GrowingDrops drops, NetCache cache, Question question, @Nullable Plan earlier) {
    var planner =
        new Planner(drops, PlanPublisher.ALONE, cache, 4L << 30, InstantSource.system(), 1);
    Plan plan =
        Plans.issued(
            planner.answer(
                question, Deadline.after(question.seconds(), drops.clock), earlier, _ -> {}));
    var verifier = new Verifier(plan);
    drops.batches().forEach(batch -> verifier.accept(0, batch));
    assertThat(verifier.finish(Set.of(0), 2).faults()).isEmpty();
    return plan;
  }
}
