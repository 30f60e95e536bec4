package depot;

import static depot.geometry.RoadGraph.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.ByRoad;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.RoadMap;
import depot.plan.Siting;
import depot.roads.RandomRoads;
import depot.roads.StopPages;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlansByRoadTest {
  private static final RoadMap TOWN = RandomRoads.grid(40, 0, new SplittableRandom(1));
  private static final Points DROPS = RandomRoads.places(3_000, 40, new SplittableRandom(2));
  private static final ByRoad IN_TOWN = ByRoad.on(TOWN);
  private static final Points AT_SEA = Points.of(Space.GEO, 1, 1);

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("depot.roadSeeds", 60));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aSmallMapGetsTheOptimumThatEnumerationFinds(int seed) {
    var random = new SplittableRandom(seed);
    int side = random.nextInt(2, 8);
    RoadMap map = RandomRoads.grid(side, 0.1 * random.nextInt(4), random);
    Points drops = RandomRoads.places(random.nextInt(1, 60), side, random);
    ByRoad roads = ByRoad.on(map).withDirection(ByRoad.Direction.values()[seed % 2]);
    Points fixed = seed % 3 == 0 ? RandomRoads.places(2, side, random) : null;
    Siting siting =
        seed % 5 < 2 ? new Siting.Among(RandomRoads.places(12, side, random)) : Siting.ANYWHERE;
    int k = random.nextInt(1, 4);
    Question question =
        Question.of(k, 0.02).withFixed(fixed).withSiting(siting).withEpsilon(100).withRoads(roads);
    KCenter solver = KCenter.of(drops).reproducible(seed);
    int optimum = optimum(question, roads, drops);
    if (optimum == UNREACHABLE) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> solver.solve(question))
          .withMessageContaining("no road joins");
      return;
    }

    Plan plan = solver.solve(question);
    assertThat(KCenter.verify(plan, drops)).isEmpty();
    assertThat(plan.radius()).isEqualTo(optimum / 1000.0).isGreaterThanOrEqualTo(plan.lowerBound());
    Certificate tooHigh = plan.certificate().withBound(plan.radius() + 0.001);
    assertThat(KCenter.verify(plan.toBuilder().certificate(tooHigh).build(), drops)).isNotEmpty();

    Plan fewest =
        solver.solve(
            Question.fewestSites(plan.radius())
                .withSeconds(0.02)
                .withFixed(fixed)
                .withSiting(siting)
                .withRoads(roads));
    assertThat(KCenter.verify(fewest, drops)).isEmpty();
    assertThat(fewest.k()).isBetween(fewest.leastSites(), k);
    assertThat(KCenter.verify(fewest.toBuilder().leastSites(fewest.k() + 1).build(), drops))
        .isNotEmpty();
  }

  @Test
  void manyRegionsComeNearTheBoundAndAWarmStartKeepsThat() {
    KCenter solver = KCenter.of(DROPS).reproducible(1);
    Plan plan = solver.solve(Question.of(150, 5).withFactor(1.03).withRoads(IN_TOWN));
    Plan cold = solver.solve(Question.of(150, 0).withRoads(IN_TOWN));
    Plan warm = solver.solve(Question.of(150, 0).withRoads(IN_TOWN), plan);

    assertThat(List.of(plan, cold, warm)).allMatch(one -> KCenter.verify(one, DROPS).isEmpty());
    assertThat(plan.factor()).isLessThanOrEqualTo(1.03);
    assertThat(cold.factor()).isLessThanOrEqualTo(2.1);
    assertThat(warm.radius()).isLessThanOrEqualTo(plan.radius()).isLessThan(cold.radius());
  }

  /// The map is large enough for several ranges, both in its contraction and in its core.
  @Test
  void aScoreOnSeveralThreadsAgreesWithPlainDijkstraDespiteTies() {
    var random = new SplittableRandom(3);
    RoadMap map = RandomRoads.grid(170, 0, random);
    List<Drops> drops =
        List.of(
            Drops.weighted(
                RandomRoads.places(20_000, 170, random),
                random.ints(20_000, 1, 9).asDoubleStream().toArray()),
            Drops.of(RandomRoads.places(30_000, 400, random)));
    Question score = Question.score(RandomRoads.places(300, 170, random)).withThreads(4);

    for (ByRoad.Direction direction : ByRoad.Direction.values()) {
      Plan plan =
          KCenter.of(drops)
              .solve(
                  score.withRoads(ByRoad.on(map).withDirection(direction).withOffMapSkipped(true)));
      assertThat(KCenter.verify(plan, drops)).isEmpty();
      assertThat(plan.leftOut()).containsOnlyKeys(1);
    }
    assertThat(map.hierarchy().core()).isGreaterThan(2_048);
  }

  @Test
  void theVerifierRejectsARowThatIsNoDropAndWeightsThatOverflow() {
    Plan plan = KCenter.of(DROPS).solve(Question.of(5, 0).withRoads(IN_TOWN));
    Points remote = Points.of(Space.GEO, -0.008, 0);
    long[] huge = plan.certificate().weights().clone();
    Arrays.fill(huge, Long.MAX_VALUE);

    assertThat(
            KCenter.verify(
                plan.toBuilder().certificate(new Certificate(remote, new long[] {1}, 150)).build(),
                DROPS))
        .anyMatch(fault -> fault.contains("is not a covered drop"));
    assertThat(
            KCenter.verify(
                plan.toBuilder()
                    .certificate(
                        new Certificate(plan.certificate().rows(), huge, plan.lowerBound()))
                    .build(),
                DROPS))
        .anyMatch(fault -> fault.contains("out of range"));
  }

  @Test
  void whatIsOffTheMapRefusesTheQuestionUnlessItIsSkipped() {
    KCenter solver = KCenter.of(DROPS, AT_SEA);
    Question question = Question.of(5, 0).withCandidates(DROPS.concat(AT_SEA));
    ByRoad skipping = IN_TOWN.withOffMapSkipped(true);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> solver.solve(Question.of(5, 0).withRoads(IN_TOWN)))
        .withMessageContainingAll(
            "1 of the 3,001 drops", "[1.0, 1.0] in partition 1", "--off-map skip");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> solver.solve(question.withRoads(IN_TOWN)))
        .withMessageContaining("the candidate site at [1.0, 1.0] is off the map");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> solver.solve(question.withFixed(AT_SEA).withRoads(skipping)))
        .withMessageContaining("the given depot at [1.0, 1.0] is off the map");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KCenter.of(AT_SEA).solve(question.withRoads(skipping)))
        .withMessageContaining("another region");
    Plan plan = solver.solve(question.withRoads(skipping));
    assertThat(plan.details(ByRoad.MapUse.class).orElseThrow().offMap()).isEqualTo(1);
    assertThat(KCenter.verify(plan, DROPS, AT_SEA)).isEmpty();
  }

  /// The plot in the field is 1,112 m from the drop's stop, which takes 200.16 s.
  @Test
  void aDepotOrCandidateFarFromTheRoadPaysForItsLeg() {
    var road = new RoadMaps.Builder();
    road.addArc(road.addVertex(0, 0.1, true), road.addVertex(0, 0, true), 60_000);
    ByRoad roads = ByRoad.on(road.build(_ -> {}));
    Points drop = Points.of(Space.GEO, 0, 0);
    Points inAField = Points.of(Space.GEO, 0.01, 0);
    Question one = Question.of(1, 0).withRoads(roads);

    List<Plan> plans =
        Stream.of(
                Question.score(inAField).withRoads(roads),
                one.withCandidates(inAField),
                one.withCandidates(inAField.concat(Points.of(Space.GEO, 0, 0.1))),
                one.withFixed(inAField).withCandidates(Points.of(Space.GEO, 0, 0.1)))
            .map(KCenter.of(drop)::solve)
            .toList();

    assertThat(plans).map(Plan::radius).containsExactly(200.16, 200.16, 60.0, 60.0);
    assertThat(plans).map(Plan::lowerBound).containsExactly(0.0, 200.16, 60.0, 60.0);
    assertThat(plans).flatMap(plan -> KCenter.verify(plan, drop)).isEmpty();
  }

  /// The car park is 112 m from the road, and the island 2.2 km.
  @Test
  void dropsOnAnIslandThatIsLeftOutDoNotSnapAcrossTheWater() {
    RoadMaps.Builder coast = new RoadMaps.Builder().minComponent(2);
    coast.addArc(coast.addVertex(0, 0, true), coast.addVertex(0, 0.1, true), 1).addArc(1, 0, 1);
    coast.addVertex(-0.001, 0, true);
    coast.addVertex(0.02, 0, true);
    ByRoad roads = ByRoad.on(coast.build(_ -> {}));
    Points drops = Points.of(Space.GEO, -0.001, 0, 0.019, 0);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> KCenter.of(drops).solve(Question.of(1, 0).withRoads(roads)))
        .withMessageContainingAll("1 of the 2 drops", "[0.019, 0.0]", "island", "--min-component");
    Plan plan = KCenter.of(drops).solve(Question.of(1, 0).withRoads(roads.withOffMapSkipped(true)));
    assertThat(plan.radius()).isEqualTo(20.16);
    assertThat(KCenter.verify(plan, drops)).isEmpty();
  }

  @Test
  void aStartFarFromTheDropsStillProvesTheGuarantee() {
    for (int seed = 0; seed < 150; seed++) {
      var random = new SplittableRandom(seed);
      var road = new RoadMaps.Builder();
      road.addVertex(0, 0, true);
      for (int vertex = 1; vertex <= 40; vertex++) {
        long millis = random.nextLong(1, vertex < 40 ? 60_000 : 100_000_000);
        road.addVertex(0, vertex, true);
        road.addArc(vertex - 1, vertex, millis).addArc(vertex, vertex - 1, millis);
      }
      int first = random.nextInt(30);
      Points drops = Points.of(Space.GEO, 0, first, 0, first + 1, 0, first + 3, 0, first + 6);
      Question far = Question.of(1, 0).withFrom(Points.of(Space.GEO, 0, 40));
      ByRoad roads = ByRoad.on(road.build(_ -> {}));

      Plan plan = KCenter.of(drops).reproducible(seed).solve(far.withRoads(roads));

      assertThat(plan.factor()).as("seed %s", seed).isLessThanOrEqualTo(2.1);
    }
  }

  /// Two sites leave one of the ring's five vertices two steps away, and the bound must see that.
  @Test
  void aOneWayRingIsMeasuredOneWay() {
    var ring = new RoadMaps.Builder();
    IntStream.range(0, 5).forEach(vertex -> ring.addVertex(0, vertex, true));
    IntStream.range(0, 5).forEach(vertex -> ring.addArc(vertex, (vertex + 1) % 5, 1_001));
    RoadMap map = ring.build(_ -> {});
    Points drops = map.graph().places(0, 1, 2, 3, 4);

    Plan plan =
        KCenter.of(drops)
            .reproducible(1)
            .solve(Question.sites(List.of(2, 5)).withRoads(ByRoad.on(map)));

    assertThat(plan.forEachK()).map(Plan::radius).containsExactly(2.002, 0.0);
    assertThat(plan.forEachK()).map(Plan::lowerBound).containsExactly(2.002, 0.0);
    assertThat(KCenter.verify(plan, drops)).isEmpty();
  }

  /// Each one-way triangle needs two sites for a radius of one step, but its packing weighs only
  /// 1.5.
  @Test
  void aFactorThatCannotBeProvedRefusesThePlan() {
    var roads = new RoadMaps.Builder();
    IntStream.range(0, 12).forEach(vertex -> roads.addVertex(0, vertex, true));
    for (int site = 0; site < 6; site++) {
      for (int step = 0; step < 3; step++) {
        roads.addArc(site, 6 + site / 3 * 3 + (site + step) % 3, step < 2 ? 1_000 : 9_000);
      }
    }
    Points drops = Points.of(Space.GEO, 0, 6, 0, 7, 0, 8, 0, 9, 0, 10, 0, 11);
    Question question = Question.of(3, 0).withRoads(ByRoad.on(roads.build(_ -> {})));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> KCenter.of(drops).solve(question))
        .withMessageContaining("--epsilon");
    assertThat(KCenter.of(drops).solve(question.withEpsilon(10)).radius()).isEqualTo(9);
  }

  private static int optimum(Question question, ByRoad roads, Points drops) {
    RoadMap map = roads.requireMap();
    int[][] between = RandomRoads.allTimes(map.graph());
    var times = new int[between.length][drops.size()];
    StopPages.Snapper snapper = map.stopIndex().paged().new Snapper();
    for (int drop = 0; drop < drops.size(); drop++) {
      int stop = snapper.snap(drops.coordinates(), drops.offset(drop));
      for (int site = 0; site < times.length; site++) {
        int drive =
            roads.direction() == ByRoad.Direction.FROM ? between[site][stop] : between[stop][site];
        times[site][drop] = drive + snapper.legMillis();
      }
    }
    int[] served = IntStream.range(0, drops.size()).map(_ -> UNREACHABLE).toArray();
    for (int[] depot : withLegs(question.fixedIn(Space.GEO), times, snapper)) {
      served = least(served, depot);
    }
    Points allowed =
        question.siting() instanceof Siting.Among among
            ? among.candidates()
            : map.graph().places(map.stopIndex().stops());
    return enumerate(withLegs(allowed, times, snapper), question.k(), served);
  }

  private static List<int[]> withLegs(Points sites, int[][] byStop, StopPages.Snapper snapper) {
    return IntStream.range(0, sites.size())
        .mapToObj(site ->
            Arrays.stream(byStop[snapper.snap(sites.coordinates(), sites.offset(site))])
                .map(millis -> millis + snapper.legMillis())
                .toArray())
        .toList();
  }

  private static int enumerate(List<int[]> sites, int k, int[] served) {
    int best = Arrays.stream(served).max().orElseThrow();
    for (int site = 0; k > 0 && site < sites.size(); site++) {
      best =
          Math.min(best, enumerate(sites.subList(0, site), k - 1, least(served, sites.get(site))));
    }
    return best;
  }

  private static int[] least(int[] some, int[] others) {
    return IntStream.range(0, some.length)
        .map(drop -> Math.min(some[drop], others[drop]))
        .toArray();
  }
}
