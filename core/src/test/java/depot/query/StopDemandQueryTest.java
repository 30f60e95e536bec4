package depot.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.geometry.Points;
import depot.index.Segment;
import depot.plan.RoadMap;
import depot.roads.RandomRoads;
import depot.roads.StopDemand;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StopDemandQueryTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RoadMap map = RandomRoads.grid(6, 0, random);
  private final StopDemandQuery query = new StopDemandQuery(map.hash(), map.stopIndex().paged(), 1);
  private final Points some = RandomRoads.places(4_000, 12, random);
  private final Points others = RandomRoads.places(4_000, 12, random);

  @Test
  void answersMergeExactlyInAnyOrder() {
    StopDemand whole = query.combine(answer(0, some.concat(others)), answer(1, some));
    StopDemand parts =
        query.combine(query.combine(answer(1, some), answer(0, others)), answer(0, some));

    assertThat(query.encodeResult(parts)).isEqualTo(query.encodeResult(whole));
    assertThat(whole.dropsOffMap())
        .isPositive()
        .isEqualTo(12_000 - Arrays.stream(whole.drops()).sum());
  }

  @Test
  void anAnswerSurvivesItsBytesAndNoShorterOnesPass() {
    StopDemand demand = answer(3, some);
    byte[] bytes = query.encodeResult(demand);

    assertThat(query.decodeResult(ByteBuffer.wrap(bytes)))
        .usingRecursiveComparison()
        .isEqualTo(demand);
    for (int length : List.of(0, 100, bytes.length - 1)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> query.decodeResult(ByteBuffer.wrap(bytes, 0, length)));
    }
  }

  private StopDemand answer(int partition, Points drops) {
    return query.answer(PartitionSnapshot.of(partition, 1, List.of(Segment.of(drops))));
  }
}
