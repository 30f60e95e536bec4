package depot.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class AdaptiveTimeoutTest {
  private static final Duration USUAL = Duration.ofSeconds(1);

  private long nowNanos;
  private final AdaptiveTimeout adaptiveTimeout = new AdaptiveTimeout(() -> nowNanos);

  private void waitFor(long millis) {
    long askedAtNanos = nowNanos;
    nowNanos += Duration.ofMillis(millis).toNanos();
    adaptiveTimeout.noteArrival(askedAtNanos);
  }

  @Test
  void onePauseStretchesNothingHoweverManyWaitedForIt() {
    nowNanos = Duration.ofSeconds(5).toNanos();
    for (int i = 0; i < 100; i++) {
      adaptiveTimeout.noteArrival(i);
      waitFor(4);
    }
    assertThat(adaptiveTimeout.stretch(USUAL)).isEqualTo(USUAL);
  }

  @Test
  void freezesInARowDoNotSlowAFailoverButStarvationDoes() {
    for (int i = 0; i < 8; i++) {
      waitFor(3_000);
    }
    assertThat(adaptiveTimeout.stretchForFailover(USUAL)).isEqualTo(USUAL);
    for (int i = 0; i < 3; i++) {
      waitFor(450);
    }
    assertThat(adaptiveTimeout.stretchForFailover(USUAL))
        .isEqualTo(USUAL.multipliedBy(15).dividedBy(8));
    for (int i = 0; i < 3; i++) {
      waitFor(3_000);
    }
    assertThat(adaptiveTimeout.stretchForFailover(USUAL)).isEqualTo(USUAL.multipliedBy(8));
  }

  @Test
  void aFenceIsStretchedHalfAsMuchAsOtherTimeouts() {
    assertThat(adaptiveTimeout.fenceAfter()).isEqualTo(USUAL);
    for (int i = 0; i < 3; i++) {
      waitFor(450);
    }
    assertThat(adaptiveTimeout.fenceAfter()).isEqualTo(Duration.ofMillis(1_500));
  }

  @Test
  void timeoutsFollowTheThirdLongestStallUpToALimitAndComeBack() {
    waitFor(450);
    waitFor(5_000);
    assertThat(adaptiveTimeout.stretch(USUAL)).isEqualTo(USUAL);
    waitFor(5_000);
    assertThat(adaptiveTimeout.stretch(USUAL)).isEqualTo(USUAL.multipliedBy(3));
    waitFor(5_000);
    assertThat(adaptiveTimeout.stretch(USUAL)).isEqualTo(USUAL.multipliedBy(8));
    nowNanos += Duration.ofMinutes(1).toNanos();
    assertThat(adaptiveTimeout.stretch(USUAL)).isEqualTo(USUAL);
  }
}
