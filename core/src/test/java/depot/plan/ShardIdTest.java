package depot.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class ShardIdTest {
  @Test
  void onlyTheRootStandsForItsPartition() {
    assertThat(ShardId.root(7).asPartition()).isEqualTo(7);
    assertThatIllegalStateException().isThrownBy(new ShardId(7, 1)::asPartition);
  }
}
