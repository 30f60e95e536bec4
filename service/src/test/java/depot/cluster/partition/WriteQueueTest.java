package depot.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.Replica;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WriteQueueTest {
  private static final PartitionReply SAVED = PartitionReply.of(PartitionReply.Kind.DONE, "");

  private final WriteQueue queue = new WriteQueue();
  private int inLog;

  /// Each batch that gets in sends the next before it leaves.
  private int fill(int bytes) throws InterruptedException {
    inLog = 0;
    return pass(bytes).map(_ -> inLog).orElse(0);
  }

  private Optional<PartitionReply> pass(int bytes) throws InterruptedException {
    return queue.submit(
        bytes,
        Duration.ZERO,
        () -> {
          inLog++;
          return pass(bytes).orElse(SAVED);
        });
  }

  @Test
  void theLogTakesFewLargeBatchesOrManySmallOnesAndThenAsManyAgain() throws Exception {
    for (int round = 0; round < 5; round++) {
      assertThat(fill(Replica.MAX_COMMAND_BYTES)).isEqualTo(3);
      assertThat(fill(100)).isEqualTo(256);
    }
  }
}
