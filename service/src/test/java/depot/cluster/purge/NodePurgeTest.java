package depot.cluster.purge;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.cluster.partition.PurgePoint;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.query.LocalDropSource;
import depot.query.PartitionSnapshot;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/// Which plans a purge withdraws. Each is of version 3, and the latest removal is version 5.
class NodePurgeTest {
  private static final Points FAR = Points.of(Space.GEO, 10, 10);
  private static final Points HOME = Points.of(Space.GEO, 39.967686, -101.584318);
  private static final Points BESIDE_HOME = Points.of(Space.GEO, 39.967686, -101.58431800000001);

  @Test
  void aSiteThatRoundingHasMovedOffARemovedDropShowsIt() {
    Plan plan = plan(BESIDE_HOME, HOME, 1);

    assertThat(isWithdrawn(plan, FAR, 5)).isTrue();
    assertThat(isWithdrawn(plan, FAR.concat(HOME), 5)).isFalse();
  }

  @Test
  void aSiteOnARemovedDropShowsItThoughItServesOthers() {
    Points neighbour = Points.of(Space.GEO, 39.9676861, -101.584318);

    assertThat(isWithdrawn(plan(HOME, HOME, 2), FAR.concat(neighbour), 5)).isTrue();
    assertThat(isWithdrawn(plan(neighbour, HOME, 2), FAR, 5)).as("a centimetre away").isFalse();
  }

  @Test
  void aSiteAtAPoleShowsNothingWhileItsDropIsThereUnderOtherCoordinates() {
    Points drop = Points.of(Space.GEO, -90, 139.27);
    Points site = Points.of(Space.GEO, -90, 180);
    Plan plan = plan(site, site, 1);

    assertThat(isWithdrawn(plan, FAR.concat(drop), 5)).isFalse();
    assertThat(isWithdrawn(plan, FAR, 5)).isTrue();
  }

  @Test
  void aFixedDepotOrAScoredOneOnARemovedDropShowsIt() {
    Points neighbour = Points.of(Space.GEO, 39.968, -101.584);
    for (Question question :
        List.of(
            Question.of(1, 0).withFixed(HOME),
            Question.score(HOME.concat(Points.of(Space.GEO, 10.009, 10))))) {
      assertThat(isWithdrawn(plan(question, HOME, HOME, 1), FAR, 5)).isTrue();
      assertThat(isWithdrawn(plan(question, HOME, HOME, 1), FAR.concat(HOME), 5)).isFalse();
      assertThat(isWithdrawn(plan(question, HOME, neighbour, 1), FAR, 5)).isFalse();
    }
  }

  @Test
  void aFixedDepotIsNotTakenForADropWhereNewSitesMustBeAtDrops() {
    Points neighbour = Points.of(Space.GEO, 39.968, -101.584);
    Points left = FAR.concat(neighbour).concat(Points.of(Space.GEO, 10.009, 10));
    Question question = Question.of(1, 0).withSiting(Siting.AT_DROPS).withFixed(HOME);

    assertThat(isWithdrawn(plan(question, HOME, neighbour, 1), left, 5)).isFalse();
  }

  /// Nothing in the plan says that the place which its question gave was ever a drop.
  @Test
  void aPlanThatWasAskedToStartFromARemovedDropIsWithdrawn() {
    Points neighbour = Points.of(Space.GEO, 39.968, -101.584);
    Plan plan = plan(Question.of(2, 0).withFrom(HOME), neighbour, neighbour, 1);

    KnownBug.expectFailure(
        "TO4",
        "withdrawn",
        () -> assertThat(isWithdrawn(plan, FAR.concat(neighbour), 5)).as("withdrawn").isTrue());
  }

  /// Or the purge would not end for as long as plans and removals go on.
  @Test
  void aRemovalAfterThePurgeBeganWithdrawsNoLaterPlan() {
    assertThat(isWithdrawn(plan(HOME, HOME, 1), FAR, 3)).isFalse();
  }

  /// The planner of 80a66a99 kept such a site across the removal, which is version 3 here.
  @Test
  void aLaterPlanOfAnEarlierReleaseThatKeptASiteOnARemovedDropIsWithdrawn() {
    Points neighbour = Points.of(Space.GEO, 39.968, -101.584);
    Plan plan = plan(HOME, neighbour, 2);

    KnownBug.expectFailure(
        "ST3",
        "withdrawn",
        () -> assertThat(isWithdrawn(plan, FAR.concat(neighbour), 3)).as("withdrawn").isTrue());
  }

  /// The erasure found no drop, so the partition reports no removal.
  @Test
  void aPlanThatShowsAnAddressWhichWasLostBeforeItsErasureIsWithdrawn() {
    Plan plan = plan(HOME, HOME, 1);
    Predicate<Coverage> isLost = cut -> cut.versionOf(0) == 3;

    assertThat(isWithdrawn(plan, FAR, 2, isLost)).as("beside any other removal").isTrue();
    KnownBug.expectFailure(
        "TL1",
        "withdrawn",
        () -> assertThat(isWithdrawn(plan, FAR, 0, isLost)).as("withdrawn").isTrue());
  }

  private static boolean isWithdrawn(Plan plan, Points left, long purgedRemoval) {
    return isWithdrawn(plan, left, purgedRemoval, _ -> false);
  }

  private static boolean isWithdrawn(
      Plan plan, Points left, long purgedRemoval, Predicate<Coverage> mayBeLost) {
    var layer = new PartitionSnapshot.Layer(Segment.of(left), 5);
    var now = new PartitionSnapshot(0, 5, List.of(layer), _ -> 0, 5);
    var source = new LocalDropSource(Space.GEO, List.of(now), ForkJoinPool.commonPool());
    return NodePurge.removedDropsTest(
            source, List.of(new PurgePoint(0, purgedRemoval, 9)), mayBeLost)
        .test(plan);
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
