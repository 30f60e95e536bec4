package depot.query;

import static org.assertj.core.api.Assertions.assertThat;

import depot.coreset.DensityGrid;
import depot.coreset.DensityGrid.Square;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.search.Deadline;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DensityWindowTest {
  @ParameterizedTest
  @EnumSource(names = {"GEO", "EUCLIDEAN_2"})
  void countsWholeSquaresAroundTheBoxAndNothingBeyond(Space space) {
    // Two in squares that the box cuts, one on the window's edge, and one far away.
    Points points = Points.of(space, 10.1, -70.9, 10.6, -70.4, 11.9, -68.1, 12, -70, -70, 10);
    var drops =
        new LocalDropSource(
            space,
            List.of(PartitionSnapshot.of(0, 1, List.of(Segment.of(points)))),
            ForkJoinPool.commonPool());
    DensityGrid density =
        DensityWindow.around(new double[] {10.5, -70.5, 11.5, -68.5}, 1)
            .ask(drops, Deadline.after(10, System::nanoTime))
            .result();
    assertThat(density.drops()).isEqualTo(Map.of(new Square(10, -71), 2L, new Square(11, -69), 1L));
  }
}
