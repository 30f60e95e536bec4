package depot.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.geometry.Weights;
import depot.index.Segment;
import depot.spatial.CellBoxes;
import depot.spatial.CellMoments;
import depot.spatial.NearestNeighbourIndex;
import depot.workload.Workload;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/// Both queries of a least mean, through their bytes and over several segments.
class MomentQueriesTest {
  private static final Workload WORKLOAD = Workload.named("courier-mixed", 30_000, 3, 1);
  private static final List<Points> PARTS =
      IntStream.range(0, 3).mapToObj(WORKLOAD::partition).toList();
  private static final Points ALL = PARTS.stream().reduce(Points::concat).orElseThrow();

  @Test
  void cellsHaveTheMeanAndVarianceOfTheirDrops() {
    var box = new SplitBoxesQuery(Points.of(Space.GEO, 32, -95, 47, -65), new byte[] {7});
    CellMoments cells = ask(new MomentsQuery(box));

    assertThat(cells.boxes().corners()).isEqualTo(ask(box).corners());
    assertThat(cells.size()).isGreaterThan(10);
    double[] corners = cells.boxes().corners();
    for (int cell = 0; cell < cells.size(); cell++) {
      int own = cell;
      double[] longitudes =
          IntStream.range(0, ALL.size())
              .filter(drop -> CellBoxes.holds(corners, own, ALL.coordinates(), 2 * drop))
              .mapToDouble(drop -> ALL.coordinate(drop, 1) - corners[CellBoxes.STRIDE * own + 1])
              .toArray();
      double mean = Arrays.stream(longitudes).average().orElseThrow();
      double variance =
          Arrays.stream(longitudes).map(it -> (it - mean) * (it - mean)).average().orElseThrow();
      assertThat(cells.moments()[CellMoments.STRIDE * cell + 1]).isCloseTo(mean, within(1e-12));
      assertThat(cells.moments()[CellMoments.STRIDE * cell + 3]).isCloseTo(variance, within(1e-12));
    }
  }

  @Test
  void sumsCountTheDropsInABand() {
    Points sites = ALL.select(IntStream.range(0, 20).toArray());
    var nearest = new NearestNeighbourIndex(sites);
    var expected = new double[sites.size() + 1];
    for (int drop = 0; drop < ALL.size(); drop++) {
      double distance = nearest.distance(ALL, drop);
      if (distance > 20_000 && distance <= 400_000) {
        expected[nearest.to(ALL, drop)] += Weights.UNIT * distance;
        expected[sites.size()] += Weights.UNIT;
      }
    }

    double[] sums = ask(new DistanceSumsQuery(sites, 20_000, 400_000));

    assertThat(sums[sites.size()]).isEqualTo(expected[sites.size()]);
    for (int site = 0; site < sites.size(); site++) {
      assertThat(sums[site]).isBetween(expected[site] * (1 - 1e-8), expected[site] * 1.0005);
    }
  }

  @SuppressWarnings("unchecked")
  private static <R> R ask(PartitionQuery<R> query) {
    var sent = (PartitionQuery<R>) PartitionQuery.decode(ByteBuffer.wrap(query.encode()));
    return PARTS.stream()
        .map(part -> sent.answer(PartitionSnapshot.of(0, 1, List.of(Segment.of(part)))))
        .map(result -> query.decodeResult(ByteBuffer.wrap(sent.encodeResult(result))))
        .reduce(query.emptyResult(), query::combine);
  }
}
