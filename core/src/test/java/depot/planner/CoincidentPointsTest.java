package depot.planner;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import depot.plan.Siting;
import depot.solver.greedy.FarthestFirst;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/// Depots or candidates that are all equally near to a drop must not each be measured against it.
/// These questions would then take many minutes, instead of about a second.
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoincidentPointsTest {
  private static final Points DROPS =
      new Points(Space.GEO, new SplittableRandom(1).doubles(400_000, 30, 50).toArray());
  private static final Points TWO_PLACES = Points.of(Space.GEO, 35, 35, 60, 60);

  @ParameterizedTest
  @ValueSource(doubles = {0, 1e-13, 1e-7})
  void aScoreOfManyDepotsAtTwoPlaces(double spreadDegrees) {
    Plan plan = plan(0, Siting.ANYWHERE, clusters(Question.MAX_SITES, spreadDegrees));
    assertThat(plan.radius()).isCloseTo(Shapes.radius(DROPS, TWO_PLACES), withinPercentage(0.001));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1e-13, 1e-7})
  void aPlanAmongManyCandidatesAtTwoPlaces(double spreadDegrees) {
    Plan plan =
        plan(100, new Siting.Among(clusters(Siting.Among.MAX_CANDIDATES, spreadDegrees)), null);
    assertThat(plan.radius()).isCloseTo(Shapes.radius(DROPS, TWO_PLACES), withinPercentage(0.001));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 1e-7})
  void farthestFirstAfterManyDepotsAtTwoPlaces(double spreadDegrees) {
    Points depots = clusters(10 * Question.MAX_SITES, spreadDegrees);
    assertThat(FarthestFirst.traverse(DROPS, depots, 10, 0))
        .isEqualTo(FarthestFirst.traverse(DROPS, TWO_PLACES, 10, 0));
  }

  private static Points clusters(int count, double spreadDegrees) {
    var random = new SplittableRandom(2);
    var coordinates = new double[2 * count];
    for (int i = 0; i < coordinates.length; i++) {
      coordinates[i] = TWO_PLACES.coordinates()[i % 4] + spreadDegrees * random.nextDouble();
    }
    return new Points(Space.GEO, coordinates);
  }

  private static Plan plan(int k, Siting siting, @Nullable Points fixed) {
    var question =
        (k > 0 ? Question.sites(k) : Question.score(requireNonNull(fixed)))
            .withSeconds(0.2)
            .withSiting(siting)
            .withFresh(true)
            .withThreads(2)
            .withFixed(fixed);
    return Plans.issued(Plans.ask(Plans.drops(List.of(DROPS)), question));
  }
}
