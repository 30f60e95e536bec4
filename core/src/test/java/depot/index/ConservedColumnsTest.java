package depot.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.geometry.Days;
import depot.geometry.Drops;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/// Every way of copying rows keeps the count and the weight at each place on each day, also where
/// those look like the defaults that an absent column stands for (AN1, AN2).
class ConservedColumnsTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  @Test
  void countsWeightsAndDaysSurviveEveryCopy() {
    for (int seed = 0; seed < 2_000; seed++) {
      var random = new SplittableRandom(seed);
      Drops first = draw(random);
      Drops second = draw(random);
      List<Segment> both = List.of(Segment.of(first), Segment.of(second));
      Drops joined =
          new Drops.Builder(PLANE, 0)
              .add(first, 0, first.size())
              .add(second, 0, second.size())
              .build();
      int cut = random.nextInt(joined.size());
      Segment merged = Segment.of(PLANE, both);
      Segment left = Segment.difference(PLANE, List.of(merged), both.subList(1, 2));

      assertThat(
              List.of(
                  totals(List.of(joined)),
                  totals(joined.singly()),
                  totals(List.of(joined.slice(0, cut), joined.slice(cut, joined.size()))),
                  totals(List.of(merged.toDrops())),
                  totals(pages(both)),
                  totals(List.of(left.toDrops(), second))))
          .as("seed %s", seed)
          .containsOnly(totals(List.of(first, second)));
    }
  }

  @Test
  void rowsThatDoNotAddUpToTheirSourceAreRefused() {
    var rows = new Drops(Points.of(PLANE, 1, 1), new long[] {2}, null);

    assertThatThrownBy(() -> rows.requireTotals(2, Weights.UNIT))
        .hasMessage("2 drops of weight 1 were read as 2 of weight 2");
  }

  private static List<Drops> pages(List<Segment> parts) {
    var pages = new ArrayList<Drops>();
    Drops page = Segment.page(PLANE, parts, Optional.empty(), 1).toDrops();
    while (page.size() > 0) {
      pages.add(page);
      page =
          Segment.page(PLANE, parts, Optional.of(page.places().at(page.size() - 1)), 1).toDrops();
    }
    return pages;
  }

  private static Drops draw(RandomGenerator random) {
    int rows = random.nextInt(1, 5);
    long[] counts = random.longs(rows, 1, random.nextInt(2, 4)).toArray();
    int kinds = random.nextInt(1, 4);
    return new Drops(
        new Points(PLANE, random.ints(2L * rows, 0, 2).asDoubleStream().toArray()),
        counts,
        Arrays.stream(counts)
            .map(count ->
                List.of(Weights.UNIT, count * Weights.UNIT, Weights.UNIT / 2)
                    .get(random.nextInt(kinds)))
            .toArray(),
        random.nextBoolean()
            ? null
            : random
                .ints(rows, 0, 3)
                .map(day -> day == 0 ? Days.NONE : 20_000 + 20 * day)
                .toArray());
  }

  private static Map<String, Long> totals(Iterable<Drops> parts) {
    var totals = new HashMap<String, Long>();
    for (Drops rows : parts) {
      for (int row = 0; row < rows.size(); row++) {
        String where = Arrays.toString(rows.places().at(row)) + " on " + rows.day(row);
        totals.merge("count at " + where, rows.count(row), Long::sum);
        totals.merge("weight at " + where, rows.weight(row), Long::sum);
      }
    }
    return totals;
  }
}
