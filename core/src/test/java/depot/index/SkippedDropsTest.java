package depot.index;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SkippedDropsTest {
  @Test
  void theyAreTheLongestStartOfTheMergedPlacesThatFits() {
    Space space = Space.EUCLIDEAN_2;
    var random = new SplittableRandom(1);
    List<Segment> parts =
        Stream.of(40, 3_000, 0, 700)
            .map(size -> random.ints(2L * size, -30, 30).asDoubleStream().toArray())
            .map(coordinates -> Segment.of(new Points(space, coordinates)))
            .toList();
    Drops merged = Segment.of(space, parts).toDrops();
    int places = 0;
    long drops = 0;
    for (long limit = 0; limit < 3_800; limit += 7) {
      while (places < merged.size() && drops + merged.count(places) <= limit) {
        drops += merged.count(places++);
      }

      SkippedDrops skipped = SkippedDrops.atMost(limit, parts);

      assertThat(skipped.drops()).isEqualTo(drops);
      assertThat(skipped.last())
          .isEqualTo(places == 0 ? new double[0] : merged.places().at(places - 1));
    }
  }
}
