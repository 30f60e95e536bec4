package depot.cluster.tree;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.partition.ShardStates;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResponseMergerTest {
  private final TreeOperation.Pin pin = new TreeOperation.Pin();
  private final ResponseMerger<ShardStates> merger = new ResponseMerger<>(pin);

  @Test
  void aSlowCallThatEndsTakesThePlaceOfItsHedgesParts() {
    merger.offer(response("hedge", 1));
    merger.mergeAllBut(Set.of(ShardId.root(1), ShardId.root(2)));
    merger.offer(response("slow", 1, 2));

    assertThat(merger.total(0).servedBy())
        .isEqualTo(Map.of(ShardId.root(1), "slow", ShardId.root(2), "slow"));
  }

  @Test
  void aResponseThatOverlapsWhatWasMergedIsDroppedWhole() {
    merger.offer(response("first", 1));
    merger.mergeAllBut(Set.of());
    merger.offer(response("late", 1, 2));

    assertThat(merger.covers(ShardId.root(2))).isFalse();
    assertThat(merger.total(0).servedBy()).isEqualTo(Map.of(ShardId.root(1), "first"));
  }

  @Test
  void aResponseThatCoversOnlyPartOfAnEarlierOneIsDropped() {
    merger.offer(response("first", 1, 2));
    merger.offer(response("late", 2, 3));

    assertThat(merger.total(0).servedBy())
        .isEqualTo(Map.of(ShardId.root(1), "first", ShardId.root(2), "first"));
  }

  private TreeResponse<ShardStates> response(String node, Integer... partitions) {
    List<Coverage.Entry> entries =
        Stream.of(partitions).map(partition -> new Coverage.Entry(partition, 1, 1)).toList();
    return new TreeResponse<>(
        new CoveredResult<>(new Coverage(entries), ShardStates.NONE),
        Stream.of(partitions).collect(toMap(ShardId::root, _ -> node)),
        0);
  }
}
