package depot.planner;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KCenter;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.plan.Plan;
import depot.plan.Question;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/// The centres of square cells are both drops and candidates. Any radius from one side to the
/// diagonal then needs the grid's domination number (OEIS A104519).
class FewestSitesOnAGridTest {
  @ParameterizedTest
  @CsvSource({"10, 1000, 24", "20, 1200, 92"})
  void theyAreWithinATwentiethOfTheOptimum(int side, double radius, int optimum) {
    Points cells =
        Points.of(
            Space.EUCLIDEAN_2,
            IntStream.range(0, side * side)
                .boxed()
                .flatMapToDouble(cell -> DoubleStream.of(cell / side, cell % side))
                .map(index -> 1000 * index)
                .toArray());

    Plan plan =
        KCenter.of(cells)
            .reproducible(1)
            .solve(Question.fewestSites(radius).withCandidates(cells).withSeconds(4));

    assertThat(plan.radius()).isLessThanOrEqualTo(radius * 1.000001);
    assertThat(plan.sites().size()).isBetween(optimum, optimum + optimum / 20);
  }
}
