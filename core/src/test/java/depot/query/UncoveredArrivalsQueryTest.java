package depot.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.coreset.ZOrderRange;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.PartitionSnapshot.Layer;
import depot.spatial.NestedGrid;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class UncoveredArrivalsQueryTest {
  private static final Space SPACE = Space.EUCLIDEAN_2;
  private static final UncoveredArrivalsQuery QUERY =
      new UncoveredArrivalsQuery(
          Points.of(SPACE, 0.5, 0.5),
          1,
          new NetQuery(
              SPACE,
              NestedGrid.levelFor(SPACE, 0.01),
              10_000,
              Coverage.of(new Coverage.Entry(0, 1, 1)),
              ZOrderRange.all(SPACE)));

  @Test
  void itFindsTheNewPlaceAmongManyArrivalsAndReadsNoOlderDrop() {
    var olderReads = new AtomicInteger();
    Segment older = Segment.of(Points.of(SPACE, 7, 7)).withYieldPoint(olderReads::incrementAndGet);
    Points arrivals =
        Points.of(SPACE, new Random(1).doubles(2_000).toArray()).concat(Points.of(SPACE, 3, 4));
    var snapshot =
        new PartitionSnapshot(
            0, 2, List.of(new Layer(older, 1), new Layer(Segment.of(arrivals), 2)));
    olderReads.set(0);
    assertThat(QueryWarmUp.answerThroughCodec(QUERY, snapshot).result().points())
        .isEqualTo(Points.of(SPACE, 3, 4));
    assertThat(olderReads).hasValue(0);
  }

  @Test
  void aCountOfSitesBeyondItsBytesIsRefused() {
    byte[] bytes = QUERY.encode();
    bytes[14] = 0x7f;
    assertThatIllegalArgumentException()
        .isThrownBy(() -> PartitionQuery.decode(ByteBuffer.wrap(bytes)))
        .withMessageContaining("bytes of sites");
  }
}
