package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.KCenter;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.PartialCover;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.ServiceRules;
import depot.plan.Siting;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Holds tiny questions with a cover against their exact optima.
class PartialCoverBruteForceTest {
  private static final int CASES = Integer.getInteger("depot.cases", 400);

  @Test
  void theRadiusIsExactAndTheBoundNeverPassesTheOptimum() {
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

  private static final class Case {
    final int seed;
    final SplittableRandom random;
    final Space space;
    final double extent;
    final Points places;
    final long[] weights;
    final Points fixed;
    final Siting siting;
    final PartialCover rule;
    final long allowed;
    final List<Drops> drops;

    Case(int seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      space = random.nextBoolean() ? Space.GEO : Space.EUCLIDEAN_2;
      extent =
          space == Space.GEO
              ? Math.pow(10, random.nextDouble(-2, 1.3))
              : Math.pow(10, random.nextInt(-20, 15));
      places = points(random.nextInt(2, 9));
      weights =
          switch (random.nextInt(3)) {
            case 0 -> random.longs(places.size(), 1_000, 1_001).toArray();
            case 1 -> random.longs(places.size(), 1, 6).map(it -> 1_000 * it).toArray();
            default ->
                random
                    .doubles(places.size(), 0, 7)
                    .mapToLong(it -> (long) Math.pow(10, it))
                    .toArray();
          };
      fixed = points(random.nextInt(4) == 0 ? 1 : 0);
      siting =
          List.of(
                  Siting.ANYWHERE,
                  Siting.ANYWHERE,
                  Siting.AT_DROPS,
                  new Siting.Among(points(5).concat(places.select(0))))
              .get(random.nextInt(4));
      long total = Arrays.stream(weights).sum();
      int percent = random.nextInt(20, 101);
      boolean byShare = random.nextBoolean();
      allowed = total * (100 - percent) / 100;
      rule = byShare ? PartialCover.parseShare(percent + "%") : new PartialCover(1, allowed);
      var all = new Drops(places, null, weights);
      drops = List.of(all.slice(0, 1), all.slice(1, places.size()));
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
                  goal.withSeconds(seed % 16 == 0 ? 0 : 0.02)
                      .withSiting(siting)
                      .withFixed(fixed.isEmpty() ? null : fixed)
                      .withRules(ServiceRules.DEFAULT.with(rule)));
      assertThat(KCenter.verify(plan, drops)).as("seed %s", seed).isEmpty();
      double radius = radiusOf(plan.sites());
      assertThat(plan.radius()).as("seed %s", seed).isBetween(radius, radius * (1 + 1e-6));
      return plan;
    }

    /// Returns the radius over the optimum.
    double checkRadius() {
      int k = random.nextInt(1, 4);
      Plan plan = solve(Question.sites(k));
      double optimum = optimum(k);
      assertThat(optimum).as("seed %s", seed).isBetween(plan.lowerBound(), plan.radius());
      if (Boolean.getBoolean("tune"))
        System.out.printf(
            "CASE %d %s %.3f %.3f%n",
            seed,
            siting.getClass().getSimpleName(),
            plan.radius() / optimum,
            optimum / plan.lowerBound());
      return plan.radius() == 0 ? 1 : plan.radius() / optimum;
    }

    /// Returns whether the plan has the fewest.
    boolean checkSites() {
      double radius = places.distance(0, places, 1) * random.nextDouble(0.05, 0.9);
      int fewest =
          IntStream.rangeClosed(0, places.size())
              .filter(k -> optimum(k) <= radius)
              .findFirst()
              .orElse(-1);
      if (fewest < 0) {
        assertThatThrownBy(() -> solve(Question.fewestSites(radius)))
            .hasMessageContaining("no choice of");
        return true;
      }
      Plan plan = solve(Question.fewestSites(radius));
      assertThat(fewest).as("seed %s", seed).isBetween(plan.leastSites(), plan.k());
      if (Boolean.getBoolean("tune"))
        System.out.printf("FEW %d %d%n", plan.k() - fewest, fewest - plan.leastSites());
      return plan.k() == fewest;
    }

    double radiusOf(Points sites) {
      return enough()
          .mapToDouble(
              set -> members(set).mapToDouble(place -> distance(place, sites)).max().orElseThrow())
          .min()
          .orElseThrow();
    }

    double optimum(int k) {
      if (!(siting instanceof Siting.Anywhere)) {
        Points choices = siting instanceof Siting.Among among ? among.candidates() : places;
        return IntStream.range(0, 1 << choices.size())
            .filter(set -> Integer.bitCount(set) == Math.min(k, choices.size()))
            .mapToDouble(set -> radiusOf(fixed.concat(choices.select(members(set).toArray()))))
            .min()
            .orElseThrow();
      }
      double[] oneSite = BruteForce.oneSiteRadii(places);
      var best = new double[oneSite.length];
      Arrays.setAll(
          best, set -> members(set).mapToDouble(place -> distance(place, fixed)).max().orElse(0));
      for (int site = 0; site < k; site++) {
        for (int set = best.length - 1; set > 0; set--) {
          for (int part = set; part > 0; part = (part - 1) & set) {
            best[set] = Math.min(best[set], Math.max(oneSite[part], best[set ^ part]));
          }
        }
      }
      return enough().mapToDouble(set -> best[set]).min().orElseThrow();
    }

    /// The sets of places that weigh enough, by their bits.
    IntStream enough() {
      int all = (1 << places.size()) - 1;
      return IntStream.rangeClosed(1, all)
          .filter(set -> members(all ^ set).mapToLong(place -> weights[place]).sum() <= allowed);
    }

    double distance(int place, Points sites) {
      return IntStream.range(0, sites.size())
          .mapToDouble(site -> places.distance(place, sites, site))
          .min()
          .orElse(Double.POSITIVE_INFINITY);
    }

    static IntStream members(int set) {
      return BitSet.valueOf(new long[] {set}).stream();
    }
  }
}
