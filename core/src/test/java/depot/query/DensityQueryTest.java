package depot.query;

import static org.assertj.core.api.Assertions.assertThat;

import depot.coreset.DensityGrid;
import depot.geometry.Points;
import depot.geometry.Space;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.search.Deadline;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DensityQueryTest {
  private static final Space PLANE = Space.EUCLIDEAN_2;

  @Test
  void aPartitionThatLacksAShardAddsNoSquares() {
    List<Segment> oneDrop = List.of(Segment.of(Points.of(PLANE, 1, 2)));
    List<PartitionSnapshot> shards =
        Stream.of(ShardId.root(0), new ShardId(0, 1), ShardId.root(1))
            .map(shard -> PartitionSnapshot.of(shard, 1, oneDrop))
            .toList();
    var all = new LocalDropSource(PLANE, shards, ForkJoinPool.commonPool());
    var drops = new FewShards(all, Set.of(ShardId.root(0), ShardId.root(1)));
    Deadline deadline = Deadline.after(10, () -> 0);

    CoveredResult<DensityGrid> found =
        DensityQuery.ask(drops, drops.pin(deadline), new DensityQuery(PLANE, 1, 16), deadline);

    assertThat(found.coverage().partitions()).containsExactly(1);
    assertThat(found.result().drops().values()).containsExactly(1L);
  }

  /// All the shards are pinned, and only some answer a query.
  private record FewShards(DropSource all, Set<ShardId> answering) implements DropSource {
    @Override
    public Space space() {
      return all.space();
    }

    @Override
    public SortedSet<Integer> partitions() {
      return all.partitions();
    }

    @Override
    public Coverage pin(Deadline deadline) {
      return all.pin(deadline);
    }

    @Override
    public <R> CoveredResult<R> ask(Coverage cut, PartitionQuery<R> query, Deadline deadline) {
      return all.ask(cut.restrictedToShards(answering), query, deadline);
    }

    @Override
    public long bytesMoved() {
      return 0;
    }
  }
}
