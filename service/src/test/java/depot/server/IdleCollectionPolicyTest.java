package depot.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdleCollectionPolicyTest {
  @Test
  void aBackfillIsFollowedByTwoCollections() {
    assertThat(collections(_ -> false)).containsExactly(1, 5);
  }

  @Test
  void noneComesWhilePlansFollowEachOther() {
    assertThat(collections(period -> period <= 20 && period % 5 == 0)).containsExactly(26, 30);
  }

  /// The heap grows in the first period, which alone is busy.
  private static int[] collections(IntPredicate planned) {
    var policy = new IdleCollectionPolicy();
    return IntStream.range(0, 100)
        .filter(period -> policy.collectsAfter(period == 0, period > 0, planned.test(period)))
        .toArray();
  }
}
