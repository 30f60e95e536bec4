package depot.query;

import static org.assertj.core.api.Assertions.assertThat;

import depot.audit.AuditRequest;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.ShardId;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardSamplesTest {
  private static final int SHARDS = 16;

  /// AW1. Copies of one sample would count as independent draws.
  @Test
  void shardsWithTheSameDropsDrawDifferentSamples() {
    var drops = new Points(Space.EUCLIDEAN_2, new SplittableRandom(1).doubles(8_000).toArray());
    List<Segment> segments = List.of(Segment.of(drops));
    var query =
        new AuditQuery(AuditRequest.counting(Points.of(Space.EUCLIDEAN_2, 0, 0), 1_000_000));

    assertThat(
            IntStream.range(0, SHARDS)
                .mapToObj(shard -> PartitionSnapshot.of(new ShardId(7, shard), 1, segments))
                .map(snapshot -> Arrays.toString(query.answer(snapshot).sample())))
        .hasSize(SHARDS)
        .doesNotHaveDuplicates();
  }
}
