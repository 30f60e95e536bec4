package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.KCenter;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.index.Segment;
import depot.plan.Goal;
import depot.plan.Plan;
import depot.plan.Question;
import depot.planner.Mix.Option;
import depot.roads.RandomRoads;
import depot.search.Deadline;
import java.time.InstantSource;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/// Every pair of options, and seeded mixes of more, on one thread and a clock of work.
/// `MixedRulesIT` asks the same of a cluster.
class MixedRulesTest {
  private static final double SECONDS = 0.15;
  private static final int SCALE = Integer.getInteger("mixes", 1);

  static Stream<Set<Option>> pairs() {
    return Mix.pairs().stream();
  }

  static IntStream seeds() {
    return IntStream.range(0, 40 * SCALE);
  }

  @ParameterizedTest
  @MethodSource("pairs")
  void everyPairIsAnsweredOrRefusedByName(Set<Option> pair) {
    var mix = new Mix(1, 300, 60);
    if (Mix.REFUSED.contains(pair)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> mix.question(pair, mix.fixed))
          .withMessageContaining("cannot be combined");
    } else {
      var _ = verified(mix, mix.question(pair, lastNight(mix, pair, 1)).withSeconds(SECONDS), 1);
    }
  }

  /// The larger towns have more places than a table has clients.
  @ParameterizedTest
  @MethodSource("seeds")
  void mixesOfMoreAreAnswered(int seed) {
    var random = new SplittableRandom(seed);
    Set<Option> options = Mix.any(random);
    var mix = new Mix(seed, seed % 4 == 0 ? 12_000 : 400, 80);
    Question question = mix.question(options, lastNight(mix, options, seed));
    var _ = verified(mix, question.withSeconds(seed % 5 == 0 ? 0 : SECONDS), seed);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void dropsMayArriveDuringTheSearch(int seed) {
    var random = new SplittableRandom(1_000 + seed);
    Set<Option> options = Mix.any(random);
    options.remove(Option.WINDOW);
    var mix = new Mix(seed, 400, 80);
    Points first = mix.drops.places();
    var drops = new GrowingDrops(first, Segment.of(mix.drops), 0);
    Points late = RandomRoads.places(60, Mix.SIDE, random);
    drops.saveDuringNextSearch(late);
    Question question =
        mix.question(options, lastNight(mix, options, seed)).withSeconds(SECONDS).withThreads(1);
    Plan plan =
        Plans.issued(
            new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), seed)
                .answer(question, Deadline.after(SECONDS, drops.clock), null, _ -> {}));
    Drops all =
        new Drops.Builder(first.space(), 0)
            .add(mix.drops, 0, first.size())
            .add(Drops.of(late), 0, late.size())
            .build();
    assertThat(KCenter.verify(plan, List.of(all))).as("%s", options).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void smallMixesEncloseTheOptimumAndComeCloseToIt(int seed) {
    var random = new SplittableRandom(2_000 + seed);
    Set<Option> options = Mix.any(random);
    options.removeAll(
        EnumSet.of(Option.SEVERAL_K, Option.AT_DROPS, Option.AREA, Option.WINDOW, Option.FROM));
    options.add(Option.CANDIDATES);
    var mix = new Mix(seed, 60, 11);
    var exact = new ExactMix(mix, options);
    int homes = (1 << Mix.K) - 1;
    boolean limits = options.contains(Option.MAX_MOVED);
    IntPredicate fewMoves =
        set ->
            !limits
                || (Integer.bitCount(set & ~homes) <= Mix.MAX_MOVED
                    && Integer.bitCount(homes & ~set) <= Mix.MAX_MOVED);
    Question question =
        mix.question(options, DraftPlan.firstOf(mix.candidates, Mix.K))
            .withSeconds(0.4)
            .withEpsilon(9);
    double share = options.contains(Option.SHORTER_TRIPS) ? Mix.TRIP_SHARE : 0;
    Plan plan;
    if (options.contains(Option.RADIUS)) {
      double radius =
          1.001 * exact.leastRadius(fewMoves.and(set -> Integer.bitCount(set) == Mix.K));
      question =
          new Question(
              new Goal.MinSites(radius),
              question.rules(),
              question.scope(),
              question.constraints(),
              question.settings(),
              question.columns());
      plan = verified(mix, question, seed);
      int[] enough = exact.sets().filter(set -> exact.serves(set, radius)).toArray();
      int fewest = IntStream.of(enough).map(Integer::bitCount).min().orElseThrow();
      int limited =
          IntStream.of(enough).filter(fewMoves).map(Integer::bitCount).min().orElseThrow();
      assertThat(plan.leastSites()).as("%s", options).isLessThanOrEqualTo(fewest);
      assertThat(plan.k()).as("%s", options).isBetween(fewest, limited);
    } else {
      plan = verified(mix, question, seed);
      double least = exact.leastRadius(set -> Integer.bitCount(set) == Mix.K);
      double limited = exact.leastRadius(fewMoves.and(set -> Integer.bitCount(set) == Mix.K));
      assertThat(plan.lowerBound()).as("%s", options).isLessThanOrEqualTo(least);
      assertThat(plan.radius())
          .as("%s", options)
          .isBetween(least * (1 - 1e-9), 1.03 * (1 + share) * limited);
    }
    if (share > 0 && !limits && !options.contains(Option.CAPACITY)) {
      Plan found = plan;
      double shortest =
          exact
              .sets()
              .filter(
                  set -> Integer.bitCount(set) <= found.k() && exact.serves(set, found.radius()))
              .mapToDouble(exact::meanTrip)
              .min()
              .orElseThrow();
      assertThat(exact.meanTrip(exact.setOf(plan.newSites())))
          .as("%s", options)
          .isLessThanOrEqualTo(1.02 * shortest);
    }
  }

  /// So short a search has proved no bound when it turns to the trips, and a base lends none.
  @ParameterizedTest
  @ValueSource(doubles = {0.001, 0.004, 0.02})
  void aBriefWhatIfShortensItsTripsByRoad(double seconds) {
    var mix = new Mix(1, 300, 60);
    KCenter solver = KCenter.of(List.of(mix.drops)).reproducible(1);
    Question question =
        mix.question(EnumSet.of(Option.ROADS, Option.COVER, Option.SHORTER_TRIPS), mix.fixed)
            .withSeconds(seconds);

    Plan plan = solver.solveFrom(solver.solve(question), question.withK(Mix.K + 1));

    assertThat(KCenter.verify(plan, List.of(mix.drops))).isEmpty();
  }

  /// A plan for the same question, of the drops without their last tenth.
  private static Points lastNight(Mix mix, Set<Option> options, long seed) {
    if (!options.contains(Option.FROM) && !options.contains(Option.MAX_MOVED)) {
      return mix.fixed;
    }
    Set<Option> free = EnumSet.copyOf(options);
    free.removeAll(EnumSet.of(Option.FROM, Option.MAX_MOVED));
    return KCenter.of(List.of(mix.drops.slice(0, mix.drops.size() * 9 / 10)))
        .reproducible(seed)
        .solve(mix.question(free, mix.fixed).withSeconds(SECONDS))
        .sites();
  }

  private static Plan verified(Mix mix, Question question, long seed) {
    Plan plan = KCenter.of(List.of(mix.drops)).reproducible(seed).solve(question);
    assertThat(KCenter.verify(plan, List.of(mix.drops))).as("%s", question).isEmpty();
    return plan;
  }
}
