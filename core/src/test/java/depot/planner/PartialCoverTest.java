package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KCenter;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Certificate;
import depot.plan.Coverage;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.RowBoxes;
import depot.plan.Scope;
import depot.plan.ServiceRules;
import depot.plan.Siting;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PartialCoverTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  static final Points SQUARE = new Points(PLANE, new SplittableRandom(1).doubles(4_000).toArray());

  @Test
  void badGeocodesNoLongerSetTheRadius() {
    Points drops = Workload.named("courier-junk", 30_000, 1, 1).partition(0);

    Plan all = solve(Question.of(20, 0.2), drops);
    Plan most = solve(Question.of(20, 1).withCover(0.998), drops);

    assertThat(most.radius()).isLessThan(all.lowerBound() / 1.3);
    assertThat(most.factor()).isLessThan(1.15);
    assertThat(beyond(most).drops()).isBetween(50L, 60L);
  }

  @Test
  void sitesThatTheRadiusDoesNotNeedShortenTheTrips() {
    Points remote = Points.of(PLANE, 50, 0, -50, 0);
    Points candidates = SQUARE.select(IntStream.range(0, 100).toArray());
    Question question = Question.of(20, 5).withCandidates(candidates).withLeaveOut(1);

    Plan plan = solve(question, SQUARE.concat(remote));

    assertThat(plan.factor()).isLessThan(1.001);
    assertThat(plan.sites().size()).isEqualTo(20);
    Plan.SiteStatistics statistics = Objects.requireNonNull(plan.statistics());
    assertThat(Objects.requireNonNull(statistics.distances()).mean().value()).isLessThan(0.16);
  }

  @Test
  void aSmallShareGetsCellsAsFineAsItsRadius() {
    Points drops = Workload.named("courier", 20_000, 1, 1).partition(0);

    assertThat(solve(Question.of(10, 0.5).withCover(0.05), drops).factor()).isLessThan(1.5);
  }

  @Test
  void manySitesForARadiusComeNearTheirBound() {
    Plan plan = solve(Question.fewestSites(0.05).withSeconds(0.5).withCover(0.97), SQUARE);

    assertThat(plan.k()).isBetween(100, plan.leastSites() * 5 / 4);
  }

  @Test
  void aBoundOfLastResortComesNearWhatItsWeightsProve() {
    Points drops = Points.of(PLANE, 0, 0, 0, 0, 100, 0, 100, 0);
    Question atDrops = Question.of(1, 0).withSiting(Siting.AT_DROPS).withLeaveOut(1);

    assertThat(solve(atDrops, drops).lowerBound()).isBetween(40.0, 50.0);
  }

  @Test
  void aShareIsComputedExactly() {
    Points line =
        new Points(
            PLANE,
            IntStream.rangeClosed(1, 10)
                .boxed()
                .flatMapToDouble(x -> DoubleStream.of(x, 0))
                .toArray());
    Question score = Question.score(Points.of(PLANE, 0, 0));

    // In doubles, (1 − 0.9) × 10 is just under 1.
    assertThat(solve(score.withCover(0.9), line).radius()).isBetween(9.0, 9.00001);
    assertThat(solve(score.withCover(0.90001), line).radius()).isBetween(10.0, 10.00001);
    assertThat(solve(score.withLeaveOut(9.999), line).radius()).isBetween(1.0, 1.00001);
    assertThatThrownBy(() -> solve(score.withLeaveOut(10), line))
        .hasMessageContaining("weigh only 10");
  }

  @Test
  void onePlaceUnderSeveralCoordinatesNeedsNoRadius() {
    Points drops = Points.of(Space.GEO, 90, 10, 90, -70, 5, 180, 5, -180, -40, 3);

    Plan plan = solve(Question.of(2, 0.1).withLeaveOut(1), drops);

    assertThat(plan.radius()).isZero();
    assertThat(beyond(plan).drops()).isOne();
  }

  @Test
  void tiesAndExtremeScalesVerify() {
    for (double[] originAndStep :
        new double[][] {{0, 1}, {-3, 1}, {1e15, 1}, {0, 1e-90}, {-9e17, 2e17}}) {
      Points lattice =
          new Points(
              PLANE,
              IntStream.range(0, 64)
                  .flatMap(i -> IntStream.of(i / 8, i % 8))
                  .mapToDouble(i -> originAndStep[0] + i * originAndStep[1])
                  .toArray());
      assertThat(solve(Question.of(4, 0.1).withCover(0.75), lattice).factor()).isLessThan(1.5);
      assertThat(
              solve(
                      Question.fewestSites(originAndStep[1])
                          .withSeconds(0.1)
                          .withSiting(Siting.AT_DROPS)
                          .withCover(0.75),
                      lattice)
                  .leastSites())
          .isGreaterThan(6);
    }
    Points globe = Points.of(Space.GEO, 0, 0, 0, 180, 90, 0, -90, 0, 0, 90, 0, -90);
    assertThat(solve(Question.of(1, 0.1).withLeaveOut(1), globe).factor()).isLessThan(1.1);
  }

  @Test
  void aCurveInAnAreaShowsNoDropOutsideIt() {
    var scope = new Scope(List.of(), List.of(Polygon.rectangle(0.1, 0.1, 0.63, 0.77)), List.of());

    Plan plan =
        solve(
            Question.sites(List.of(2, 5)).withSeconds(0.3).withScope(scope).withCover(0.9), SQUARE);

    for (Plan one : plan.forEachK()) {
      assertThat(one.factor()).isLessThan(1.2);
      assertThat(Arrays.stream(one.certificate().rows().coordinates()).min().orElseThrow())
          .isGreaterThanOrEqualTo(0.1);
    }
  }

  @Test
  void aWarmPlanKeepsSitesThatItCannotImprove() {
    Question question = Question.of(5, 0.5).withCover(0.95);
    Plan first = solve(question, SQUARE);

    Plan second = KCenter.of(SQUARE).reproducible(2).solve(question.withSeconds(0.05), first);
    Plan given = solve(question.withSeconds(0).withFrom(first.sites()), SQUARE);

    assertThat(second.sites()).isEqualTo(first.sites()).isEqualTo(given.sites());
    assertThat(second.labels()).isEqualTo(first.labels());
    assertThat(KCenter.verify(second, SQUARE)).isEmpty();
  }

  @Test
  void givenSitesAtDropsStayOnTheirOwnDrops() {
    var drops = new Points(PLANE, new SplittableRandom(4).doubles(60_000).toArray());
    // A drop near each point of a grid: a much poorer start would be replaced.
    Points sites =
        drops.select(
            IntStream.range(0, 8)
                .map(site ->
                    IntStream.range(0, drops.size())
                        .filter(drop ->
                            drops.distance(
                                    drop,
                                    Points.of(
                                        PLANE, 0.125 + site % 4 * 0.25, site < 4 ? 0.25 : 0.75),
                                    0)
                                < 0.02)
                        .findFirst()
                        .orElseThrow())
                .toArray());

    Plan plan =
        solve(Question.of(8, 0).withSiting(Siting.AT_DROPS).withFrom(sites).withCover(0.9), drops);

    assertThat(plan.sites()).isEqualTo(sites);
  }

  @Test
  void lateDropsCountForTheRadiusAndForWhatMayBeLeftOut() {
    Points town = new Points(PLANE, new SplittableRandom(2).doubles(1_000, 50, 50.01).toArray());
    Points crowd = new Points(PLANE, new SplittableRandom(3).doubles(8_000, 0.25, 0.26).toArray());
    for (Points late : List.of(town, crowd)) {
      for (Question goal : List.of(Question.sites(5), Question.fewestSites(0.3))) {
        var drops = new GrowingDrops(SQUARE, Segment.of(SQUARE), 0);
        drops.saveDuringNextSearch(late);

        Plan plan = ask(drops, goal.withCover(0.95), drops.clock, null);

        assertThat(KCenter.verify(plan, SQUARE.concat(late))).isEmpty();
        assertThat(plan.radius()).isLessThan(0.4);
      }
    }
  }

  @Test
  void nothingOfARemovedDropOutlivesItsSearchOrItsPlan() {
    Points home = Points.of(PLANE, 7.25, 7.5, 7.25, 7.5, 7.25, 7.5);
    for (Question goal : List.of(Question.sites(4), Question.fewestSites(0.4))) {
      Question question = goal.withSiting(Siting.AT_DROPS).withLeaveOut(2);
      Plan before = ask(new Removal(home, Integer.MAX_VALUE), question, new WorkClock(), null);
      assertThat(before.sites().coordinates()).contains(7.25);

      for (Plan after :
          List.of(
              ask(new Removal(home, 1), question, new WorkClock(), null),
              ask(new Removal(home, 0), question, new WorkClock(), before))) {
        assertThat(KCenter.verify(after, SQUARE)).isEmpty();
        assertThat(after.sites().concat(after.certificate().rows()).coordinates())
            .doesNotContain(7.25);
      }
    }
  }

  @Test
  void sitesThatSuitedRemovedDropsAreSearchedAgain() {
    var country = new Points(PLANE, new SplittableRandom(2).doubles(2_000, 10, 14).toArray());
    Question anywhere = Question.sites(16).withCover(0.99);
    Points candidates =
        new Points(PLANE, new SplittableRandom(3).doubles(400).toArray())
            .concat(new Points(PLANE, new SplittableRandom(4).doubles(400, 10, 14).toArray()));
    for (Question question : List.of(anywhere, anywhere.withCandidates(candidates))) {
      Plan plan = ask(new Removal(country, 1), question, new WorkClock(), null);

      assertThat(KCenter.verify(plan, SQUARE)).isEmpty();
      assertThat(plan.factor()).isLessThan(1.4);
    }
  }

  @Test
  void forgedCertificatesAreRejected() {
    Plan plan =
        solve(Question.of(5, 0.3).withFixed(Points.of(PLANE, 0, 0)).withLeaveOut(100), SQUARE);
    Certificate proof = plan.certificate();
    RowBoxes boxes = Objects.requireNonNull(proof.boxes());
    long[] raised = boxes.demands().clone();
    raised[0]++;
    int[] twice = IntStream.range(0, 2 * raised.length).map(row -> row / 2).toArray();

    assertRejected(plan, proof.withBound(1.03 * proof.lowerBound()), "is not proved");
    assertRejected(
        plan,
        Certificate.ofBoxes(
            proof.rows(), proof.weights(), proof.lowerBound(), new RowBoxes(boxes.highs(), raised)),
        "the drops in the box");
    assertRejected(
        plan,
        Certificate.ofBoxes(
            proof.rows().select(twice),
            IntStream.of(twice).mapToLong(row -> proof.weights()[row]).toArray(),
            proof.lowerBound(),
            new RowBoxes(
                boxes.highs().select(twice),
                IntStream.of(twice).mapToLong(row -> boxes.demands()[row]).toArray())),
        "the drops in the box");
    assertRejected(
        plan,
        solve(plan.question().withRules(ServiceRules.DEFAULT), SQUARE).certificate(),
        "boxes alone");
    assertRejected(
        plan, solve(plan.question().withLeaveOut(80), SQUARE).certificate(), "touches boxes");
    assertRejected(
        plan, solve(plan.question().withFixed(null), SQUARE).certificate(), "the fixed depot");
    assertRejected(plan, Certificate.none(PLANE), "no lower bound");
    assertRejected(solve(Question.of(5, 0), SQUARE), proof, "has no cover");
  }

  /// AN8.
  @Test
  void dropsThatAreExactlyTheRadiusApartAreCovered() {
    Points drops =
        new Points(
            Space.GEO,
            DoubleStream.of(0, 0.6, 0.3, 1.8, 0.6, 1.5, 0, 0.6, 2.4, 2.4, 0.9, 1.8)
                .flatMap(lon -> DoubleStream.of(0, lon))
                .toArray());

    assertThat(
            solve(Question.fewestSites(33358.524070059866).withSeconds(0.1).withCover(0.99), drops)
                .k())
        .isBetween(3, 7);
  }

  @Test
  void forgedBoundsThatOneStepOfTheProofStopsAreRejected() {
    Points near = Points.of(PLANE, 0, 0, 1, 0);
    Points far = Points.of(PLANE, 0, 0, 100, 0);
    Points three = Points.of(PLANE, 0, 0, 100, 0, 1, 0);
    long[] even = {1_000, 1_000};

    // The second box has its middle far away, and its drop near.
    assertOneSiteBeats(near, 0, Certificate.ofBoxes(near, even, 10, new RowBoxes(far, even)));
    // A demand of exactly z can be left out, and a ball then touches exactly the rest.
    assertOneSiteBeats(far, 1, Certificate.ofBoxes(far, even, 10, new RowBoxes(far, even)));
    // The second box does not fit beside the dearest, but weighs more.
    assertOneSiteBeats(
        three.select(0, 1, 1, 2, 2, 2),
        2,
        Certificate.ofBoxes(
            three,
            new long[] {3, 4, 5},
            10,
            new RowBoxes(three, new long[] {1_000, 2_000, 3_000})));
  }

  @Test
  void whatIsNotBuiltIsRefusedByName() {
    Question question = Question.of(2, 0).withCover(0.9);

    assertThatThrownBy(() -> question.withOneRound(true))
        .hasMessageContainingAll("cover", "one round");
    assertThatThrownBy(() -> question.withMaxMoved(1)).hasMessageContainingAll("cover", "maxMoved");
    assertThatThrownBy(() -> question.withShorterTrips(0.05))
        .hasMessageContainingAll("cover", "shortenTrips");
    assertThatThrownBy(() -> solve(question, Points.of(Space.EUCLIDEAN_3, 1, 2, 3)))
        .hasMessageContainingAll("cover", "euclidean:3");
  }

  private static void assertOneSiteBeats(Points drops, double leaveOut, Certificate forged) {
    Plan plan = solve(Question.of(1, 0).withLeaveOut(leaveOut), drops);
    assertThat(KCenter.verify(plan.toBuilder().certificate(forged).build(), drops))
        .anyMatch(fault -> fault.contains("touches boxes"));
  }

  private static void assertRejected(Plan plan, Certificate forged, String reason) {
    assertThat(KCenter.verify(plan.toBuilder().certificate(forged).build(), SQUARE))
        .anyMatch(fault -> fault.contains(reason));
  }

  private static PartialCover.Beyond beyond(Plan plan) {
    return plan.details(PartialCover.Outcome.class).orElseThrow().beyond();
  }

  static Plan solve(Question question, Points drops) {
    Plan plan = KCenter.of(drops).reproducible(1).solve(question);
    assertThat(KCenter.verify(plan, drops)).isEmpty();
    return plan;
  }

  static Plan ask(DropSource drops, Question question, WorkClock clock, @Nullable Plan earlier) {
    return Plans.issued(
        new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1)
            .answer(
                question.withSeconds(0.2).withThreads(1),
                Deadline.after(0.2, clock),
                earlier,
                _ -> {}));
  }

  /// Has some drops beside the square's, for the first few pins.
  static final class Removal implements DropSource {
    private final List<DropSource> versions;
    private int pinsLeft;

    Removal(Points removed, int pinsBefore) {
      versions = List.of(version(1, SQUARE.concat(removed), 0), version(2, SQUARE, 2));
      pinsLeft = pinsBefore;
    }

    private static DropSource version(long version, Points drops, long lastRemoval) {
      var layer = new PartitionSnapshot.Layer(Segment.of(drops), version);
      return new LocalDropSource(
          PLANE,
          List.of(new PartitionSnapshot(0, version, List.of(layer), _ -> 0, lastRemoval)),
          ForkJoinPool.commonPool());
    }

    @Override
    public Space space() {
      return PLANE;
    }

    @Override
    public SortedSet<Integer> partitions() {
      return versions.getFirst().partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return versions.get(pinsLeft-- > 0 ? 0 : 1).pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      return versions.get((int) cut.versionOf(0) - 1).ask(cut, query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
