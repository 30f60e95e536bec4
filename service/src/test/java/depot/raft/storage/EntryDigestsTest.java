package depot.raft.storage;

import static org.assertj.core.api.Assertions.assertThat;

import depot.raft.storage.EntryDigests.Sum;
import org.junit.jupiter.api.Test;

class EntryDigestsTest {
  @Test
  void sumsStayRightAsOldEntriesAreForgotten() {
    var digests = new EntryDigests();
    for (long index = 5; index <= 200_000; index++) {
      digests.add(index, index);
      digests.add(index, -1);
      Sum all = digests.sum(0, Long.MAX_VALUE);
      assertThat(all.value()).isEqualTo((all.first() + index) * (index - all.first() + 1) / 2);
    }
    assertThat(digests.sum(0, Long.MAX_VALUE).first()).isBetween(130_000L, 170_000L);
    assertThat(digests.sum(1, 100).empty()).isTrue();

    digests.add(300_000, 7);

    assertThat(digests.sum(0, Long.MAX_VALUE)).isEqualTo(new Sum(300_000, 300_000, 7));
  }
}
