package depot.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.partition.PartitionReply;
import depot.shard.ShardState;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemovalRoutesTest {
  @Test
  void theRetractionOfAnUnsavedBatchHasOneAnswerWhicheverLeafGivesIt() {
    assertThat(answer(0, 2)).isEqualTo(answer(0, 5)).isEqualTo(answer(0, 0));
    assertThat(answer(7, 2)).contains("\"shard\":2");
  }

  private static String answer(long version, int shard) {
    var reply =
        new PartitionReply(
            PartitionReply.Kind.DONE,
            version,
            0,
            0,
            "",
            false,
            List.of(),
            ShardState.OPENED,
            shard);
    return RemovalRoutes.describe(0, "", reply).toString();
  }
}
