package depot.audit;

import static org.assertj.core.api.Assertions.assertThat;

import depot.coreset.Net;
import depot.coreset.NetExtractor;
import depot.geometry.Points;
import depot.geometry.Shapes;
import depot.geometry.Space;
import depot.geometry.Sphere;
import depot.index.Segment;
import depot.query.OutermostDropsQuery;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.spatial.NestedGrid;
import depot.spatial.Vec;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutermostDropsTest {
  /// The drops fill a cube of four cells a side, so the border is all but its inner two a side.
  @ParameterizedTest
  @CsvSource({"EUCLIDEAN_2, 12", "GEO, 12", "EUCLIDEAN_3, 56", "EUCLIDEAN_4, 240"})
  void findsInEachBorderCellWhatAScanFinds(Space space, int borderCells) {
    var random = new SplittableRandom(1);
    int axes = space.axes();
    var drops = new Points(space, random.doubles(40_000L * axes, -2, 2).toArray());
    Net net = NetExtractor.of(Segment.of(drops), NestedGrid.FINEST, 1 << (2 * axes));
    double unit = space == Space.GEO ? Sphere.METRES_PER_DEGREE : 1;
    var sent =
        OutermostDropsQuery.ofBorder(
            net.points(), NestedGrid.levelFor(space, unit * (Math.sqrt(axes) + 0.01)));
    var query = (OutermostDropsQuery) PartitionQuery.decode(ByteBuffer.wrap(sent.encode()));

    AuditResult result = query.emptyResult();
    for (Points part : Shapes.split(drops, 3, random)) {
      List<Segment> segments = Shapes.split(part, 2, random).stream().map(Segment::of).toList();
      byte[] answer = query.encodeResult(query.answer(PartitionSnapshot.of(0, 1, segments)));
      result = query.combine(result, query.decodeResult(ByteBuffer.wrap(answer)));
    }

    assertThat(query.sites().size()).isEqualTo(borderCells);
    int[] expected =
        IntStream.range(0, borderCells).map(cell -> scan(drops, query.sites().at(cell))).toArray();
    assertThat(result.drops(space)).isEqualTo(drops.select(expected));
  }

  private static int scan(Points drops, double[] middle) {
    double[] target = middle.clone();
    for (int axis = 0; axis < middle.length; axis++) {
      target[axis] += Math.abs(middle[axis]) > 1 ? 3 * Math.signum(middle[axis]) : 0;
    }
    return IntStream.range(0, drops.size())
        .filter(drop ->
            IntStream.range(0, middle.length)
                .allMatch(axis -> Math.abs(drops.coordinate(drop, axis) - middle[axis]) < 0.5))
        .boxed()
        .min(Comparator.comparingDouble(drop -> Vec.squaredChord(drops.at(drop), target)))
        .orElseThrow();
  }
}
