package depot.coreset;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.OccupancyQuery;
import depot.query.PartitionSnapshot;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OccupancyBitmapTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;
  private static final int UNIT_CELLS = NestedGrid.levelOfSquares(0);
  private static final int PAGE_CELLS = 512;

  /// The parts have from a few cells in each of four pages to more than a list holds. Three of the
  /// pages are asked for.
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void anyTreeGivesExactlyTheOccupiedCells(long seed) {
    var random = new SplittableRandom(seed);
    List<Long> keys = OccupancyBitmap.pagesOf(Points.of(PLANE, -1, -1, -1, 1, 1, 1), UNIT_CELLS);
    var query = new OccupancyQuery(PLANE, UNIT_CELLS, keys, Coverage.NONE);
    var expected = new boolean[2 * PAGE_CELLS][2 * PAGE_CELLS];
    var parts = new ArrayList<OccupancyBitmap>();
    for (int drops : new int[] {5, 300, 9_000, 15_000, 20_000, 60_000}) {
      double[] places = random.doubles(2L * drops, -PAGE_CELLS, PAGE_CELLS).toArray();
      for (int at = 0; at < places.length; at += 2) {
        expected[(int) (places[at] + PAGE_CELLS)][(int) (places[at + 1] + PAGE_CELLS)] =
            places[at] < 0 || places[at + 1] >= 0;
      }
      var segment = Segment.of(new Points(PLANE, places));
      parts.add(query.answer(PartitionSnapshot.of(0, 1, List.of(segment))));
    }
    while (parts.size() > 1) {
      OccupancyBitmap left = parts.remove(random.nextInt(parts.size()));
      OccupancyBitmap both = query.combine(left, parts.remove(random.nextInt(parts.size())));
      parts.add(
          random.nextInt(3) > 0
              ? both
              : query.decodeResult(ByteBuffer.wrap(query.encodeResult(both))));
    }

    assertThat(cellsOf(parts.getFirst())).isDeepEqualTo(expected);
  }

  private static boolean[][] cellsOf(OccupancyBitmap bitmap) {
    var cells = new boolean[2 * PAGE_CELLS][2 * PAGE_CELLS];
    bitmap
        .pages()
        .forEach((key, listed) -> {
          OccupancyBitmap.Page page = listed.expanded();
          int firstRow = PAGE_CELLS * (1 + (int) (key >> Integer.SIZE));
          int firstColumn = PAGE_CELLS * (1 + key.intValue());
          for (int row = 0; row < PAGE_CELLS; row++) {
            for (int column = 0; column < PAGE_CELLS; column++) {
              long[] block = page.block(OccupancyBitmap.indexInPage(row / 64, column / 64));
              cells[firstRow + row][firstColumn + column] =
                  block != null && (block[row % 64] >>> column & 1) == 1;
            }
          }
        });
    return cells;
  }
}
