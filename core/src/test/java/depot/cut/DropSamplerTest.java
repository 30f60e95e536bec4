package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.query.CoveredResult;
import depot.query.DropSource;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import depot.search.schedule.WorkClock;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DropSamplerTest {
  /// Three drops in four lie at one place, and the others all around the origin.
  @ParameterizedTest
  @ValueSource(doubles = {1e-97, 1, 1e18})
  void placesAreSampledByTheirDropsWithQueriesThatNodesAccept(double scale) {
    var random = new SplittableRandom(1);
    var coordinates = new double[8_000];
    for (int at = 0; at < coordinates.length; at++) {
      coordinates[at] = at < 6_000 ? scale : scale * random.nextInt(-99, 99) / 100;
    }
    Segment drops = Segment.of(new Points(Space.EUCLIDEAN_2, coordinates));
    var source =
        new Decoding(
            new LocalDropSource(
                Space.EUCLIDEAN_2,
                List.of(PartitionSnapshot.of(0, 1, List.of(drops))),
                ForkJoinPool.commonPool()));
    Deadline deadline = Deadline.after(0, new WorkClock());
    var scoped = new ScopedDrops(source, source.partitions(), List.of());

    assertThat(DropSampler.of(new Cut(scoped, source.pin(deadline), deadline, 5), 128))
        .hasSize(128)
        .filteredOn(sample -> sample.drops() == 3_000)
        .hasSize(96);
  }

  private record Decoding(DropSource drops) implements DropSource {
    @Override
    public Space space() {
      return drops.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return drops.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return drops.pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      var _ = PartitionQuery.decode(ByteBuffer.wrap(query.encode()));
      return drops.ask(cut, query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
