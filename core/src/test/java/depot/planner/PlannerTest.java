package depot.planner;

import static depot.planner.Plans.ask;
import static depot.planner.Plans.drops;
import static depot.planner.Plans.issued;
import static depot.planner.Plans.question;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.plan.Certificate;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.query.DropSource;
import depot.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PlannerTest {
  @Property(seed = "1", tries = 400)
  void theOptimumLiesBetweenTheBoundAndTheRadius(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Space space = Shapes.anySpace(random);
    // Within a hemisphere, where the smallest cap has a simple reference.
    var all =
        new Points(space, random.doubles(random.nextLong(1, 10) * space.axes(), -35, 35).toArray());
    int k = random.nextInt(1, 5);
    Siting siting = random.nextBoolean() ? Siting.ANYWHERE : Siting.AT_DROPS;
    var question =
        question(k, random.nextInt(8) == 0 ? 0.05 : 0, 0.01, siting, random.nextInt(4) == 0);

    Plan plan = issued(ask(drops(Shapes.split(all, 3, random)), question));

    double anywhere = BruteForce.optimum(all, k);
    double optimum = siting instanceof Siting.AtDrops ? BruteForce.optimum(all, k, all) : anywhere;
    boolean provedForAnySites = plan.certificate().centres() == Certificate.Centres.ANYWHERE;
    assertThat(plan.lowerBound()).isLessThanOrEqualTo(provedForAnySites ? anywhere : optimum);
    assertThat(plan.radius()).isBetween(optimum, 2.01 * plan.lowerBound());
  }

  /// Farthest-first alone ends a little above twice its own bound.
  @Test
  void aFirstPlanIsBetterThanFarthestFirst() {
    var courier = Workload.named("courier", 500_000, 1, 1).partition(0);
    var question = question(300, 0, 100, Siting.ANYWHERE, false);

    assertThat(issued(ask(drops(List.of(courier)), question)).factor()).isLessThan(1.95);
  }

  @Test
  void noSiteIsHeldBackFromAClusterOfItsOwn() {
    var planted = Workload.named("planted-2d", 100_000, 1, 1).partition(0);
    var question = question(2_000, 0, 100, Siting.ANYWHERE, false);

    assertThat(issued(ask(drops(List.of(planted)), question)).factor()).isLessThan(1.5);
  }

  @Property(seed = "2", tries = 300)
  void awkwardDropsGetAnExactRadiusWithinTheFactor(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points all = Shapes.awkward(Shapes.anySpace(random), random.nextInt(1, 1_500), random);
    int k = 1 << random.nextInt(11);
    boolean atDrops = random.nextBoolean();
    var question =
        question(
            k,
            random.nextInt(8) == 0 ? 0.05 : 0,
            0.1,
            atDrops ? Siting.AT_DROPS : Siting.ANYWHERE,
            false);

    Plan plan = issued(ask(drops(Shapes.split(all, random.nextInt(1, 9), random)), question));

    assertExact(plan, all);
    assertThat(!atDrops || Shapes.radius(plan.sites(), all) == 0).isTrue();
  }

  @Test
  void dropsOneBitApartOnTheSphereAreStillToldApart() {
    double next = Math.nextUp(40.1);
    var all =
        Points.of(
            Space.GEO, 40.1, 10, next, 10, Math.nextUp(next), 10, 1e-90, 0, 2e-90, 0, 90, 5, 90, 6);
    for (int k = 1; k <= 7; k++) {
      Plan plan = issued(ask(drops(List.of(all)), Question.of(k, 0)));
      assertExact(plan, all);
      assertThat(plan.radius() == 0).isEqualTo(k >= 6);
    }
  }

  @Test
  void aTinyPartitionDecidesTheRadius() {
    var partitions = new ArrayList<>(partitions(Workload.named("uniform-2d", 200_000, 8, 1)));
    partitions.add(Points.of(Space.EUCLIDEAN_2, 1_000, 0.5));
    Plan plan = issued(ask(drops(partitions), question(1, 0, 0.1, Siting.AT_DROPS, false)));
    assertThat(plan.radius()).isGreaterThan(998);
    assertThat(requireNonNull(plan.statistics()).farthestPartition()).isEqualTo(8);
  }

  @Test
  void auditRoundsKeepATightFactorInFourDimensions() {
    List<Points> partitions = partitions(Workload.named("uniform-4d", 300_000, 6, 2));
    Plan plan = issued(ask(drops(partitions), question(100, 0, 0.001, Siting.AT_DROPS, false)));
    assertExact(plan, partitions.stream().reduce(Points::concat).orElseThrow());
  }

  @Test
  void oneRoundGivesAnUpperBoundAndNoFiguresForSites() {
    List<Points> partitions = partitions(Workload.named("courier", 200_000, 20, 3));
    Plan plan = issued(ask(drops(partitions), question(20, 0, 0.1, Siting.ANYWHERE, true)));
    assertThat(plan.statistics()).isNull();
    assertThat(plan.factor()).isLessThanOrEqualTo(2.1);
    assertThat(plan.radius())
        .isGreaterThan(
            Shapes.radius(partitions.stream().reduce(Points::concat).orElseThrow(), plan.sites()));
  }

  @Test
  void oneRoundIsRefusedWhenTheBudgetIsTooSmall() {
    DropSource drops = drops(partitions(Workload.named("uniform-4d", 6_000_000, 4, 4)));
    assertThat(ask(drops, question(50, 0, 0.01, Siting.ANYWHERE, true)))
        .isInstanceOf(PlanOutcome.Unanswerable.class);
  }

  /// A binary tree of farthest-first merges ends at 21.96 times the optimum of 501 here.
  @Test
  void aDeepTreeDoesNotDrift() {
    for (int k : new int[] {11, 2_000}) {
      DropSource drops = drops(partitions(Workload.named("drift", 1, 600, 0, k)));
      for (boolean oneRound : new boolean[] {false, true}) {
        assertThat(issued(ask(drops, question(k, 0, 0.1, Siting.ANYWHERE, oneRound))).radius())
            .isBetween(501.0, 1_002.001);
      }
    }
  }

  @Test
  void noDropsHaveNoPlan() {
    assertThat(ask(drops(List.of(Points.of(Space.GEO))), Question.of(3, 0)))
        .isInstanceOf(PlanOutcome.Unanswerable.class);
  }

  static void assertExact(Plan plan, Points all) {
    double radius = Shapes.radius(all, plan.sites());
    assertThat(plan.radius()).isBetween(radius, radius * (1 + 1e-6));
    assertThat(plan.factor()).isBetween(1.0, plan.question().guaranteedFactor());
    assertThat(Arrays.stream(requireNonNull(plan.statistics()).drops()).sum())
        .isEqualTo(all.size());
    assertThat(Shapes.radius(plan.certificate().rows(), all)).isZero();
  }

  private static List<Points> partitions(Workload workload) {
    return IntStream.range(0, workload.partitions()).mapToObj(workload::partition).toList();
  }
}
