package depot.cluster.partition;

import static depot.cluster.catalog.DiskLevel.AMPLE;
import static depot.cluster.catalog.DiskLevel.FULL;
import static depot.cluster.catalog.DiskLevel.LOW;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.DiskLevel;
import org.junit.jupiter.api.Test;

class DiskSpaceGuardTest {
  private long usable;
  private final DiskSpaceGuard guard = new DiskSpaceGuard(() -> usable, 100);

  @Test
  void aDiskIsFullBeforeBatchesAreRefusedAndRecoversOnlyWithAMargin() {
    assertThat(levelAt(300, 0)).isEqualTo(AMPLE);
    assertThat(levelAt(299, 0)).isEqualTo(LOW);
    assertThat(levelAt(199, 0)).isEqualTo(FULL);
    assertThat(guard.getAsLong()).isPositive();
    assertThat(levelAt(249, 0)).isEqualTo(FULL);
    assertThat(levelAt(349, 0)).isEqualTo(LOW);
    assertThat(levelAt(350, 0)).isEqualTo(AMPLE);
  }

  @Test
  void aNodeDoesNotTakeBackTheReplicaThatFilledItsDisk() {
    assertThat(levelAt(150, 1_000)).isEqualTo(FULL);
    assertThat(levelAt(1_150, 0)).isEqualTo(LOW);
  }

  private DiskLevel levelAt(long usableBytes, long replicaBytes) {
    usable = usableBytes;
    return guard.level(replicaBytes);
  }
}
