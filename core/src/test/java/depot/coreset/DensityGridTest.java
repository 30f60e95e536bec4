package depot.coreset;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.index.Segment;
import java.util.HashMap;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DensityGridTest {
  @Property(seed = "1", tries = 100)
  void countsEveryDropInItsSquareWithinTheBudget(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Points drops = Shapes.awkward(Shapes.anySpace(random), random.nextInt(1, 2_000), random);
    int budget = random.nextInt(DensityGrid.MIN_BUDGET, 200);
    DensityGrid density =
        Shapes.split(drops, 3, random).stream()
            .map(part -> DensityGrid.of(Segment.of(part), DensityGrid.FINEST_SIDE, budget))
            .reduce((a, b) -> a.merge(b, budget))
            .orElseThrow();
    var scanned = new HashMap<DensityGrid.Square, Long>();
    for (int drop = 0; drop < drops.size(); drop++) {
      scanned.merge(
          DensityGrid.Square.around(
              drops.coordinate(drop, 0), drops.coordinate(drop, 1), density.side()),
          1L,
          Long::sum);
    }
    assertThat(density.drops()).isEqualTo(scanned).hasSizeLessThanOrEqualTo(budget);
  }
}
