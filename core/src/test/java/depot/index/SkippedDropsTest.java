package depot.index;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.spatial.Region;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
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

    assertEveryLimitIsKept(parts);
  }

  @Test
  void dropsThatAPendingRemovalHidesAreNotCounted() {
    var random = new SplittableRandom(2);
    var rows = new Drops.Builder(Space.EUCLIDEAN_2, 16);
    for (int row = 0; row < 3_000; row++) {
      double[] place = random.ints(2, -30, 30).asDoubleStream().toArray();
      rows.add(place, 0, random.nextInt(1, 3), 2_500, Days.FIRST + random.nextInt(120));
    }
    Segment run = Segment.of(rows.build());
    Points places = run.toDrops().places();
    int[] hidden =
        IntStream.range(0, places.size())
            .filter(row -> row / 500 % 3 == 0 || random.nextInt(5) == 0)
            .toArray();
    Segment left = run.clippedTo(Region.of(places.select(hidden)).complement());

    assertEveryLimitIsKept(List.of(left));
    assertEveryLimitIsKept(DatedSegments.withoutMonthsBefore(left, Days.monthOf(Days.FIRST) + 1));
  }

  private static void assertEveryLimitIsKept(List<Segment> parts) {
    Drops merged = Segment.of(Space.EUCLIDEAN_2, parts).undated().toDrops();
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
