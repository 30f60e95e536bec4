package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Certificate.Centres;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.search.Deadline;
import depot.verify.Verifier;
import depot.workload.Workload;
import java.time.InstantSource;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// With sites at drops, a bound may count only the balls centred at drops. Every plan is verified.
class DropCentredBoundTest {
  /// Ten pairs of drops. A site at a drop needs a radius of 2, and one between a pair only 1.
  private static final Points PAIRS = pairs(0, 2);

  private static final Question TEN =
      Question.of(10, 0.5).withSiting(Siting.AT_DROPS).withThreads(1);

  @ParameterizedTest
  @ValueSource(strings = {"courier", "uniform-2d", "uniform-3d"})
  void fewDropsGetAFactorNearOne(String workload) {
    Points points = Workload.named(workload, 1_000, 1, 1).partition(0);

    Plan plan =
        plan(
            drops(points),
            Question.of(50, 1)
                .withSiting(Siting.AT_DROPS)
                .withThreads(1)
                .withFixed(points.select(0, 1)),
            null);

    assertThat(plan.certificate().centres()).isEqualTo(Centres.DROPS);
    assertThat(plan.factor()).isLessThan(1.08);
  }

  @Test
  void theOptimumIsProvedWhereBallsCentredAnywhereProveHalfOfIt() {
    assertThat(plan(drops(PAIRS), TEN, null).lowerBound()).isBetween(1.999, 2.0);
  }

  @Test
  void dropsThatArriveDuringTheSearchAreNewCentres() {
    GrowingDrops drops = drops(PAIRS);
    drops.saveDuringNextSearch(pairs(1, 1));

    assertThat(plan(drops, TEN, null).lowerBound()).isBetween(0.999, 1.0);
  }

  @Test
  void anEarlierPlansBoundIsCheckedAgainstNewDrops() {
    GrowingDrops drops = drops(PAIRS);
    Plan earlier = plan(drops, TEN, null);
    drops.save(pairs(1, 1));

    assertThat(plan(drops, TEN.withSeconds(0), earlier).lowerBound()).isBetween(0.999, 1.0);
  }

  @Test
  void theBoundIsWithdrawnOnceTheDropsAreTooManyToWeigh() {
    GrowingDrops drops = drops(PAIRS);
    drops.saveDuringNextSearch(Workload.named("uniform-2d", 140_000, 1, 1).partition(0));

    assertThat(plan(drops, TEN, null).certificate().centres()).isEqualTo(Centres.ANYWHERE);
  }

  private static Points pairs(double firstX, double secondX) {
    var points = new Points.Builder(Space.EUCLIDEAN_2);
    for (int pair = 0; pair < 10; pair++) {
      points.addAll(Points.of(Space.EUCLIDEAN_2, firstX, 10 * pair, secondX, 10 * pair));
    }
    return points.build();
  }

  private static GrowingDrops drops(Points points) {
    return new GrowingDrops(points, Segment.of(points), 0.001);
  }

  private static Plan plan(GrowingDrops drops, Question question, @Nullable Plan earlier) {
    var planner = new Planner(drops, PlanPublisher.ALONE, InstantSource.system(), 1);
    Deadline deadline = Deadline.after(question.seconds(), drops.clock);
    Plan plan = Plans.issued(planner.answer(question, deadline, earlier, _ -> {}));
    var verifier = new Verifier(plan);
    drops.batches().forEach(batch -> verifier.accept(0, batch));
    assertThat(verifier.finish(Set.of(0), 2).faults()).isEmpty();
    return plan;
  }
}
