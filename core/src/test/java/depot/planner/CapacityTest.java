package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KCenter;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Assignment;
import depot.plan.Capacity;
import depot.plan.Certificate;
import depot.plan.Demand;
import depot.plan.Plan;
import depot.plan.PricedBoxes;
import depot.plan.Question;
import depot.plan.RowBoxes;
import depot.plan.Scope;
import depot.plan.ServiceRules;
import depot.plan.SiteColumns;
import depot.plan.Siting;
import depot.search.schedule.WorkClock;
import depot.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CapacityTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  /// A square, with half of the drops in one town.
  private static final Points COUNTRY = square(1, 1_000, 0, 1).concat(square(2, 1_000, 0.6, 0.65));

  @Test
  void aTownGetsSeveralDepotsAndTheBoundKnowsIt() {
    Plan unlimited = solve(Question.of(12, 0.1), COUNTRY);
    Plan plan = solve(Question.of(12, 1).withCapacity("1.2x"), COUNTRY);

    assertThat(figure(plan)).isEqualTo(200_000);
    assertThat(Demand.of(statistics(plan)).orElseThrow().greatest()).isEqualTo(200);
    assertThat(plan.lowerBound()).isGreaterThan(unlimited.radius());
    assertThat(plan.factor()).isLessThan(1.25);
  }

  @Test
  void manySitesComeNearTheirBound() {
    Points drops = Workload.named("courier", 30_000, 1, 1).partition(0);
    Plan fewest = solve(Question.fewestSites(0.07).withSeconds(0.5).withCapacity("30"), COUNTRY);

    assertThat(solve(Question.of(160, 3).withCapacity("2x"), drops).factor()).isLessThan(1.3);
    assertThat(fewest.k()).isBetween(67, fewest.leastSites() * 4 / 3);
  }

  @Test
  void distantTownsNeedWholeDepots() {
    Points drops = square(1, 110, 1, 1.5).concat(square(2, 110, 101, 101.5));

    assertThat(solve(Question.of(3, 0.1).withCapacity("100"), drops).factor()).isLessThan(1.05);
  }

  @Test
  void depotsStackOnAPlaceAndSplitItsWeight() {
    Plan plan = solve(Question.of(3, 0).withCapacity("0.4"), Points.of(PLANE, 1, 2));

    assertThat(plan.radius()).isZero();
    assertThat(plan.sites().coordinates()).containsExactly(1, 2, 1, 2, 1, 2);
    assertThat(statistics(plan).weightsInThousandths()).containsExactly(400, 400, 200);
  }

  @Test
  void aScoreTakesEachDepotsOwnCapacity() {
    Points drops = Points.of(PLANE, 1, 0, 2, 0, 3, 0, 4, 0);
    Question score = Question.score(Points.of(PLANE, 0, 0, 10, 0));

    assertThat(solve(score.withCapacity("3"), drops).radius()).isBetween(6.0, 6.00001);
    assertThat(solve(withColumn(score, "1", "").withCapacity("3"), drops).radius())
        .isBetween(8.0, 8.00001);
    assertThat(solve(withColumn(score.withCapacity("column"), "2.0", " 2"), drops).radius())
        .isBetween(7.0, 7.00001);
    assertThat(solve(withColumn(score, "1", "many"), drops).radius()).isBetween(4.0, 4.00001);
    assertThatThrownBy(() -> withColumn(score, "1", "1,000").withCapacity("3"))
        .hasMessageContainingAll("fixed depot number 2", "1,000");
    assertThatThrownBy(() -> solve(withColumn(score, "1", "").withCapacity("column"), drops))
        .hasMessageContaining("needs a value");
    assertThatThrownBy(() -> solve(score.withCapacity("1.999"), drops))
        .hasMessageContainingAll("3.998", "weigh 4");
  }

  @Test
  void tiesAndExtremeScalesVerify() {
    for (double[] originAndStep :
        new double[][] {{0, 1}, {-3, 1}, {1e15, 1}, {0, 1e-90}, {-9e17, 2e17}}) {
      var lattice =
          new Points(
              PLANE,
              IntStream.range(0, 64)
                  .flatMap(i -> IntStream.of(i / 8, i % 8))
                  .mapToDouble(i -> originAndStep[0] + i * originAndStep[1])
                  .toArray());
      assertThat(solve(Question.of(4, 0.1).withCapacity("1x"), lattice).factor()).isLessThan(2);
      assertThat(
              solve(
                      Question.fewestSites(originAndStep[1])
                          .withSeconds(0.1)
                          .withSiting(Siting.AT_DROPS)
                          .withCapacity("2"),
                      lattice)
                  .leastSites())
          .isEqualTo(32);
    }
    Points globe = Points.of(Space.GEO, 0, 0, 0, 180, 90, 0, -90, 0, 0, 90, 0, -90);
    Points twice = Points.of(Space.GEO, 90, 10, 90, -70, 5, 180, 5, -180);
    assertThat(solve(Question.of(2, 0.1).withCapacity("3"), globe).factor()).isLessThan(1.5);
    assertThat(solve(Question.of(2, 0.1).withCapacity("2"), twice).radius()).isZero();
  }

  @Test
  void aCoverInAnAreaAssignsNoDropOutsideIt() {
    var scope = new Scope(List.of(), List.of(Polygon.rectangle(0.1, 0.1, 0.63, 0.77)), List.of());
    Plan plan =
        solve(Question.of(6, 0.5).withScope(scope).withCover(0.9).withCapacity("1.5x"), COUNTRY);

    assertThat(plan.factor()).isLessThan(1.4);
    assertThat(Arrays.stream(assignment(plan).lows().coordinates()).min().orElseThrow())
        .isGreaterThanOrEqualTo(0.1);
  }

  @Test
  void aWarmPlanKeepsSitesThatItCannotImprove() {
    Question question = Question.of(5, 0.5).withCapacity("2x");
    Plan first = solve(question, COUNTRY);
    Plan second = KCenter.of(COUNTRY).reproducible(2).solve(question.withSeconds(0), first);

    assertThat(second.sites()).isEqualTo(first.sites());
    assertThat(second.labels()).isEqualTo(first.labels());
    assertThat(KCenter.verify(second, COUNTRY)).isEmpty();
  }

  @Test
  void lateDropsAreAssignedWithinTheCapacities() {
    for (Points late :
        List.of(square(3, 20, 0, 1), square(4, 50, 50, 50.01), square(5, 3_000, 0.2, 0.3))) {
      for (Question question :
          List.of(
              Question.sites(8).withCapacity("1.5x"),
              Question.sites(8).withCapacity("700").withCover(0.99),
              Question.fewestSites(0.3).withCapacity("400"))) {
        var drops = new GrowingDrops(COUNTRY, Segment.of(COUNTRY), 0);
        drops.saveDuringNextSearch(late);
        Plan plan = PartialCoverTest.ask(drops, question, drops.clock, null);

        Plan committed = plan.published(1, plan.issuedAt().plusMillis(1));
        // Only a cluster's archive can confirm a mean from before the late drops.
        boolean ofEarlierMean =
            plan.details(Capacity.Outcome.class).orElseThrow().meanOf() == COUNTRY.size() * 1_000L;
        assertThat(KCenter.verify(committed, COUNTRY.concat(late)))
            .hasSize(ofEarlierMean ? 1 : 0)
            .allMatch(
                line -> line.startsWith("the capacity is from the mean of a weight of 2000,"));
        assertThat(plan.radius())
            .as("%s, %s", late, question.rules())
            .isLessThan(late.size() == 50 ? 0.6 : 1);
      }
    }
  }

  @Test
  void aMultipleOfTheMeanIsThatOfTheFirstCut() {
    var drops = new GrowingDrops(COUNTRY, Segment.of(COUNTRY), 0);
    drops.saveDuringNextSearch(square(3, 100, 0, 1));
    Plan plan =
        PartialCoverTest.ask(drops, Question.sites(8).withCapacity("2x"), drops.clock, null);

    assertThat(plan.coverage().drops()).isEqualTo(2_100);
    assertThat(figure(plan)).isEqualTo(500_000);
  }

  @Test
  void nothingOfARemovedDropOutlivesItsSearchOrItsPlan() {
    Points home = Points.of(PLANE, 7.25, 7.5, 7.25, 7.5);
    for (Question goal : List.of(Question.sites(5), Question.fewestSites(0.4))) {
      Question question = goal.withSiting(Siting.AT_DROPS).withCapacity("600");
      Plan before = afterRemoval(home, Integer.MAX_VALUE, question, null);
      assertThat(before.sites().coordinates()).contains(7.25);

      for (Plan after :
          List.of(afterRemoval(home, 1, question, null), afterRemoval(home, 0, question, before))) {
        assertThat(KCenter.verify(after, PartialCoverTest.SQUARE)).isEmpty();
        assertThat(after.sites().concat(assignment(after).highs()).coordinates())
            .doesNotContain(7.25);
      }
    }
  }

  @Test
  void aSiteLeavesARemovedDropThatAnotherDepotServed() {
    Points homes = Points.of(PLANE, 7.25, 0, 7.25, 100, 7.25, -100);
    Question question =
        withColumn(Question.sites(1).withFixed(Points.of(PLANE, -50, 0)), "2001").withCapacity("2");
    Plan before = afterRemoval(homes, Integer.MAX_VALUE, question.withFrom(homes.select(0)), null);
    Plan after = afterRemoval(homes, 0, question, before);

    assertThat(before.newSites()).isEqualTo(homes.select(0));
    assertThat(KCenter.verify(before, PartialCoverTest.SQUARE.concat(homes))).isEmpty();
    assertThat(after.sites().coordinates()).doesNotContain(7.25);
  }

  @Test
  void forgedAssignmentsAreRejected() {
    Points drops = Points.of(PLANE, 1, 0, 2, 0, 3, 0, 4, 0);
    Plan plan = solve(Question.score(Points.of(PLANE, 0, 0, 10, 0)).withCapacity("3"), drops);
    long[] whole = {1_000, 1_000, 1_000, 1_000};
    Points lows = Points.of(PLANE, 1, 0, 0, 0);
    Map<String, Assignment> forgeries =
        Map.of(
            "over its capacity", new Assignment(drops, drops, new int[4], whole),
            "longest trip", new Assignment(drops, drops, new int[] {1, 0, 0, 0}, whole),
            "gives no depot",
                new Assignment(
                    drops, drops, new int[] {0, 0, 0, 1}, new long[] {999, 1_000, 1_000, 1_000}),
            "gives out more",
                new Assignment(
                    lows,
                    Points.of(PLANE, 3, 0, 3, 0),
                    new int[] {0, 1},
                    new long[] {3_000, 1_000}));

    forgeries.forEach((reason, forged) ->
        assertThat(KCenter.verify(plan.toBuilder().addDetails(List.of(forged)).build(), drops))
            .anyMatch(fault -> fault.contains(reason)));
  }

  /// AN5.
  @Test
  void anAssignmentWhoseBoxesShareADropIsRejected() {
    Points drops = Points.of(PLANE, 0, 0, 100, 0);
    Plan plan = solve(Question.score(drops).withCapacity("1"), drops);
    var forged =
        new Assignment(drops.select(0, 0), drops, new int[] {0, 1}, new long[] {1_000, 1_000});

    assertThat(KCenter.verify(plan.toBuilder().addDetails(List.of(forged)).build(), drops))
        .containsExactly("the boxes of the assignment share 1 drops");
  }

  /// AN6.
  @Test
  void theFewestSitesGetAboutTheirShortestAssignment() {
    for (int seed = 0; seed < 3; seed++) {
      Points drops = square(seed, 40, 0, 1);
      Plan plan = solve(Question.fewestSites(1).withSeconds(0.1).withCapacity("10"), drops);

      assertThat(plan.radius())
          .isLessThan(
              1.002 * solve(Question.score(plan.sites()).withCapacity("10"), drops).radius());
    }
  }

  /// AN7, and RV4: the site brings its own capacity to the next question.
  @Test
  void aLargeCandidateInReachIsPreferredToASmallOneNearby() {
    Question question =
        Question.fewestSites(5)
            .withSeconds(0)
            .withCandidates(Points.of(PLANE, 0.5, 0.5, 3, 0))
            .withRules(
                ServiceRules.DEFAULT.with(
                    Capacity.parse("column").withOwn(List.of(), List.of("0.001", "500"))));

    Plan plan = solve(question, square(1, 200, 0, 1));

    assertThat(plan.sites()).isEqualTo(Points.of(PLANE, 3, 0));
    assertThat(plan.labels().getFirst().columns()).containsEntry("capacity", "500");
  }

  @Test
  void aCandidateKeepsItsCapacityWhateverTheSignOfAZero() {
    Points drops = Points.of(PLANE, 1, 0, 2, 0);
    Question roomy = Question.of(1, 0).withCandidates(Points.of(PLANE, 0, 0)).withCapacity("2");
    Question tight =
        roomy
            .withCandidates(Points.of(PLANE, -0.0, 0))
            .withRules(
                ServiceRules.DEFAULT.with(Capacity.parse("2").withOwn(List.of(), List.of("1"))));

    assertThat(KCenter.verify(solve(roomy, drops).toBuilder().question(tight).build(), drops))
        .anyMatch(fault -> fault.contains("over its capacity of 1"));
  }

  @Test
  void aCertificateOfAHarderQuestionIsRejected() {
    Question question = Question.of(8, 0.3).withCapacity("300");
    Question among = question.withCandidates(square(7, 2, 0.6, 0.65).concat(square(8, 60, 0, 1)));
    var sizes = new ArrayList<>(Collections.nCopies(62, ""));
    sizes.set(0, "2000");
    Map<Question, Question> easierByHarder =
        Map.of(
            question,
            question.withCapacity("400"),
            question.withSeconds(0.29),
            question.withLeaveOut(200),
            question.withSeconds(0.28),
            withColumn(question.withFixed(Points.of(PLANE, 0.6, 0.6)), "900"),
            among,
            among.withColumns(
                new SiteColumns.Given(
                    SiteColumns.NONE,
                    new SiteColumns(Map.of("capacity", sizes)),
                    SiteColumns.NONE)));

    easierByHarder.forEach((harder, easier) ->
        assertRejected(
            solve(easier, COUNTRY),
            solve(harder, COUNTRY).certificate(),
            COUNTRY,
            "touches boxes"));
    assertRejected(
        solve(Question.of(8, 0).withLeaveOut(0), COUNTRY),
        solve(question, COUNTRY).certificate(),
        COUNTRY,
        "has no capacity");
  }

  @Test
  void forgedBoundsThatOneStepOfTheProofStopsAreRejected() {
    Points places = Points.of(PLANE, 0, 0, 10, 0);
    Points drops = places.select(0, 0, 0, 1);
    Plan plan = solve(Question.of(2, 0).withCapacity("2"), drops);
    Points none = Points.of(PLANE);
    BiFunction<Double, long[], Certificate> priced =
        (bound, demands) ->
            Certificate.ofBoxes(
                none,
                new long[0],
                bound,
                new RowBoxes(
                    none,
                    new long[0],
                    new PricedBoxes(places, places, demands, new double[] {1e6, 2e6})));

    assertThat(
            KCenter.verify(
                plan.toBuilder().certificate(priced.apply(4.9, new long[] {3_000, 1_000})).build(),
                drops))
        .isEmpty();
    // The only heavy balls lie between the boxes, and take the dearest weight first.
    assertRejected(plan, priced.apply(5.1, new long[] {3_000, 1_000}), drops, "touches boxes");
    assertRejected(
        plan, priced.apply(4.9, new long[] {3_001, 1_000}), drops, "the drops in the box");
    // A demand of exactly two capacities takes two depots, and not three.
    assertRejected(
        plan,
        Certificate.ofBoxes(
            places.select(0),
            new long[] {1},
            6,
            new RowBoxes(places.select(1), new long[] {4_000})),
        drops,
        "touches boxes");
  }

  @Test
  void whatIsNotBuiltIsRefusedByName() {
    Question question = Question.of(2, 0).withCapacity("2x");

    assertThatThrownBy(() -> question.withOneRound(true))
        .hasMessageContainingAll("capacity", "one round");
    assertThatThrownBy(() -> question.withMaxMoved(1))
        .hasMessageContainingAll("capacity", "maxMoved");
    assertThatThrownBy(() -> question.withShorterTrips(0.05))
        .hasMessageContainingAll("capacity", "shortenTrips");
    assertThatThrownBy(() -> Question.sites(List.of(2, 3)).withCapacity("5"))
        .hasMessageContainingAll("capacity", "values of k");
    assertThatThrownBy(() -> Question.fewestSites(1).withCapacity("2x"))
        .hasMessageContainingAll("2x", "radius");
    assertThatThrownBy(() -> solve(question, Points.of(Space.EUCLIDEAN_3, 1, 2, 3)))
        .hasMessageContainingAll("capacity", "euclidean:3");
    assertThatThrownBy(() -> solve(question.withCapacity("5/day"), COUNTRY))
        .hasMessageContaining("both ends");
    for (String bad : List.of("", "0", "-1", "x", "1e3", "1.0001", "5/week", "9".repeat(16))) {
      assertThatThrownBy(() -> question.withCapacity(bad)).hasMessageContaining("such as 2x");
    }
  }

  private static Points square(int seed, int drops, double low, double high) {
    return new Points(PLANE, new SplittableRandom(seed).doubles(2L * drops, low, high).toArray());
  }

  private static Question withColumn(Question question, String... ofFixed) {
    return question.withColumns(
        new SiteColumns.Given(
            new SiteColumns(Map.of("Capacity", List.of(ofFixed))),
            SiteColumns.NONE,
            SiteColumns.NONE));
  }

  private static void assertRejected(Plan plan, Certificate forged, Points drops, String reason) {
    assertThat(KCenter.verify(plan.toBuilder().certificate(forged).build(), drops))
        .anyMatch(fault -> fault.contains(reason));
  }

  private static long figure(Plan plan) {
    return plan.details(Capacity.Outcome.class).orElseThrow().perDepot();
  }

  private static Plan.SiteStatistics statistics(Plan plan) {
    return plan.details(Plan.SiteStatistics.class).orElseThrow();
  }

  private static Assignment assignment(Plan plan) {
    return plan.details(Assignment.class).orElseThrow();
  }

  private static Plan solve(Question question, Points drops) {
    return PartialCoverTest.solve(question, drops);
  }

  private static Plan afterRemoval(
      Points removed, int pinsBefore, Question question, @Nullable Plan earlier) {
    return PartialCoverTest.ask(
        new PartialCoverTest.Removal(removed, pinsBefore), question, new WorkClock(), earlier);
  }
}
