package depot.raft.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ScrubberTest {
  @Test
  void onlyAPassOverManyBytesIsFollowedByARest() {
    assertThat(Scrubber.restAfter(64 << 20)).isZero();
    assertThat(Scrubber.restAfter(1L << 30)).isEqualTo(Duration.ofHours(1));
    assertThat(Scrubber.restAfter(1L << 40)).isEqualTo(Duration.ofHours(6));
  }
}
