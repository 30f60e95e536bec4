package depot.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardIdTest {
  @Test
  void onlyTheRootHasItsPartitionsNumberAsItsCode() {
    assertThat(ShardId.root(7).code()).isEqualTo(7);
    assertThat(new ShardId(7, 3).code()).isEqualTo(300_007);
    assertThat(ShardId.ofCode(300_007)).isEqualTo(new ShardId(7, 3));
  }
}
