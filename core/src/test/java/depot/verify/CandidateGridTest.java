package depot.verify;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CandidateGridTest {
  /// Whole coordinates make many ties, and repeated points.
  @ParameterizedTest
  @EnumSource(Space.class)
  void itFindsWhatTheTreeFinds(Space space) {
    var random = new SplittableRandom(1);
    var geometry = new ReferenceGeometry(space);
    double[] points =
        geometry.vectors(
            new Points(
                space, random.ints(150L * space.axes(), -10, 10).asDoubleStream().toArray()));
    double[] queries =
        geometry.vectors(
            new Points(
                space,
                random
                    .ints(20_000L * space.axes(), -120, 120)
                    .mapToDouble(it -> it / 8.0)
                    .toArray()));
    double tolerance = 5 * geometry.chordError();
    var grid = new CandidateGrid(points, space.components(), tolerance).new Search(queries);
    var tree = new VantagePointTree(points, tolerance).new Search(queries);

    for (int query = 0; query < 20_000; query++) {
      assertThat(grid.nearest(query)).isEqualTo(tree.nearest(query, -1));
    }
  }
}
