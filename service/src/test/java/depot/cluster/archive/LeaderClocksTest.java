package depot.cluster.archive;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.LeaderTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LeaderClocksTest {
  private final LeaderClocks clocks = new LeaderClocks();

  /// This node's clock is 1,000 ns ahead of the leader's.
  @Test
  void aQuickReplyCorrectsASlowOneAndNotTheOtherWayRound() {
    clocks.observe(at("p", 500), 1_000, 1_501);
    assertThat(clocks.ageOf(at("p", 0), 2_000)).hasValue(Duration.ofNanos(1_500));
    clocks.observe(at("p", 600), 1_599, 1_601);
    clocks.observe(at("p", 900), 1_602, 1_990);

    assertThat(clocks.ageOf(at("p", 0), 2_000)).hasValue(Duration.ofNanos(1_001));
    assertThat(clocks.ageOf(at("another", 0), 2_000)).isEmpty();
  }

  private static LeaderTime at(String process, long nanos) {
    return new LeaderTime(1, process, nanos, Instant.EPOCH);
  }
}
