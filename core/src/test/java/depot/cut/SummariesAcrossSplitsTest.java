package depot.cut;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Points;
import depot.index.Segment;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CountQuery;
import depot.query.LocalDropSource;
import depot.query.PartitionQuery;
import depot.query.PartitionSnapshot;
import depot.search.Deadline;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.api.Test;

class SummariesAcrossSplitsTest {
  private static final Points OLD = ChangingDrops.strip(1_000, 0, 1);
  private static final Points NEW = ChangingDrops.strip(10, 0.5, 2);
  private static final PartitionSnapshot UNSPLIT =
      PartitionSnapshot.of(0, 1, List.of(Segment.of(OLD)));
  private static final PartitionSnapshot SEALED = new PartitionSnapshot(0, 2, UNSPLIT.layers());
  private static final PartitionSnapshot CHILD =
      PartitionSnapshot.of(new ShardId(0, 1), 1, List.of(Segment.of(NEW)));

  private final Coverage before = cutOf(UNSPLIT).coverage();
  private final Cut after = cutOf(SEALED, CHILD);

  @Test
  void onlyAChildsDropsHaveArrivedSinceACutFromBeforeTheSplit() {
    Points arrived = after.arrivedSince(before, 1e-6, Points.of(ChangingDrops.PLANE), 0);

    assertThat(after.descendsFrom(before)).isTrue();
    assertThat(arrived.size()).isEqualTo(NEW.size());
  }

  @Test
  void aRemovalInAChildTouchesThatShardAlone() {
    var emptied = new PartitionSnapshot(CHILD.shard(), 2, List.of(), _ -> 0, 2);

    CutChange change = CutChange.between(after.coverage(), cutOf(SEALED, emptied)).orElseThrow();

    assertThat(change.touched().shards()).containsExactly(CHILD.shard());
  }

  @Test
  void countsKeepTheirShardsThroughTheCodec() {
    PartitionQuery<Coverage> count = new CountQuery(ChangingDrops.PLANE);

    assertThat(count.decodeResult(ByteBuffer.wrap(count.encodeResult(after.ask(count)))))
        .isEqualTo(after.coverage());
  }

  private static Cut cutOf(PartitionSnapshot... shards) {
    var drops =
        new LocalDropSource(ChangingDrops.PLANE, List.of(shards), ForkJoinPool.commonPool());
    Deadline never = Deadline.after(100, () -> 0);
    return new Cut(drops, drops.pin(never), never, 100);
  }
}
