package depot.solver;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.search.Solution;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class MovePenaltyTest {
  @Test
  void movesMustPayForThemselves() {
    var passed = new ArrayList<Double>();
    var penalty = new MovePenalty(solution(0, 110), solution -> passed.add(solution.radius()));
    penalty.accept(solution(20, 100));
    penalty.accept(solution(800, 99.8));
    penalty.accept(solution(25, 99.7));
    penalty.accept(solution(800, 98.7));
    penalty.accept(solution(1_000, 97));
    assertThat(passed).containsExactly(100.0, 99.7, 97.0);
  }

  /// A thousand sites in a row, of which some have left it.
  private static Solution solution(int moved, double radius) {
    var coordinates = new double[2_000];
    for (int site = 0; site < 1_000; site++) {
      coordinates[2 * site] = 200 * site;
      coordinates[2 * site + 1] = site < moved ? 50 : 0;
    }
    return new Solution(Points.of(Space.EUCLIDEAN_2, coordinates), radius);
  }
}
