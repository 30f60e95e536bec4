package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.verify.Verifier;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/// No plan that is issued after a removal keeps a site on the removed drop.
class RemovedDropsTest {
  private static final Points HOME = Points.of(Space.GEO, 0, 20);

  /// A site on [#HOME] serves these too, and has no reason to move.
  private static final Points NEIGHBOURS = Points.of(Space.GEO, 0, 19.5, 0, 21);

  private static final Points OTHERS = Points.of(Space.GEO, 40, 50, 43, 50);
  private static final Points LEFT = NEIGHBOURS.concat(OTHERS);
  private static final Question TWO = Question.of(2, 0).withThreads(1);

  private final ShrinkingDrops drops = new ShrinkingDrops();

  @ParameterizedTest
  @CsvSource({"0, 2", "0, 1", "0.1, 2", "0.1, 1"})
  void aWarmStartGivesTheSiteUp(double seconds, int maxMoved) {
    Plan earlier = planWithASiteOnHome();
    drops.version = 2;

    Plan later = plan(TWO.withSeconds(seconds).withMaxMoved(maxMoved), earlier);

    assertThat(distanceToHome(later)).isGreaterThan(1);
  }

  @Test
  void aWarmStartKeepsTheSiteWhileItsDropIsThere() {
    drops.after = HOME.concat(NEIGHBOURS).concat(OTHERS.select(0));
    Plan earlier = planWithASiteOnHome();
    drops.version = 2;

    assertThat(distanceToHome(plan(TWO, earlier))).isLessThan(0.001);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSearchGivesUpASiteWhoseDropIsRemovedMeanwhile(boolean purged) {
    Plan earlier = planWithASiteOnHome();
    drops.removesAtSecondPin = true;
    drops.purges = purged;
    drops.pins = 0;

    Plan later = plan(TWO.withSeconds(0.1).withMaxMoved(1), earlier);

    assertThat(later.coverage().versionOf(0)).isEqualTo(2);
    assertThat(distanceToHome(later)).isGreaterThan(1);
  }

  /// Its drop may have been removed, or may be later, and no purge would see that in this plan.
  @ParameterizedTest
  @CsvSource({"0, 1, 0", "0, 2, 0", "0.1, 1, 0", "0.1, 2, 0", "0.1, 1, 1", "0.1, 2, 1"})
  void aPartialPlanKeepsNoSiteOnADropOfAMissingPartition(
      double seconds, int maxMoved, int pinsBeforeOutage) {
    var source = new Outage();
    var planner = new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 1);
    Question given = TWO.withFrom(HOME.concat(Points.of(Space.GEO, 41.5, 50)));
    Plan earlier =
        Plans.issued(planner.answer(given, Deadline.after(0, source.clock), null, _ -> {}));
    assertThat(distanceToHome(earlier)).isLessThan(0.001);
    source.pinsLeft = pinsBeforeOutage;

    Question partial = TWO.withSeconds(seconds).withMaxMoved(maxMoved).withAllowPartial(true);
    Plan later =
        Plans.issued(
            planner.answer(partial, Deadline.after(seconds, source.clock), earlier, _ -> {}));

    assertThat(later.missing()).containsExactly(1);
    assertThat(distanceToHome(later)).isGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0.1, false", "0.1, true"})
  void fixedDepotsNeedNoSiteInPlaceOfTheLastOne(double seconds, boolean removedMeanwhile) {
    Question one =
        Question.of(1, 0).withThreads(1).withFixed(Points.of(Space.GEO, 0, 20.25, 41.5, 50));
    Plan earlier = plan(one.withFrom(HOME), null);
    assertThat(distanceToHome(earlier)).isLessThan(0.001);
    drops.removesAtSecondPin = removedMeanwhile;
    drops.version = removedMeanwhile ? 1 : 2;
    drops.pins = 0;

    Plan later = plan(one.withSeconds(seconds).withMaxMoved(0), earlier);

    assertThat(distanceToHome(later)).isGreaterThan(1);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0.1, false", "0.1, true"})
  void fixedDepotsNeedNoSiteAtAnotherDropInPlaceOfTheLastOne(
      double seconds, boolean removedMeanwhile) {
    Question one =
        Question.of(1, 0)
            .withThreads(1)
            .withSiting(Siting.AT_DROPS)
            .withFixed(Points.of(Space.GEO, 0, 20.25, 41.5, 50));
    Plan earlier = plan(one.withFrom(HOME), null);
    assertThat(distanceToHome(earlier)).isZero();
    drops.removesAtSecondPin = removedMeanwhile;
    drops.version = removedMeanwhile ? 1 : 2;
    drops.pins = 0;

    Plan later = plan(one.withSeconds(seconds).withMaxMoved(0), earlier);

    assertThat(distanceToHome(later)).isGreaterThan(1);
  }

  /// The fixed depots leave [#OTHERS] farthest, which a site near [#HOME] does not help.
  @ParameterizedTest
  @CsvSource({"0, false", "0.1, false", "0.1, true"})
  void aGivenSiteAtARemovedDropIsLeftOutIfNoOtherIsNeeded(
      double seconds, boolean removedMeanwhile) {
    drops.removesAtSecondPin = removedMeanwhile;
    drops.version = removedMeanwhile ? 1 : 2;

    Plan plan = plan(fromHome(Points.of(Space.GEO, 0, 20.25, 41.5, 50), seconds), null);

    assertThat(plan.newSites().size()).isZero();
  }

  @Test
  void aGivenSiteThatWouldGainOnePerCentIsLeftOutToo() {
    drops.version = 2;
    drops.after = Points.of(Space.GEO, 0, 19.5, 0, 10);

    Plan plan = plan(fromHome(Points.of(Space.GEO, 0, 18.5, 0, 10.99), 0), null);

    assertThat(plan.newSites().size()).isZero();
  }

  /// The nearest drop is a move at the radius of 1°, but would be none at the guaranteed factor.
  @Test
  void aMoveIsJudgedByTheRadiusThatTheSitesHave() {
    drops.version = 2;
    drops.after = Points.of(Space.GEO, 0, 19.8, 0, 10, 0, 0);

    Plan plan = plan(fromHome(Points.of(Space.GEO, 0, 19.5, 0, 11, 0, 1), 0).withEpsilon(10), null);

    assertThat(plan.newSites().size()).isZero();
  }

  @Test
  void aGivenSiteThatIsNeededIsNotClosedToKeepTheLimit() {
    drops.version = 2;
    drops.after = NEIGHBOURS.select(0).concat(Points.of(Space.GEO, 0, 18.5, 41.5, 50));
    Question question = fromHome(Points.of(Space.GEO, 0, 17.9, 41.5, 50), 0).withEpsilon(100);

    PlanOutcome outcome =
        new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1)
            .answer(question, Deadline.after(0, drops.clock), null, _ -> {});

    assertThat(outcome).isInstanceOf(PlanOutcome.Unanswerable.class);
  }

  /// Until a site has moved to the new city, no other seems to matter.
  @Test
  void givenSitesThatAreNeededAreNotClosedBecauseANewCityIsFartherStill() {
    drops.version = 2;
    drops.after = Points.of(Space.GEO, 0, 19.5, 0, 17.6, 0, -19.5, 0, -17.6, 41.5, 50);
    Question question =
        Question.of(3, 0)
            .withThreads(1)
            .withEpsilon(1)
            .withSiting(Siting.AT_DROPS)
            .withFixed(Points.of(Space.GEO, 0, 18.4, 0, -18.4))
            .withFrom(Points.of(Space.GEO, 0, 20, 0, -20))
            .withMaxMoved(1);

    PlanOutcome outcome =
        new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1)
            .answer(question, Deadline.after(0, drops.clock), null, _ -> {});

    assertThat(outcome).isInstanceOf(PlanOutcome.Unanswerable.class);
    Points hardlyMissed = Points.of(Space.GEO, 0, 19, 0, -19);
    assertThat(plan(question.withFixed(hardlyMissed), null).newSites().size()).isOne();
  }

  private static Question fromHome(Points fixed, double seconds) {
    return Question.of(1, seconds)
        .withThreads(1)
        .withSiting(Siting.AT_DROPS)
        .withFixed(fixed)
        .withFrom(HOME)
        .withMaxMoved(0);
  }

  private Plan planWithASiteOnHome() {
    Plan plan = plan(TWO.withFrom(HOME.concat(Points.of(Space.GEO, 41.5, 50))), null);
    assertThat(distanceToHome(plan)).isLessThan(0.001);
    return plan;
  }

  private static double distanceToHome(Plan plan) {
    return IntStream.range(0, plan.sites().size())
        .mapToDouble(site -> plan.sites().distance(site, HOME, 0))
        .min()
        .orElseThrow();
  }

  private Plan plan(Question question, @Nullable Plan earlier) {
    Plan plan =
        Plans.issued(
            new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1)
                .answer(
                    question, Deadline.after(question.seconds(), drops.clock), earlier, _ -> {}));
    var verifier = new Verifier(plan);
    verifier.accept(0, drops.dropsOf(drops.version));
    assertThat(verifier.finish(Set.of(0), 2).faults()).isEmpty();
    return plan;
  }

  /// Two partitions. The second holds [#HOME], and goes missing after some pins.
  private static final class Outage implements DropSource {
    final WorkClock clock = new WorkClock();
    int pinsLeft = Integer.MAX_VALUE;

    private final DropSource both = of(List.of(snapshot(0, LEFT), snapshot(1, HOME)));
    private DropSource reachable = both;

    @Override
    public Space space() {
      return Space.GEO;
    }

    @Override
    public SortedSet<Integer> partitions() {
      return both.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      if (pinsLeft-- <= 0) {
        reachable = of(List.of(snapshot(0, LEFT)));
        clock.advance(deadline.timeLeft().toNanos());
      }
      return reachable.pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      clock.advance(1_000_000);
      return reachable.ask(cut, query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }

    private static PartitionSnapshot snapshot(int partition, Points drops) {
      var layer = new PartitionSnapshot.Layer(Segment.of(drops), 1);
      return new PartitionSnapshot(partition, 1, List.of(layer), _ -> 0, 0);
    }

    private static DropSource of(List<PartitionSnapshot> snapshots) {
      return new LocalDropSource(Space.GEO, snapshots, ForkJoinPool.commonPool());
    }
  }

  /// One partition, whose second version is a removal.
  private static final class ShrinkingDrops implements DropSource {
    final WorkClock clock = new WorkClock();
    Points after = LEFT;
    long version = 1;
    boolean removesAtSecondPin;
    boolean purges;
    int pins;

    Points dropsOf(long wanted) {
      return wanted == 1 ? HOME.concat(LEFT) : after;
    }

    @Override
    public Space space() {
      return Space.GEO;
    }

    @Override
    public SortedSet<Integer> partitions() {
      return at(1).partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      if (++pins == 2 && removesAtSecondPin) {
        version = 2;
      }
      return at(version).pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      clock.advance(1_000_000);
      return purges && cut.versionOf(0) < version
          ? query.emptyCoveredResult()
          : at(cut.versionOf(0)).ask(cut, query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }

    private DropSource at(long wanted) {
      var layer = new PartitionSnapshot.Layer(Segment.of(dropsOf(wanted)), wanted);
      var snapshot = new PartitionSnapshot(0, wanted, List.of(layer), _ -> 0, wanted == 1 ? 0 : 2);
      return new LocalDropSource(Space.GEO, List.of(snapshot), ForkJoinPool.commonPool());
    }
  }
}
