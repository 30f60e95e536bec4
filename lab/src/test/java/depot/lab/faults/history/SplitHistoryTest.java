package depot.lab.faults.history;

import static org.assertj.core.api.Assertions.assertThat;

import depot.formats.PlanJson;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/// Partition 1 has two batches in shard 0, then its seal, and a drop at 12 in shard 1.
class SplitHistoryTest {
  private final HistoryBuilder history = new HistoryBuilder();

  @Test
  void aSealIsTheOneVersionThatNoReplyNames() {
    saveInChild().ask(plan(12, 3, 1));

    assertThat(history.broken()).isEmpty();
    assertThat(HistoryChecker.check(history.history()).splits()).isOne();
  }

  @Test
  void aSecondSuchVersionIsFound() {
    assertThat(saveInChild().ask(plan(12, 4, 1)).broken()).contains(Promise.SAVED_ONCE);
  }

  @Test
  void aChildsBatchBeneathAnUnsealedParentIsFound() {
    assertThat(saveInChild().ask(plan(12, 2, 1)).broken()).contains(Promise.SAVED_ONCE);
  }

  @Test
  void aPlanThatLacksAChildsBatchIsFound() {
    saveInChild();
    history.ask(plan(10, 3, 0));

    assertThat(history.broken()).containsExactly(Promise.INCLUDED);
  }

  @Test
  void aParentsBatchThatIsSavedAgainInAChildIsFound() {
    history.put(1, "c", 10, 200, "{\"partition\":1,\"version\":1,\"drops\":1,\"shard\":2}");

    assertThat(history.broken()).contains(Promise.SAVED_ONCE);
  }

  private HistoryBuilder saveInChild() {
    return history.put(1, "d", 12, 200, "{\"partition\":1,\"version\":1,\"drops\":1,\"shard\":1}");
  }

  private ObjectNode plan(double farthest, long rootVersion, long childVersion) {
    ObjectNode plan = PlanJson.toTree(history.plan(1, 2 + childVersion, farthest));
    var shards =
        ((ObjectNode) plan.at("/partitions/1"))
            .put("version", rootVersion + childVersion)
            .putArray("shards");
    shards.addObject().put("shard", 0).put("version", rootVersion).put("drops", 2);
    shards.addObject().put("shard", 1).put("version", childVersion).put("drops", childVersion);
    shards.addObject().put("shard", 2).put("version", 0).put("drops", 0);
    return plan;
  }
}
