package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Goal;
import depot.plan.Objective;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.PriceCertificate;
import depot.plan.Question;
import depot.plan.ServiceRule;
import depot.plan.Siting;
import depot.query.MomentsQuery;
import depot.search.Deadline;
import depot.verify.Verifier;
import depot.verify.WrittenShare;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// The least mean and the least cost, against brute force and the verifier.
class LeastTotalTest {
  private static final int SEEDS = Integer.getInteger("depot.seeds", 120);

  private static final Points COURIER = Workload.named("courier", 40_000, 1, 3).partition(0);

  @Test
  void boundsEncloseTheOptimumAmongCandidates() {
    var excesses = new ArrayList<Double>();
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var region = Region.of(random);
      Drops drops = region.drops(1 + random.nextInt(60));
      Points candidates =
          region.points(1 + random.nextInt(9)).concat(drops.places().select(0, drops.size() - 1));
      Question question = region.question(candidates.size(), drops).withCandidates(candidates);
      Objective found = verified(plan(question, drops), drops, seed);
      double optimum = optimum(question, drops, candidates);
      assertThat(optimum)
          .as("seed %s", seed)
          .isBetween(found.lowerBound(), found.value() * (1 + 1e-12));
      assertThat(found.value()).as("seed %s", seed).isLessThanOrEqualTo(1.01 * optimum);
      excesses.add(found.factor());
    }
    assertThat(excesses.stream().sorted().toList().get(SEEDS * 9 / 10)).isLessThan(1.005);
  }

  /// Sites at the drops are sites anywhere, so no true bound exceeds the best of those.
  @Test
  void boundsHoldForSitesAnywhere() {
    var factors = new ArrayList<Double>();
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(-seed);
      var region = Region.of(random);
      Drops drops = region.drops(1 + random.nextInt(10));
      Question question = region.question(0, drops);
      Objective found = verified(plan(question, drops), drops, seed);
      double atDrops = optimum(question, drops, drops.places());
      assertThat(found.lowerBound()).as("seed %s", seed).isLessThanOrEqualTo(atDrops);
      assertThat(found.value()).as("seed %s", seed).isLessThanOrEqualTo(1.01 * atDrops);
      factors.add(found.factor());
    }
    assertThat(factors.stream().sorted().toList().get(SEEDS * 9 / 10)).isLessThan(1.02);
  }

  /// The weight that is left out may be a part of a place's.
  @Test
  void boundsEncloseTheOptimumUnderACover() {
    var excesses = new ArrayList<Double>();
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var region = Region.of(random);
      Drops drops = region.drops(2 + random.nextInt(40));
      Points candidates = region.points(8);
      Question question =
          region
              .question(candidates.size(), drops)
              .withCandidates(candidates)
              .withLeaveOut(Math.ceil(drops.weight() / 1e3 * random.nextDouble(0.01, 0.3)));
      Objective found = verified(plan(question, drops), drops, seed);
      double optimum = optimum(question, drops, candidates);
      assertThat(optimum)
          .as("seed %s", seed)
          .isBetween(found.lowerBound(), found.value() * (1 + 1e-12));
      excesses.add(found.value() / optimum);
    }
    assertThat(excesses.stream().sorted().toList().get(SEEDS * 9 / 10)).isLessThan(1.005);
  }

  /// Lattices put drops at exactly the limit.
  @Test
  void aLongestTripIsKeptOrRefusedOnlyIfNoPlanKeepsIt() {
    int binding = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      var random = new SplittableRandom(seed);
      var region = Region.of(random);
      Drops drops = region.drops(1 + random.nextInt(30));
      Points candidates = region.points(11);
      Question free = region.question(candidates.size(), drops).withCandidates(candidates);
      double limit = drops.places().distance(0, candidates, 0) + Double.MIN_NORMAL;
      Question question = free.withLongestTrip(limit);
      double optimum = optimum(question, drops, candidates);
      PlanOutcome outcome = answer(question, drops);
      if (Double.isInfinite(optimum)) {
        assertThat(outcome).as("seed %s", seed).isInstanceOf(PlanOutcome.Unanswerable.class);
        continue;
      }
      Objective found = verified(Plans.issued(outcome), drops, seed);
      assertThat(optimum)
          .as("seed %s", seed)
          .isBetween(
              Math.max(found.lowerBound(), found.value() / 1.01), found.value() * (1 + 1e-12));
      binding += found.lowerBound() > 1.001 * optimum(free, drops, candidates) ? 1 : 0;
    }
    assertThat(binding).as("bounds that only the limit makes true").isGreaterThan(2);
  }

  /// The late drop is far from all sites, and with k of them none is spare.
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLongestTripHoldsForLateDrops(boolean hasK) {
    Points early = Workload.named("uniform-2d", 20_000, 1, 3).partition(0);
    double side = Arrays.stream(early.coordinates()).max().orElseThrow();
    Points late = Points.of(early.space(), 5 * side, 5 * side).concat(early.select(1, 1, 2));
    Question goal = hasK ? Question.leastMean(16) : Question.leastCost(500 * side, 1);
    Plan plan =
        planWithLateDrops(
            goal.withLongestTrip(side / 4), new GrowingDrops(early, Segment.of(early), 0), late);

    assertThat(verified(plan, Drops.of(early.concat(late)), 0).factor()).isLessThan(1.5);
    assertThat(plan.radius()).isLessThanOrEqualTo(side / 4 * (1 + 1e-6));
    Question tighter = plan.question().withLongestTrip(0.99 * plan.radius());
    Plan forged =
        new Plan(
            tighter,
            plan.publication(),
            plan.covered(),
            plan.layout(),
            plan.proof(),
            plan.history(),
            List.of());
    assertThat(faults(forged, Drops.of(early.concat(late))))
        .anyMatch(it -> it.contains("no trip may be over"));
  }

  /// Many candidates then earn too much from the same drops, unless the prices are lowered.
  @Test
  void crowdedCandidatesLeaveTheBoundTight() {
    Drops drops = Drops.of(COURIER);
    Question question =
        Question.leastMean(150)
            .withCandidates(Workload.named("courier", 100_000, 1, 4).partition(0));
    Plan plan =
        Plans.issued(
            LocalPlanner.of(List.of(drops))
                .answerReproducibly(question.withSeconds(0), null, _ -> {}, 1));

    assertThat(verified(plan, drops, 0).factor()).isLessThan(1.15);
  }

  /// The gap to close is then nothing, and so is the tolerance that the proof would like.
  @Test
  void aSiteForEveryPlaceTakesLittleWork() {
    Points four =
        Points.of(Space.EUCLIDEAN_2, 635.8855, 70, 217.4916, 10, 220.7607, 12, 125.4855, 300);
    for (int seed = 0; seed < 6; seed++) {
      var random = new SplittableRandom(seed);
      Drops drops =
          seed == 0
              ? Drops.weighted(four, 1, 2.5, 0.001, 2.5)
              : Drops.weighted(
                  new Points(Space.GEO, random.doubles(2 * 28, 35, 43).toArray()),
                  random.ints(28, 1, 50).asDoubleStream().toArray());
      var source = new GrowingDrops(drops.places(), Segment.of(drops), 0);
      Question question =
          Question.leastMean(drops.size() + 2).withCover(0.9).withSeconds(0).withThreads(1);

      Plan plan =
          Plans.issued(
              new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 1)
                  .answer(question, Deadline.after(0, source.clock), null, _ -> {}));

      assertThat(verified(plan, drops, seed).value()).isZero();
      assertThat(source.clock.getAsLong() / 1e9).as("seed %s", seed).isLessThan(0.05);
    }
  }

  @Test
  void eachKOfACurveHasItsOwnProof() {
    Drops drops = Drops.of(COURIER).slice(0, 2_000);
    Goal goal = Goal.MinCost.of(0, 100, 1).with(Goal.Limits.of(List.of(2, 5, 2_000)));
    Plan plan = plan(Question.of(goal), drops);

    assertThat(faults(plan, drops)).isEmpty();
    assertThat(plan.forEachK().stream().map(it -> it.objective().orElseThrow().value()).toList())
        .isSortedAccordingTo(Comparator.reverseOrder());
    assertThat(plan.forEachK().stream().map(Plan::k)).containsExactly(2, 5, 2_000);
    assertThat(plan.newSites().size()).isBetween(6, 500);
  }

  static Stream<Question> questions() {
    Points towns = Workload.named("courier", 1_500, 1, 4).partition(0);
    Points depots = Workload.named("courier", 5, 1, 5).partition(0);
    return Stream.of(
        Question.leastMean(40),
        Question.leastMean(40).withCover(0.95),
        Question.leastMean(40).withCandidates(towns).withFixed(depots),
        Question.leastCost(50_000, 1).withFixed(depots),
        Question.leastCost(50_000, 1).withCandidates(towns));
  }

  @ParameterizedTest
  @MethodSource("questions")
  void manyDropsAreProvedTightlyAndVerifyInShares(Question question) {
    Drops drops = Drops.of(COURIER);
    Plan plan = plan(question, drops);
    Objective found = verified(plan, drops, 0);

    assertThat(found.factor()).isLessThan(1.02);
    assertThat(plan.details(PriceCertificate.class).orElseThrow().size()).isLessThan(30_000);
    assertThat(inShares(plan, drops)).isEmpty();
    assertThat(inShares(withBound(plan, 1.0001 * found.value()), drops)).isNotEmpty();
  }

  @ParameterizedTest
  @MethodSource("questions")
  void forgeriesAreRejected(Question question) {
    Drops drops = Drops.of(COURIER).slice(0, 3_000);
    Plan plan = plan(question.withFactor(1.02), drops);
    Objective own = plan.objective().orElseThrow();
    PriceCertificate prices = plan.details(PriceCertificate.class).orElseThrow();
    long[] heavier = prices.weights().clone();
    heavier[7]++;
    double[] dearer =
        Arrays.stream(prices.prices()).map(it -> PriceCertificate.roundedDown(2 * it)).toArray();
    double[] moved = prices.corners().coordinates().clone();
    moved[0] = Math.nextUp(moved[0]);
    moved[2] = Math.max(moved[0], moved[2]);
    double[] shorter = Arrays.stream(own.meanDistances()).map(it -> 0.999 * it).toArray();

    assertThat(faults(plan, drops)).isEmpty();
    for (ServiceRule.Details forged :
        List.<ServiceRule.Details>of(
            new Objective(0.999 * own.value(), own.lowerBound(), own.meanDistances(), own.costs()),
            new Objective(1.002 * own.value(), own.lowerBound(), own.meanDistances(), own.costs()),
            new Objective(own.value(), 1.0001 * own.value(), own.meanDistances(), own.costs()),
            new Objective(own.value(), own.lowerBound(), shorter, own.costs()),
            new PriceCertificate(prices.corners(), heavier, prices.prices()),
            new PriceCertificate(prices.corners(), prices.weights(), dearer),
            new PriceCertificate(new Points(Space.GEO, moved), prices.weights(), prices.prices()),
            new PriceCertificate(Points.of(Space.GEO), new long[0], new double[0]))) {
      assertThat(faults(with(plan, forged), drops)).isNotEmpty();
    }
  }

  /// Some fall in the cells and move their centroids, a crowd of them on one place, and some
  /// elsewhere.
  @ParameterizedTest
  @MethodSource("questions")
  void lateDropsAreInTheValueAndLeaveTheBoundTrue(Question question) {
    Points late =
        Workload.named("courier", 400, 1, 9)
            .partition(0)
            .concat(COURIER.select(IntStream.range(0, 60).map(i -> i % 3).toArray()))
            .concat(Points.of(Space.GEO, 10, 10));
    var source = new GrowingDrops(COURIER, Segment.of(COURIER), 0);
    Plan plan = planWithLateDrops(question, source, late);

    assertThat(plan.coverage().drops()).isEqualTo(COURIER.size() + late.size());
    assertThat(verified(plan, Drops.of(COURIER.concat(late)), 0).factor()).isLessThan(1.06);
    assertThat(source.queries).filteredOn(MomentsQuery.class::isInstance).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("questions")
  void aRemovalWithdrawsTheBound(Question question) {
    Points survivors = COURIER.select(IntStream.range(0, COURIER.size() / 2).toArray());
    var source = new GrowingDrops(COURIER, Segment.of(COURIER), 0);
    source.keepOnlyDuringNextSearch(survivors);
    Plan plan = planWithLateDrops(question, source, Points.of(Space.GEO));

    assertThat(verified(plan, Drops.of(survivors), 0).factor()).isLessThan(1.1);
    assertThat(source.queries).filteredOn(MomentsQuery.class::isInstance).hasSize(2);
  }

  private static Plan planWithLateDrops(Question question, GrowingDrops source, Points late) {
    source.saveDuringNextSearch(late);
    Question asked = question.withThreads(1).withSeconds(1);
    return Plans.issued(
        new Planner(source, PlanPublisher.ALONE, InstantSource.system(), 1)
            .answer(asked, Deadline.after(asked.seconds(), source.clock), null, _ -> {}));
  }

  @Test
  void whatIsNotBuiltIsRefused() {
    Question mean = Question.leastMean(3);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> mean.withCapacity("2x"))
        .withMessageEndingWith("cannot be combined with capacity");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> mean.withSiting(Siting.AT_DROPS))
        .withMessageContaining("sites at drops");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> mean.requireCompatible(Space.EUCLIDEAN_3, Set.of()))
        .withMessageContaining("the plane and the sphere");
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            Question.of(new Goal.MinCost(0, 0, List.of(), 1))
                .withCandidates(COURIER)
                .requireCompatible(Space.GEO, Set.of()))
        .withMessageContaining("a column named cost");
  }

  /// A square of some size and place, whose points may lie on a lattice so that distances tie.
  private record Region(
      SplittableRandom random, Space space, double x, double y, double size, boolean isLattice) {
    static Region of(SplittableRandom random) {
      boolean isLattice = random.nextInt(4) == 0;
      return switch (random.nextInt(7)) {
        case 0 -> new Region(random, Space.GEO, -89, -179, 178, isLattice);
        case 1 -> new Region(random, Space.GEO, 88, 178, 2, isLattice);
        case 2 -> new Region(random, Space.GEO, 51.5, -0.001, 0.002, isLattice);
        case 3 -> new Region(random, Space.GEO, 35, -100, 8, isLattice);
        case 4 -> new Region(random, Space.EUCLIDEAN_2, 1e12, -3e12, 1e6, isLattice);
        case 5 -> new Region(random, Space.EUCLIDEAN_2, 1e-6, 1e-6, 1e-6, isLattice);
        default -> new Region(random, Space.EUCLIDEAN_2, -4, -4, 8, isLattice);
      };
    }

    Points points(int count) {
      var coordinates = new double[2 * count];
      Arrays.setAll(
          coordinates,
          at ->
              (at % 2 == 0 ? x : y)
                  + size
                      * (isLattice ? random.nextInt(5) / 4.0 : Math.pow(random.nextDouble(), 2)));
      return new Points(space, coordinates);
    }

    Drops drops(int count) {
      int spread = random.nextInt(3) * 3;
      return Drops.weighted(
          points(count),
          DoubleStream.generate(() -> Math.floor(Math.exp(spread * random.nextDouble())))
              .limit(count)
              .toArray());
    }

    Question question(int candidates, Drops drops) {
      double usual = drops.weight() / 1e3 * size * (space == Space.GEO ? 100 : 1) / 20;
      int k = 1 + random.nextInt(5);
      List<Double> own =
          random.doubles(candidates).map(it -> it < 0.1 ? 0 : it * usual).boxed().toList();
      Goal goal =
          switch (random.nextInt(candidates > 0 ? 4 : 3)) {
            case 0 -> new Goal.MinMean(k);
            case 1 -> Goal.MinCost.of(k, usual * random.nextDouble(0.01, 1), 1);
            case 2 -> Goal.MinCost.of(0, usual * Math.exp(random.nextDouble(-4, 4)), 1);
            default -> new Goal.MinCost(random.nextBoolean() ? k : 0, 0, own, 1);
          };
      return Question.of(goal).withFixed(random.nextInt(3) == 0 ? points(2) : null);
    }
  }

  private static double optimum(Question question, Drops drops, Points candidates) {
    Points fixed = question.fixedIn(drops.space());
    double best = Double.POSITIVE_INFINITY;
    for (int subset = 0; subset < 1 << candidates.size(); subset++) {
      if (question.k() > 0 && Integer.bitCount(subset) > question.k()) {
        continue;
      }
      int mask = subset;
      int[] open =
          IntStream.range(0, candidates.size()).filter(i -> (mask >> i & 1) == 1).toArray();
      Points sites = fixed.concat(candidates.select(open));
      var trips = new double[drops.size()];
      Arrays.setAll(
          trips,
          drop ->
              IntStream.range(0, sites.size())
                  .mapToDouble(site -> drops.places().distance(drop, sites, site))
                  .filter(trip -> trip <= ((Goal.LeastTotal) question.goal()).longestTrip())
                  .min()
                  .orElse(Double.POSITIVE_INFINITY));
      long counted =
          drops.weight()
              - question.rules().find(PartialCover.class).map(PartialCover::leaveOut).orElse(0L);
      double total = 0;
      long left = counted;
      for (int drop :
          IntStream.range(0, trips.length)
              .boxed()
              .sorted(Comparator.comparingDouble(it -> trips[it]))
              .toList()) {
        total += left > 0 ? trips[drop] * Math.min(left, drops.weight(drop)) : 0;
        left -= drops.weight(drop);
      }
      best =
          Math.min(
              best,
              question.goal() instanceof Goal.MinCost cost
                  ? IntStream.of(open).mapToDouble(cost::ofCandidate).sum()
                      + cost.perUnitOfLength(drops.space()) * total / 1e3
                  : total / counted);
    }
    return best;
  }

  private static Plan plan(Question question, Drops drops) {
    return Plans.issued(answer(question, drops));
  }

  private static PlanOutcome answer(Question question, Drops drops) {
    return LocalPlanner.of(List.of(drops))
        .answerReproducibly(question.withSeconds(1), null, _ -> {}, 1);
  }

  private static Objective verified(Plan plan, Drops drops, int seed) {
    assertThat(faults(plan, drops)).as("seed %s", seed).isEmpty();
    return plan.objective().orElseThrow();
  }

  private static List<String> faults(Plan plan, Drops drops) {
    var verifier = new Verifier(plan);
    verifier.accept(0, drops);
    return verifier.finish(Set.of(0), 2).faults();
  }

  private static List<String> inShares(Plan plan, Drops drops) {
    List<WrittenShare> shares =
        Stream.of(drops.slice(0, 15_000), drops.slice(15_000, drops.size()))
            .map(part -> WrittenShare.of(plan, Long.MAX_VALUE, share -> share.accept(0, part)))
            .toList();
    return WrittenShare.join(plan, Long.MAX_VALUE, shares).finish(Set.of(0), 2).faults();
  }

  private static Plan withBound(Plan plan, double bound) {
    Objective own = plan.objective().orElseThrow();
    return with(plan, new Objective(own.value(), bound, own.meanDistances(), own.costs()));
  }

  private static Plan with(Plan plan, ServiceRule.Details forged) {
    List<ServiceRule.Details> details =
        plan.layout().details().stream()
            .map(it -> it.getClass() == forged.getClass() ? forged : it)
            .toList();
    return new Plan(
        plan.question(),
        plan.publication(),
        plan.covered(),
        new Plan.SiteLayout(plan.sites(), plan.radius(), details),
        plan.proof(),
        plan.history(),
        List.of());
  }
}
