package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KCenter;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Capacity;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ServiceRules;
import depot.plan.Siting;
import depot.spatial.NearestNeighbourIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/// Holds tiny questions with capacities against their exact optima, from Hall's condition.
class CapacityBruteForceTest {
  private static final int CASES = Integer.getInteger("depot.cases", 240);

  @Test
  void theBoundNeverPassesTheOptimumAndTheAssignmentIsTheBestForItsSites() {
    double[] excess =
        IntStream.range(0, CASES)
            .parallel()
            .mapToDouble(seed -> new Case(seed).checkRadius())
            .sorted()
            .toArray();
    assertThat(excess[CASES * 9 / 10]).isLessThan(1.02);
  }

  @Test
  void theFewestSitesAreBracketed() {
    long optimal =
        IntStream.range(0, CASES / 2)
            .parallel()
            .filter(seed -> new Case(-1 - seed).checkSites())
            .count();
    assertThat(optimal).isGreaterThan(CASES / 2 * 9 / 10);
  }

  /// A depot, by the set of places in its reach.
  private record Depot(int reach, long capacity) {}

  /// A depot that may be opened so many times.
  private record Option(Depot depot, int times) {}

  private static final class Case {
    static final int MAX_K = 5;

    final int seed;
    final SplittableRandom random;
    final Space space;
    final double extent;
    final Points places;
    final long[] weights;
    final Points fixed;
    final Siting siting;
    final Points choices;
    final long allowed;
    final int k;
    final long usual;
    final long[] ofFixed;
    final long[] ofChoices;
    final int perCandidate;
    final ServiceRules rules;
    final List<Drops> drops;

    Case(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      space = random.nextBoolean() ? Space.GEO : Space.EUCLIDEAN_2;
      extent =
          Math.pow(10, space == Space.GEO ? random.nextDouble(-2, 1.3) : random.nextInt(-20, 15));
      places = points(random.nextInt(2, 8));
      weights =
          switch (random.nextInt(3)) {
            case 0 -> random.longs(places.size(), 1_000, 1_001).toArray();
            case 1 -> random.longs(places.size(), 1, 9).map(it -> 1_000 * it).toArray();
            default ->
                random
                    .doubles(places.size(), 0, 5)
                    .mapToLong(it -> (long) Math.pow(10, it))
                    .toArray();
          };
      fixed = points(random.nextInt(3) == 0 ? random.nextInt(1, 3) : 0);
      Points candidates = points(4).concat(places.select(0));
      siting =
          List.of(Siting.ANYWHERE, Siting.ANYWHERE, Siting.AT_DROPS, new Siting.Among(candidates))
              .get(random.nextInt(4));
      choices = siting instanceof Siting.Among ? candidates : places;
      long total = Arrays.stream(weights).sum();
      int percent = random.nextBoolean() ? 100 : random.nextInt(50, 100);
      allowed = total * (100 - percent) / 100;
      k = random.nextInt(1, MAX_K);
      usual = 1 + (long) (random.nextDouble(0.95, 2) * (total - allowed) / (k + fixed.size()));
      ofFixed = capacities(fixed.size(), true);
      ofChoices =
          capacities(choices.size(), siting instanceof Siting.Among && random.nextBoolean());
      perCandidate = siting instanceof Siting.Among ? Math.floorMod(seed, 3) + 1 : 1;
      ServiceRules limited =
          ServiceRules.DEFAULT.with(
              new Capacity(
                  Capacity.Unit.WEIGHT,
                  usual,
                  LongStream.of(ofFixed).boxed().toList(),
                  siting instanceof Siting.Among
                      ? LongStream.of(ofChoices).boxed().toList()
                      : List.of(),
                  perCandidate));
      rules = percent == 100 ? limited : limited.with(PartialCover.parseShare(percent + "%"));
      var all = new Drops(places, null, weights);
      drops = List.of(all.slice(0, 1), all.slice(1, places.size()));
    }

    long[] capacities(int count, boolean unequal) {
      return random
          .doubles(count, 0.5, 1.7)
          .mapToLong(it -> unequal ? 1 + (long) (it * usual) : usual)
          .toArray();
    }

    /// On the sphere they straddle the date line.
    Points points(int count) {
      double[] at = random.doubles(2L * count, -extent, extent).toArray();
      for (int i = 0; i < at.length && space == Space.GEO; i += 2) {
        at[i] += seed % 60;
        at[i + 1] -= Math.copySign(180, at[i + 1]);
      }
      return new Points(space, at);
    }

    Plan solve(Question goal) {
      Plan plan =
          KCenter.of(drops)
              .reproducible(seed)
              .solve(
                  goal.withSeconds(seed % 16 == 0 ? 0 : 0.05)
                      .withSiting(siting)
                      .withFixed(fixed.isEmpty() ? null : fixed)
                      .withRules(rules));
      assertThat(KCenter.verify(plan, drops)).as("seed %s", seed).isEmpty();
      assertThat(serves(plan, plan.radius())).as("seed %s", seed).isTrue();
      return plan;
    }

    /// Returns the radius over the optimum.
    double checkRadius() {
      double optimum = radii().filter(radius -> suffice(k, radius)).findFirst().orElse(-1);
      if (optimum < 0) {
        assertThatThrownBy(() -> solve(Question.sites(k)))
            .hasMessageContaining("raise the capacity");
        return 1;
      }
      Plan plan = solve(Question.sites(k));
      assertThat(optimum).as("seed %s", seed).isBetween(plan.lowerBound(), plan.radius());
      assertThat(plan.radius() > 0 && serves(plan, plan.radius() * (1 - 1e-5)))
          .as("seed %s", seed)
          .isFalse();
      return plan.radius() == 0 ? 1 : plan.radius() / optimum;
    }

    /// Returns whether the plan has the fewest.
    boolean checkSites() {
      double radius = places.distance(0, places, 1) * random.nextDouble(0.2, 1.2);
      if (!hold(
          Stream.concat(
                  fixedDepots(radius),
                  options(radius).stream()
                      .map(it -> new Depot(it.depot.reach, it.times * it.depot.capacity)))
              .toList())) {
        assertThatThrownBy(() -> solve(Question.fewestSites(radius)))
            .hasMessageContaining("no choice of");
        return true;
      }
      Plan plan = solve(Question.fewestSites(radius));
      assertThat(plan.leastSites() > 0 && suffice(plan.leastSites() - 1, radius))
          .as("seed %s", seed)
          .isFalse();
      return plan.k() == 0 || !suffice(plan.k() - 1, radius);
    }

    /// Every radius that can be the optimum, ascending.
    DoubleStream radii() {
      Points sites = fixed.concat(choices);
      return DoubleStream.concat(
              DoubleStream.of(BruteForce.oneSiteRadii(places)),
              IntStream.range(0, sites.size() * places.size())
                  .mapToDouble(
                      pair -> places.distance(pair % places.size(), sites, pair / places.size())))
          .distinct()
          .sorted();
    }

    boolean serves(Plan plan, double radius) {
      Points added = plan.newSites();
      var index = new NearestNeighbourIndex(choices);
      Stream<Depot> opened =
          IntStream.range(0, added.size())
              .mapToObj(
                  site -> new Depot(reach(added, site, radius), ofChoices[index.to(added, site)]));
      return hold(Stream.concat(fixedDepots(radius), opened).toList());
    }

    boolean suffice(int sites, double radius) {
      return completes(new ArrayList<>(fixedDepots(radius).toList()), options(radius), sites);
    }

    boolean completes(List<Depot> chosen, List<Option> options, int more) {
      boolean found = (more == 0 || options.isEmpty()) && hold(chosen);
      for (int i = 0; i < options.size() && more > 0 && !found; i++) {
        Option option = options.get(i);
        var rest = new ArrayList<>(options.subList(i + 1, options.size()));
        if (option.times > 1) {
          rest.addFirst(new Option(option.depot, option.times - 1));
        }
        chosen.add(option.depot);
        found = completes(chosen, rest, more - 1);
        chosen.removeLast();
      }
      return found;
    }

    List<Option> options(double radius) {
      int times = siting instanceof Siting.Among ? perCandidate : Integer.MAX_VALUE;
      if (!(siting instanceof Siting.Anywhere)) {
        return IntStream.range(0, choices.size())
            .mapToObj(
                site -> new Option(new Depot(reach(choices, site, radius), ofChoices[site]), times))
            .toList();
      }
      double[] oneSite = BruteForce.oneSiteRadii(places);
      return IntStream.range(1, oneSite.length)
          .filter(set -> oneSite[set] <= radius)
          .filter(set ->
              members(oneSite.length - 1 - set)
                  .allMatch(place -> oneSite[set | 1 << place] > radius))
          .mapToObj(set -> new Option(new Depot(set, usual), times))
          .toList();
    }

    Stream<Depot> fixedDepots(double radius) {
      return IntStream.range(0, fixed.size())
          .mapToObj(depot -> new Depot(reach(fixed, depot, radius), ofFixed[depot]));
    }

    int reach(Points sites, int site, double radius) {
      return IntStream.range(0, places.size())
          .filter(place -> places.distance(place, sites, site) <= radius)
          .map(place -> 1 << place)
          .sum();
    }

    /// Whether no set of places weighs more than the depots that reach it hold, and what may be
    /// left out.
    boolean hold(List<Depot> depots) {
      return IntStream.range(1, 1 << places.size())
          .allMatch(set ->
              members(set).mapToLong(place -> weights[place]).sum()
                  <= allowed
                      + depots.stream()
                          .filter(it -> (it.reach & set) != 0)
                          .mapToLong(Depot::capacity)
                          .sum());
    }

    static IntStream members(int set) {
      return BitSet.valueOf(new long[] {set}).stream();
    }
  }
}
