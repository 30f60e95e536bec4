package depot.cluster.purge;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cut.Cut;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Assignment;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.PlanBuilder;
import depot.plan.PricedBoxes;
import depot.plan.Question;
import depot.plan.RowBoxes;
import depot.plan.Scope;
import depot.plan.ShardId;
import depot.plan.Siting;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.store.PlaceFilter;
import depot.store.RemovedPlaces;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

/// Which plans a purge withdraws. Each is of version 3, and the latest removal is version 5.
class PlanInspectorTest {
  private static final long EXAMINED_PLAN = 7;
  private static final Points FAR = Points.of(Space.GEO, 10, 10);
  private static final Points HOME = Points.of(Space.GEO, 39.967686, -101.584318);
  private static final Points BESIDE_HOME = Points.of(Space.GEO, 39.967686, -101.58431800000001);
  private static final Points NEIGHBOUR = Points.of(Space.GEO, 39.968, -101.584);
  private static final Points IN_TOWN = Points.of(Space.GEO, 39.9, -101.5);

  /// Has the home, but not its neighbour.
  private static final Polygon PLOT = Polygon.rectangle(-101.5844, 39.9676, -101.5842, 39.9678);

  private static final Polygon TOWN = Polygon.rectangle(-102, 39, -101, 40);
  private static final List<Question> GIVING_HOME =
      List.of(
          Question.of(2, 0).withFrom(HOME),
          Question.of(1, 0).withFixed(HOME),
          Question.of(2, 0).withCandidates(NEIGHBOUR.concat(FAR).concat(HOME)));

  @Test
  void aSiteThatRoundingHasMovedOffARemovedDropShowsIt() {
    Plan plan = plan(BESIDE_HOME, HOME, 1);

    assertThat(isWithdrawn(plan, FAR)).isTrue();
    assertThat(isWithdrawn(plan, FAR.concat(HOME))).isFalse();
  }

  @Test
  void aSiteOnARemovedDropShowsItThoughItServesOthers() {
    Points neighbour = Points.of(Space.GEO, 39.9676861, -101.584318);

    assertThat(isWithdrawn(plan(HOME, HOME, 2), FAR.concat(neighbour))).isTrue();
    assertThat(isWithdrawn(plan(neighbour, HOME, 2), FAR)).as("a centimetre away").isFalse();
  }

  @Test
  void aSiteAtAPoleShowsNothingWhileItsDropIsThereUnderOtherCoordinates() {
    Points drop = Points.of(Space.GEO, -90, 139.27);
    Points site = Points.of(Space.GEO, -90, 180);
    Plan plan = plan(site, site, 1);

    assertThat(isWithdrawn(plan, FAR.concat(drop))).isFalse();
    assertThat(isWithdrawn(plan, FAR)).isTrue();
  }

  @Test
  void aFixedDepotOrAScoredOneOnARemovedDropShowsIt() {
    for (Question question :
        List.of(
            Question.of(1, 0).withFixed(HOME),
            Question.score(HOME.concat(Points.of(Space.GEO, 10.009, 10))))) {
      assertThat(isWithdrawn(plan(question, HOME, HOME, 1), FAR)).isTrue();
      assertThat(isWithdrawn(plan(question, HOME, HOME, 1), FAR.concat(HOME))).isFalse();
      assertThat(isWithdrawn(plan(question, HOME, NEIGHBOUR, 1), FAR)).isFalse();
    }
  }

  @Test
  void aFixedDepotIsNotTakenForADropWhereNewSitesMustBeAtDrops() {
    Points left = FAR.concat(NEIGHBOUR).concat(Points.of(Space.GEO, 10.009, 10));
    Question question = Question.of(1, 0).withSiting(Siting.AT_DROPS).withFixed(HOME);

    assertThat(isWithdrawn(plan(question, HOME, NEIGHBOUR, 1), left)).isFalse();
  }

  @Test
  void aGivenPlaceInAnErasedAreaCountsBeforeAndAfterTheErasure() {
    for (Question question : GIVING_HOME) {
      Plan plan = plan(question, NEIGHBOUR, NEIGHBOUR, 1);
      for (long version : new long[] {2, 5}) {
        assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR), erased(PLOT, version))).isTrue();
        assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR), erased(TOWN, version))).isTrue();
      }
      assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR))).as("with no erasure there").isFalse();
      assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR).concat(HOME), erased(PLOT, 2)))
          .as("once it is a drop again")
          .isFalse();
    }
  }

  @Test
  void soDoesOneOnARetractedRowOrAnyIfTheRowsAreNotKnown() {
    Points left = FAR.concat(NEIGHBOUR);
    for (Question question : GIVING_HOME) {
      Plan plan = plan(question, NEIGHBOUR, NEIGHBOUR, 1);

      assertThat(isWithdrawn(plan, left, retracted(PlaceFilter.EMPTY.with(BESIDE_HOME)))).isTrue();
      assertThat(isWithdrawn(plan, left, retracted(PlaceFilter.EMPTY.with(IN_TOWN)))).isFalse();
      assertThat(isWithdrawn(plan, left, retracted(PlaceFilter.EVERYTHING))).isTrue();
    }
    assertThat(isWithdrawn(plan(IN_TOWN, NEIGHBOUR, 2), left, retracted(PlaceFilter.EVERYTHING)))
        .as("a plan that was given no place")
        .isFalse();
  }

  /// The planner of 80a66a99 kept such a site across the removal, which is version 3 here.
  @Test
  void aLaterPlanOfAnEarlierReleaseThatKeptASiteOnARemovedDropIsWithdrawn() {
    Plan plan = plan(HOME, NEIGHBOUR, 2);

    assertThat(inspect(plan, FAR.concat(NEIGHBOUR), erased(PLOT, 3))).contains(HOME);
    assertThat(inspect(plan, FAR.concat(NEIGHBOUR), retracted(PlaceFilter.EMPTY.with(HOME))))
        .contains(HOME);
  }

  /// No partition has a record of it.
  @Test
  void aPlanThatShowsAnAddressWhichWasLostBeforeItsErasureIsWithdrawn() {
    assertThat(isWithdrawn(plan(HOME, HOME, 1), FAR, RemovedPlaces.NONE)).isTrue();
  }

  @Test
  void aSiteInAnAreaThatHasDropsAgainCountsOnlyIfItsPlanCameBeforeTheErasure() {
    Plan plan = plan(IN_TOWN, NEIGHBOUR, 2);

    assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR), erased(TOWN, 3))).isFalse();
    assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR), erased(TOWN, 4))).isTrue();
  }

  @Test
  void anEmptyAreaWithinItStillCounts() {
    var both = new RemovedPlaces(PlaceFilter.EMPTY, Map.of(TOWN, 2L, PLOT, 3L));

    assertThat(isWithdrawn(plan(HOME, NEIGHBOUR, 2), FAR.concat(NEIGHBOUR), both)).isTrue();
    assertThat(isWithdrawn(plan(IN_TOWN, NEIGHBOUR, 2), FAR.concat(NEIGHBOUR), both)).isFalse();
  }

  @Test
  void aSiteThatStayedOnAGivenPlaceIsReportedForThePlansThatStartFromIt() {
    Plan plan = plan(Question.of(2, 0).withFrom(HOME), HOME, NEIGHBOUR, 2);

    assertThat(inspect(plan, FAR.concat(NEIGHBOUR), erased(TOWN, 2))).contains(HOME);
  }

  @Test
  void aSiteCountsAsGivenIfThePlanThatItMayComeFromWasNotExamined() {
    Plan plan = plan(HOME, NEIGHBOUR, 2);
    Plan heir = plan.toBuilder().movement(new Plan.Movement(EXAMINED_PLAN, 0, 0, 0)).build();
    Plan orphan = plan.toBuilder().movement(new Plan.Movement(EXAMINED_PLAN + 1, 0, 0, 0)).build();
    Points left = FAR.concat(NEIGHBOUR).concat(Points.of(Space.GEO, 10.009, 10));

    for (RemovedPlaces removed : List.of(erased(TOWN, 2), retracted(PlaceFilter.EVERYTHING))) {
      assertThat(inspect(orphan, left, removed)).contains(HOME);
      assertThat(inspect(heir, left, removed)).isEmpty();
    }
    assertThat(inspect(orphan, left, erased(Polygon.rectangle(0, 0, 1, 1), 2))).isEmpty();
  }

  @Test
  void aVertexOfTheQuestionsAreaCountsEvenIfThatIsTheErasedPolygon() {
    Polygon fromHome = Polygon.rectangle(-101.584318, 39, -101, 39.967686);
    for (Polygon excluded : List.of(fromHome, PLOT)) {
      var scope = new Scope(List.of(), List.of(), List.of(excluded));
      Plan plan = plan(Question.of(2, 0).withScope(scope), NEIGHBOUR, NEIGHBOUR, 1);

      assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR), erased(PLOT, 2))).isTrue();
    }
  }

  @Test
  void soItDoesWhereThereAreDropsAgainOrTheRetractedRowsAreNotKnown() {
    Polygon fromHome = Polygon.rectangle(-101.584318, 30, -90, 39.967686);
    var scope = new Scope(List.of(), List.of(), List.of(fromHome));
    Plan plan = plan(Question.of(2, 0).withScope(scope), NEIGHBOUR, NEIGHBOUR, 1);

    assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR), erased(TOWN, 2))).isTrue();
    assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR), retracted(PlaceFilter.EVERYTHING)))
        .isTrue();
    assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR))).isFalse();
  }

  @Test
  void aPricedBoxOrOneOfTheAssignmentShowsTheDropsOnItsSides() {
    Points none = Points.of(Space.GEO);
    long[] weight = {2_000};
    var prices =
        new RowBoxes(none, new long[0], new PricedBoxes(HOME, NEIGHBOUR, weight, new double[] {1}));
    Plan plain = plan(IN_TOWN, NEIGHBOUR, 2);

    for (PlanBuilder plan :
        List.of(
            plain.toBuilder().certificate(Certificate.ofBoxes(none, new long[0], 1, prices)),
            plain.toBuilder()
                .addDetails(List.of(new Assignment(HOME, NEIGHBOUR, new int[1], weight))))) {
      assertThat(isWithdrawn(plan.build(), FAR.concat(NEIGHBOUR))).isTrue();
      assertThat(isWithdrawn(plan.build(), FAR.concat(NEIGHBOUR).concat(HOME))).isFalse();
    }
  }

  @Test
  void aBoxOfTheCertificateShowsTheDropsOnItsSides() {
    var box =
        Certificate.ofBoxes(HOME, new long[] {1}, 1, new RowBoxes(NEIGHBOUR, new long[] {2_000}));
    Plan plan = plan(IN_TOWN, NEIGHBOUR, 2).toBuilder().certificate(box).build();
    Points otherCorners = Points.of(Space.GEO, 39.967686, -101.584, 39.968, -101.584318);

    assertThat(isWithdrawn(plan, FAR.concat(HOME))).isTrue();
    assertThat(isWithdrawn(plan, FAR.concat(NEIGHBOUR))).isTrue();
    assertThat(isWithdrawn(plan, FAR)).isTrue();
    assertThat(isWithdrawn(plan, FAR.concat(otherCorners))).isFalse();
  }

  private static RemovedPlaces erased(Polygon polygon, long version) {
    return new RemovedPlaces(PlaceFilter.EMPTY, Map.of(polygon, version));
  }

  private static RemovedPlaces retracted(PlaceFilter rows) {
    return new RemovedPlaces(rows, Map.of());
  }

  private static boolean isWithdrawn(Plan plan, Points left) {
    return isWithdrawn(plan, left, RemovedPlaces.NONE);
  }

  private static boolean isWithdrawn(Plan plan, Points left, RemovedPlaces removed) {
    return inspect(plan, left, removed).isPresent();
  }

  private static Optional<Points> inspect(Plan plan, Points left, RemovedPlaces removed) {
    var layer = new PartitionSnapshot.Layer(Segment.of(left), 5);
    var now = new PartitionSnapshot(0, 5, List.of(layer), _ -> 0, 5);
    var source = new LocalDropSource(Space.GEO, List.of(now), ForkJoinPool.commonPool());
    var cut = new Cut(source, Coverage.of(now.entry()), Deadline.after(60, System::nanoTime), 60);
    var removals = new ClusterRemovals();
    removals.add(ShardId.root(0), removed);
    return new PlanInspector(removals, () -> cut)
        .inspect(plan, PlaceFilter.EMPTY, id -> id == EXAMINED_PLAN);
  }

  private static Plan plan(Points site, Points nearestDrop, long served) {
    return plan(Question.of(2, 0), site, nearestDrop, served);
  }

  /// With one more site, which serves the farthest drop.
  private static Plan plan(Question question, Points site, Points nearestDrop, long served) {
    double nearest = site.distance(0, nearestDrop, 0);
    var statistics =
        new Plan.SiteStatistics(
            FAR.at(0),
            0,
            new long[] {served, 1},
            new double[] {served == 1 ? nearest : 500, 1000},
            new double[] {nearest, 1000},
            null);
    return Plan.builder(question, site.concat(Points.of(Space.GEO, 10.009, 10)), 1000)
        .id(1)
        .coverage(Coverage.of(new Coverage.Entry(0, 3, served + 1)))
        .certificate(Certificate.none(Space.GEO))
        .statistics(statistics)
        .build();
  }
}
