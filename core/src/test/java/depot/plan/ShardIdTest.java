package depot.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardIdTest {
  /// Logs, checkpoints and the names of directories have these numbers.
  @Test
  void onlyTheRootHasTheCodeOfItsPartition() {
    assertThat(ShardId.root(7).code()).isEqualTo(7);
    assertThat(new ShardId(7, 3).code()).isEqualTo(300_007);
    var last = new ShardId(19_999, ShardId.MAX_NUMBER);
    assertThat(ShardId.ofCode(last.code())).isEqualTo(last);
  }

  @Test
  void theDeepestShardsDoNotSplit() {
    var last = new ShardId(0, ShardId.MAX_NUMBER);

    assertThat(last.parent().mayHaveChildren()).isTrue();
    assertThat(last.parent().children()).endsWith(last);
    assertThat(new ShardId(0, last.parent().number() + 1).mayHaveChildren()).isFalse();
  }
}
