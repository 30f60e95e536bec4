package depot.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompactionThrottleTest {
  private static final long MILLISECOND = 1_000_000;

  private long nanos;
  private final CompactionThrottle plans =
      new CompactionThrottle(() -> nanos, rest -> nanos += rest);

  @Test
  void aMergeRunsFreelyUnlessPlansComeAndThenAtATenthOfItsPace() {
    assertThat(millisToMerge(() -> {})).isEqualTo(2_000);
    assertThat(millisToMerge(plans::noteQuery)).isEqualTo(20_000);
    assertThat(millisToMerge(() -> {})).isBetween(2_800L, 3_000L);
  }

  private long millisToMerge(Runnable meanwhile) {
    long start = nanos;
    Runnable yieldPoint = plans.yieldPoint();
    for (int piece = 0; piece < 1_000; piece++) {
      nanos += 2 * MILLISECOND;
      meanwhile.run();
      yieldPoint.run();
    }
    return (nanos - start) / MILLISECOND;
  }
}
