package depot.bound.volume;

import static org.assertj.core.api.Assertions.assertThat;

import depot.bound.tiling.WeightedTiling;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class IntervalHistogramTest {
  /// The tube is 20 radii long, with a bin for each, and a row touches three bins. Rows 0 and 1
  /// overload only bin 2, and rows 3 and 4 only bin 17. Row 2 begins where row 1 ends.
  @Test
  void aNarrowerTubeKeepsExactlyTheRowsThatTouchAnOverloadedBin() {
    float[] positions = {1.5f, 3.5f, 6.5f, 16.5f, 18.5f};
    int count = positions.length;
    var units = new int[count];
    Arrays.fill(units, (int) (0.6 / WeightedTiling.WEIGHT_UNIT));
    var histogram = new IntervalHistogram();
    histogram.begin(0, 20, 1);
    var rows = new TubeRows();
    rows.reserve(3 * count);
    System.arraycopy(positions, 0, rows.along, 0, count);
    Arrays.setAll(rows.places, place -> place);
    rows.bins = histogram.bins();
    rows.binsPerRadius = 1;
    var loops = new TubeLoops();
    int to = loops.narrow(rows, 0, count);
    histogram.add(rows, count, to, units);

    histogram.dismissHarmless(rows, count, to);

    int end = loops.narrow(rows, count, to);
    assertThat(Arrays.copyOfRange(rows.places, to, end)).containsExactly(0, 1, 3, 4);
  }
}
