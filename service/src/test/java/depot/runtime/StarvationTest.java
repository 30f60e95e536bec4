package depot.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StarvationTest {
  private final AtomicLong nanos = new AtomicLong();
  private Duration lag = Duration.ZERO;
  private final Starvation starvation = new Starvation(() -> lag, Runnable::run, nanos::get);

  @Test
  void lastingLagLengthensPausesAndIsThenForgotten() {
    assertThat(secondAfterLags(900, 900, 900, 900, 900)).hasSeconds(8);
    nanos.set(Duration.ofSeconds(11).toNanos());
    assertThat(secondAfterLags()).hasSeconds(1);
  }

  @Test
  void aFewLongStallsLengthenNone() {
    assertThat(secondAfterLags(30_000)).hasSeconds(1);
    assertThat(secondAfterLags(1, 1, 30_000, 1, 1)).hasSeconds(1);
  }

  private Duration secondAfterLags(long... millis) {
    for (long next : millis) {
      lag = Duration.ofMillis(next);
      var _ = starvation.stretch(Duration.ZERO);
    }
    lag = Duration.ZERO;
    return starvation.stretch(Duration.ofSeconds(1));
  }
}
