package depot.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.coreset.OccupancyBitmap;
import depot.geometry.Points;
import depot.geometry.Polygon;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.PartitionSnapshot.Layer;
import depot.spatial.Area;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OccupancyQueryTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  /// Cells of 2⁻⁹ by 2⁻⁸, so that the drops span several pages around the origin.
  private static final int LEVEL = 139;

  private record Cell(long row, long column) {}

  private final Points old = cloud(1);
  private final Points young = cloud(2);
  private final Points all = old.concat(young);
  private final PartitionSnapshot snapshot =
      new PartitionSnapshot(
          0, 2, List.of(new Layer(Segment.of(old), 1), new Layer(Segment.of(young), 2)));
  private final List<Long> pages = OccupancyBitmap.pagesOf(all, LEVEL);
  private final OccupancyQuery query = new OccupancyQuery(PLANE, LEVEL, pages, Coverage.NONE);

  @Test
  void theBitsAreExactlyTheOccupiedCells() {
    assertThat(cells(query.answer(snapshot))).isEqualTo(cells(all));
  }

  @Test
  void partitionsMergeToTheBitmapOfTheirUnionAndAreLeftUnchanged() {
    OccupancyBitmap left = query.answer(PartitionSnapshot.of(0, 1, List.of(Segment.of(old))));
    OccupancyBitmap right = query.answer(PartitionSnapshot.of(1, 1, List.of(Segment.of(young))));

    assertThat(cells(query.combine(left, right))).isEqualTo(cells(all));
    assertThat(cells(left)).isEqualTo(cells(old));
  }

  @Test
  void onlyTheWantedPagesAndTheNewerSegmentsAreRead() {
    List<Long> some = pages.subList(0, 2);
    var known = Coverage.of(new Coverage.Entry(0, 1, old.size()));

    OccupancyBitmap answer = new OccupancyQuery(PLANE, LEVEL, some, known).answer(snapshot);

    int[] inPages =
        IntStream.range(0, young.size())
            .filter(drop -> some.containsAll(OccupancyBitmap.pagesOf(young.select(drop), LEVEL)))
            .toArray();
    assertThat(cells(answer)).isNotEmpty().isEqualTo(cells(young.select(inPages)));
  }

  @Test
  void aDropOutsideAnAreaSetsNoBit() {
    var triangle = new Polygon(List.of(Points.of(PLANE, -1, -1, 1, 1.01, -1, 1, -1, -1)));
    var area = new Area(PLANE, List.of(), List.of(triangle));
    int[] inside =
        IntStream.range(0, all.size())
            .filter(drop -> area.contains(all.coordinates(), all.offset(drop)))
            .toArray();

    assertThat(cells(new AreaFilter(area).around(query).answer(snapshot)))
        .isEqualTo(cells(all.select(inside)));
  }

  @Test
  void queriesAndResultsSurviveTheirBytes() {
    ByteBuffer result = ByteBuffer.wrap(query.encodeResult(query.answer(snapshot)));

    assertThat(PartitionQuery.decode(ByteBuffer.wrap(query.encode()))).isEqualTo(query);
    assertThat(cells(query.decodeResult(result.duplicate()))).isEqualTo(cells(all));
    var narrower = new OccupancyQuery(PLANE, LEVEL, pages.subList(0, 1), Coverage.NONE);
    assertThatIllegalArgumentException().isThrownBy(() -> narrower.decodeResult(result));
  }

  /// Every cell is full in the middle, and nearly all are empty at the edge.
  private static Points cloud(long seed) {
    var random = new SplittableRandom(seed);
    var drops = new Points.Builder(PLANE);
    for (int drop = 0; drop < 40_000; drop++) {
      double spread = Math.pow(0.003, random.nextDouble());
      drops.add(new double[] {spread * random.nextGaussian(), spread * random.nextGaussian()}, 0);
    }
    return drops.build();
  }

  private static Set<Cell> cells(Points drops) {
    return IntStream.range(0, drops.size())
        .mapToObj(drop -> new Cell(index(drops, drop, 0), index(drops, drop, 1)))
        .collect(Collectors.toSet());
  }

  private static Set<Cell> cells(OccupancyBitmap bitmap) {
    var cells = new HashSet<Cell>();
    bitmap
        .pages()
        .forEach((key, stored) -> {
          OccupancyBitmap.Page page = stored.expanded();
          for (int index = 0; index < OccupancyBitmap.PAGE_BLOCKS; index++) {
            long[] block = page.block(index);
            long firstRow = ((key >> 32) * 8 + index / 8) * 64;
            long firstColumn = (key.intValue() * 8L + index % 8) * 64;
            for (int bit = 0; block != null && bit < 64 * 64; bit++) {
              if (((block[bit / 64] >>> (bit % 64)) & 1) == 1) {
                cells.add(new Cell(firstRow + bit / 64, firstColumn + bit % 64));
              }
            }
          }
        });
    return cells;
  }

  private static long index(Points drops, int drop, int axis) {
    return (long) Math.floor(drops.coordinate(drop, axis) / NestedGrid.side(LEVEL, axis, 2));
  }
}
