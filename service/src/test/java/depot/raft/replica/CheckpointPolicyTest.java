package depot.raft.replica;

import static depot.raft.replica.CheckpointPolicy.logBytesWorthACheckpoint;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CheckpointPolicyTest {
  /// Two entries, each counted with its place in the log's index.
  private static final long BYTES_PER_NIGHT = 2 * 1_200;

  @Test
  void monthsOfNightlyLoadsAreCheckpointedButAMinuteOfSmallBatchesIsNot() {
    long twoMonths = 60 * BYTES_PER_NIGHT;

    assertThat(logBytesWorthACheckpoint(Duration.ofDays(60))).isLessThan(twoMonths);
    assertThat(logBytesWorthACheckpoint(Duration.ofMinutes(1))).isGreaterThan(twoMonths);
  }
}
