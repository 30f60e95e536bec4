package depot.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.coreset.CountedCells;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.FormatLevel;
import depot.spatial.Area;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CountedCellsQueryTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  @ParameterizedTest
  @EnumSource
  void anyTreeGivesTheCellsOfTheFinestLevelThatFits(Space space) {
    for (int seed = 0; seed < 40; seed++) {
      var random = new Random(seed);
      var query =
          new CountedCellsQuery(
              space,
              seed % 2 == 0 ? NestedGrid.FINEST : 59 * space.axes(),
              1 + random.nextInt(200));
      Points all = Points.of(space);
      var results = new ArrayList<CountedCells>(List.of(query.emptyResult()));
      for (int partition = 0; partition < 5; partition++) {
        double[] coordinates =
            random
                .ints((1L + random.nextInt(300)) * space.axes(), -30, 30)
                .mapToDouble(i -> i * 0.3)
                .toArray();
        all = all.concat(new Points(space, coordinates));
        CountedCells answer = query.answer(snapshot(new Points(space, coordinates)));
        results.add(query.decodeResult(ByteBuffer.wrap(query.encodeResult(answer))));
      }
      while (results.size() > 1) {
        CountedCells left = results.remove(random.nextInt(results.size()));
        results.add(query.combine(left, results.remove(random.nextInt(results.size()))));
      }

      CountedCells merged = results.getFirst();
      CountedCells expected = counted(all, merged.level());
      assertThat(merged.size()).as("seed %s", seed).isLessThanOrEqualTo(query.budget());
      assertThat(merged.boxes()).as("seed %s", seed).isEqualTo(expected.boxes());
      assertThat(merged.weights()).as("seed %s", seed).isEqualTo(expected.weights());
      if (merged.level() < query.level()) {
        assertThat(counted(all, merged.level() + 1).size()).isGreaterThan(query.budget());
      }
    }
  }

  @Test
  void anAreaCountsOnlyItsDrops() {
    Points drops = new Points(PLANE, new Random(1).doubles(20_000, 0, 8).toArray());
    var area = new Area(PLANE, List.of(Polygon.rectangle(1, 1, 4.3, 5.1)), List.of());
    var query = new CountedCellsQuery(PLANE, NestedGrid.FINEST, 50);

    CountedCells cells = new AreaFilter(area).around(query).answer(snapshot(drops));

    long inside =
        new AreaFilter(area).around(new CountQuery(PLANE)).answer(snapshot(drops)).drops();
    assertThat(inside).isBetween(1_000L, 4_000L);
    assertThat(Arrays.stream(cells.weights()).sum()).isEqualTo(1_000 * inside);
    assertThat(query.decodeResult(ByteBuffer.wrap(query.encodeResult(cells))).boxes())
        .isEqualTo(cells.boxes());
  }

  @Test
  void theBytesAreThoseOfLevelFive() {
    var query = new CountedCellsQuery(PLANE, 7, 9);
    byte[] result = query.encodeResult(query.answer(snapshot(Points.of(PLANE, 1, 2, 2, 1))));

    assertThat(query.formatLevel()).isEqualTo(FormatLevel.RELEASE_0_2);
    assertThat(HexFormat.of().formatHex(query.encode())).isEqualTo("010f010700000009000000");
    assertThat(PartitionQuery.decode(ByteBuffer.wrap(query.encode()))).isEqualTo(query);
    assertThat(HexFormat.of().formatHex(result))
        .isEqualTo(
            "07000000d007000000000000000000000000f03f000000000000f03f00000000000000400000000000000040");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> query.decodeResult(ByteBuffer.wrap(result, 0, result.length - 1)));
  }

  private static PartitionSnapshot snapshot(Points drops) {
    return PartitionSnapshot.of(0, 1, List.of(Segment.of(drops)));
  }

  /// Sorts the drops, and starts a cell wherever the level separates two.
  private static CountedCells counted(Points drops, int level) {
    int axes = drops.space().axes();
    List<double[]> sorted =
        IntStream.range(0, drops.size())
            .mapToObj(drops::at)
            .sorted((a, b) -> NestedGrid.compare(a, 0, b, 0, axes))
            .toList();
    var boxes = new double[2 * axes * drops.size()];
    var weights = new long[drops.size()];
    int cell = -1;
    for (int i = 0; i < sorted.size(); i++) {
      double[] drop = sorted.get(i);
      boolean first = i == 0 || NestedGrid.splitLevel(sorted.get(i - 1), 0, drop, 0, axes) <= level;
      cell += first ? 1 : 0;
      weights[cell] += 1_000;
      for (int axis = 0, at = 2 * axes * cell; axis < axes; axis++, at++) {
        boxes[at] = first ? drop[axis] : Math.min(boxes[at], drop[axis]);
        boxes[at + axes] = first ? drop[axis] : Math.max(boxes[at + axes], drop[axis]);
      }
    }
    return new CountedCells(
        drops.space(),
        level,
        Arrays.copyOf(boxes, 2 * axes * (cell + 1)),
        Arrays.copyOf(weights, cell + 1));
  }
}
