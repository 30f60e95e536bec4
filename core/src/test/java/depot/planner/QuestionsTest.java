package depot.planner;

import static depot.planner.Plans.ask;
import static depot.planner.Plans.drops;
import static depot.planner.Plans.issued;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.plan.SuspectSite;
import depot.query.LocalDropSource;
import depot.verify.Verifier;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/// Fixed depots, candidate sites, a radius and scores, against brute force and the verifier.
class QuestionsTest {
  @Property(seed = "1", tries = 400)
  void theOptimumLiesBetweenTheBoundAndTheRadius(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Small small = Small.of(random);
    int k = random.nextInt(1, 4);

    Plan plan = verified(small.question(k, 0, random), Shapes.split(small.all(), 3, random));

    double optimum = small.optimum(k);
    assertThat(plan.lowerBound()).isLessThanOrEqualTo(optimum);
    double factor = small.siting() instanceof Siting.Among ? 3.01 : 2.01;
    assertThat(plan.radius()).isBetween(optimum, factor * plan.lowerBound());
  }

  @Property(seed = "2", tries = 400)
  void theFewestSitesLieBetweenTheTwoNumbers(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Small small = Small.of(random);
    double radius = random.nextDouble(3, 60) * (small.all().space() == Space.GEO ? 1e5 : 1);
    Question question = small.question(0, radius, random);
    List<Points> partitions = Shapes.split(small.all(), 3, random);
    int fewest =
        IntStream.rangeClosed(0, small.all().size())
            .filter(k -> small.optimum(k) <= radius)
            .findFirst()
            .orElse(-1);

    if (fewest < 0) {
      assertThat(ask(drops(partitions), question)).isInstanceOf(PlanOutcome.Unanswerable.class);
    } else {
      Plan plan = verified(question, partitions);
      assertThat(fewest).isBetween(plan.leastSites(), plan.k());
      assertThat(Shapes.radius(small.all(), plan.sites())).isLessThanOrEqualTo(radius);
    }
  }

  @Property(seed = "3", tries = 300)
  void awkwardDropsGetAnAnswerThatVerifies(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points pool = Shapes.awkward(Shapes.anySpace(random), 2_000, random);
    Points all = some(pool, 1_500, random);
    Points fixed = random.nextBoolean() ? some(pool, 100, random) : null;
    Siting[] sitings = {
      Siting.ANYWHERE, Siting.AT_DROPS, new Siting.Among(some(pool, 2_000, random))
    };
    Siting siting = sitings[random.nextInt(3)];
    double seconds = random.nextInt(8) == 0 ? 0.05 : 0;
    List<Points> partitions = Shapes.split(all, random.nextInt(1, 6), random);

    Plan plan = verified(question(1 << random.nextInt(9), 0, siting, fixed, seconds), partitions);

    if (plan.radius() > 0) {
      Plan fewest = verified(question(0, plan.radius(), siting, fixed, seconds), partitions);
      assertThat(fewest.leastSites()).isLessThanOrEqualTo(plan.k());
    }
    Plan score = verified(question(0, 0, Siting.ANYWHERE, plan.sites(), 0), partitions);
    assertThat(score.radius()).isCloseTo(plan.radius(), withinPercentage(1e-5));
  }

  @Property(seed = "4", tries = 200)
  void suspectsThatAreNanometresApartVerify(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var all = new Points.Builder(Space.GEO);
    double latitude = random.nextDouble(-89, 89);
    double longitude = random.nextDouble(1, 179);
    for (int place = 0; place < 6; place++) {
      double[] at = {
        latitude + random.nextInt(7) * Math.ulp(latitude),
        longitude + random.nextInt(7) * Math.ulp(longitude)
      };
      IntStream.range(0, place == 0 ? 500 : 1).forEach(_ -> all.add(at, 0));
    }

    Plan plan = verified(Question.of(random.nextInt(3, 7), 0), List.of(all.build()));

    assertThat(Verifier.checkSuspects(plan, SuspectSite.of(plan))).isEmpty();
  }

  @Test
  void aDropAtExactlyTheRadiusIsReached() {
    Points all = Points.of(Space.EUCLIDEAN_2, 3, 4, -5, 0, 100, 5);
    var among = new Siting.Among(Points.of(Space.EUCLIDEAN_2, 0, 0, 100, 0, 50, 50));

    Plan plan = verified(question(0, 5, among, null, 0), List.of(all));

    assertThat(List.of(plan.k(), plan.leastSites())).containsOnly(2);
  }

  @Test
  void aLoneDropFarFromTheRestIsASuspect() {
    var all = new Points(Space.GEO, new SplittableRandom(1).doubles(20_000, 40, 42).toArray());

    assertThat(SuspectSite.of(verified(Question.of(10, 0), List.of(all)))).isEmpty();
    Plan plan = verified(Question.of(10, 0), List.of(all, Points.of(Space.GEO, 0, 0, 0, 0)));

    assertThat(SuspectSite.of(plan))
        .singleElement()
        .satisfies(suspect -> {
          assertThat(suspect.drops()).isEqualTo(2);
          assertThat(plan.sites().at(suspect.site())).containsExactly(0, 0);
        });
  }

  static Plan verified(Question question, List<Points> partitions) {
    LocalDropSource drops = drops(partitions);
    Plan plan = issued(ask(drops, question));
    var verifier = new Verifier(plan);
    drops.partitions().forEach(partition -> verifier.accept(partition, partitions.get(partition)));
    assertThat(verifier.finish(drops.partitions(), 2).faults()).isEmpty();
    return plan;
  }

  private static Question question(
      int k, double radius, Siting siting, @Nullable Points fixed, double seconds) {
    return (k > 0
            ? Question.sites(k)
            : radius > 0 ? Question.fewestSites(radius) : Question.score(requireNonNull(fixed)))
        .withSeconds(seconds)
        .withEpsilon(0.01)
        .withSiting(siting)
        .withThreads(2)
        .withFixed(fixed);
  }

  private static Points some(Points pool, int most, SplittableRandom random) {
    return pool.select(
        random.ints(random.nextInt(1, 2 + random.nextInt(most)), 0, pool.size()).toArray());
  }

  /// Few enough drops and candidates to try everything, within a hemisphere.
  private record Small(Points all, Siting siting, @Nullable Points fixed) {
    static Small of(SplittableRandom random) {
      Space space = Shapes.anySpace(random);
      return new Small(
          scatter(space, 8, random),
          random.nextBoolean() ? Siting.ANYWHERE : new Siting.Among(scatter(space, 8, random)),
          random.nextBoolean() ? null : scatter(space, 3, random));
    }

    private static Points scatter(Space space, int most, SplittableRandom random) {
      return new Points(
          space, random.doubles(random.nextLong(1, most + 1) * space.axes(), -35, 35).toArray());
    }

    Question question(int k, double radius, SplittableRandom random) {
      return QuestionsTest.question(k, radius, siting, fixed, random.nextInt(8) == 0 ? 0.05 : 0);
    }

    /// Tries every distance up to which the fixed depots might serve the drops.
    double optimum(int k) {
      double[] gaps =
          IntStream.range(0, all.size())
              .mapToDouble(
                  drop -> fixed == null ? Double.POSITIVE_INFINITY : Shapes.gap(all, drop, fixed))
              .toArray();
      double best = optimum(all, k);
      for (double served : gaps) {
        Points rest =
            all.select(
                IntStream.range(0, gaps.length).filter(drop -> gaps[drop] > served).toArray());
        best = Math.min(best, Math.max(served, optimum(rest, k)));
      }
      return best;
    }

    private double optimum(Points drops, int k) {
      if (drops.isEmpty() || k == 0) {
        return drops.isEmpty() ? 0 : Double.POSITIVE_INFINITY;
      }
      return siting instanceof Siting.Among among
          ? BruteForce.optimum(drops, k, among.candidates())
          : BruteForce.optimum(drops, k);
    }
  }
}
