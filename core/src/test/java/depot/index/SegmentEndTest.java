package depot.index;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Space;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class SegmentEndTest {
  @ParameterizedTest
  @EnumSource(Space.class)
  void itCountsTheDropsOfEveryLayout(Space space) {
    var random = new SplittableRandom(1);
    for (int rows : List.of(0, 1, 500)) {
      for (int weight : List.of(2_000, 3_500)) {
        for (int days : List.of(0, 1, 200)) {
          var drops = new Drops.Builder(space, rows);
          for (int row = 0; row < rows; row++) {
            int day = days == 0 ? Days.NONE : Days.FIRST + random.nextInt(days);
            drops.add(random.doubles(space.axes()).toArray(), 0, 2, weight, day);
          }
          var file = new ByteArrayOutputStream();
          Segment.write(drops.build(), (bytes, length) -> file.write(bytes, 0, length));
          byte[] bytes = file.toByteArray();

          assertThat(
                  SegmentEnd.drops(
                      (at, length) -> Arrays.copyOfRange(bytes, (int) at, (int) at + length),
                      bytes.length))
              .isEqualTo(2L * rows);
        }
      }
    }
  }
}
