package depot.cluster.tree;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.FakeNetwork;
import depot.cluster.partition.ShardStates;
import depot.cluster.tree.AggregationTree.PinOrder;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PendingCutTest {
  private static final ShardState.Seal SEAL = new ShardState.Seal(7, 8);
  private static final ShardState OPEN = ShardState.OPENED;
  private static final ShardState SEALED = OPEN.withSeal(SEAL);
  private static final ShardState WITH_BATCH =
      OPEN.withLineage(SEAL.extend(ShardState.NO_ANCESTORS));
  private static final ShardTree SPLIT = ShardTree.UNSPLIT.with(0, new ShardTree.Split(7));

  private final FakeNetwork map = new FakeNetwork(3, 1);

  @Test
  void oneRoundIsEnoughAndALaterSplitAddsNothing() {
    map.trees.put(0, SPLIT);
    PendingCut cut = begin(PinOrder.AT_ONCE);
    assertThat(due(cut)).containsExactly(0, 1, 2);
    add(cut, 0, SEALED);
    add(cut, 1, WITH_BATCH);
    assertThat(due(cut)).containsExactly(2);
    assertThat(cut.result().coverage()).isEqualTo(Coverage.NONE);
    add(cut, 2, OPEN);
    map.trees.put(0, SPLIT.with(1, new ShardTree.Split(9)));

    assertThat(due(cut)).isEmpty();
    assertThat(cut.result().coverage().entries()).hasSize(3);
  }

  @Test
  void onlyAParentThatWasPinnedBeforeItsSealIsPinnedAgain() {
    map.trees.put(0, SPLIT);
    PendingCut cut = begin(PinOrder.AT_ONCE);
    add(cut, 0, OPEN);
    add(cut, 1, WITH_BATCH);
    add(cut, 2, OPEN);

    assertThat(due(cut)).containsExactly(0);
    add(cut, 0, SEALED);
    assertThat(due(cut)).isEmpty();
    assertThat(cut.isFinal()).isTrue();
  }

  @Test
  void aSealedLeafWaitsForTheMap() {
    PendingCut cut = begin(PinOrder.AT_ONCE);
    add(cut, 0, SEALED);

    assertThat(due(cut)).isEmpty();
    assertThat(cut.lacksSplit()).isTrue();
    assertThat(cut.isFinal()).isFalse();
    map.trees.put(0, SPLIT);
    assertThat(due(cut)).containsExactly(1, 2);
  }

  @Test
  void aSealOfAnotherSplitIsNeverFinal() {
    map.trees.put(0, ShardTree.UNSPLIT.with(0, new ShardTree.Split(99)));
    PendingCut cut = begin(PinOrder.AT_ONCE);
    add(cut, 1, OPEN);
    add(cut, 2, OPEN);
    for (int round = 0; round < 3; round++) {
      add(cut, 0, SEALED);
      assertThat(due(cut)).containsExactly(0);
    }

    assertThat(cut.isStuck()).isTrue();
  }

  @Test
  void aBackupPinsEveryOtherShardAfterTheLastPinOfShard0() {
    map.trees.put(0, SPLIT);
    PendingCut cut = begin(PinOrder.ROOT_FIRST);
    assertThat(due(cut)).containsExactly(0);
    add(cut, 0, OPEN);
    assertThat(due(cut)).containsExactly(1, 2);
    add(cut, 1, WITH_BATCH);
    add(cut, 2, OPEN);
    assertThat(due(cut)).containsExactly(0);
    add(cut, 0, SEALED);

    assertThat(due(cut)).containsExactly(1, 2);
  }

  private PendingCut begin(PinOrder order) {
    return new PendingCut(Set.of(0), map, order);
  }

  private List<Integer> due(PendingCut cut) {
    return cut.advance(map).stream().map(ShardId::number).toList();
  }

  private static void add(PendingCut cut, int number, ShardState state) {
    var shard = new ShardId(0, number);
    cut.add(
        new CoveredResult<>(
            Coverage.of(new Coverage.Entry(shard, 1, 1, 1)), ShardStates.of(shard, state)));
  }
}
