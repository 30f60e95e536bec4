package depot.server.http;

import static depot.server.http.RefusalPacer.PER_CORE_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import depot.runtime.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefusalPacerTest {
  private static final long SECOND = 1_000_000_000;
  private static final int CORES = 2;
  private static final int RATE = CORES * PER_CORE_SECOND;

  private final List<Long> delays = new ArrayList<>();
  private long now = -5 * SECOND;

  @Test
  void refusalsWithinTheRateLeaveAtOnce() {
    RefusalPacer pacer = pacer(100);
    for (int second = 0; second < 5; second++, now += SECOND) {
      refuse(pacer, RATE);
    }
    assertThat(delays).isEmpty();
  }

  @Test
  void aFloodIsSpreadOutUpToALimitAndThenForgotten() {
    RefusalPacer pacer = pacer(100);
    refuse(pacer, 20 * RATE);

    long limit = Timing.Http.MAX_REFUSAL_DELAY.toNanos();
    assertThat(delays.stream().filter(delay -> delay <= SECOND)).hasSize(RATE);
    assertThat(delays).isSorted().endsWith(limit);

    delays.clear();
    now += limit + 2 * SECOND;
    refuse(pacer, RATE);
    assertThat(delays).isEmpty();
  }

  @Test
  void noRefusalIsHeldWithoutAConnectionToSpare() {
    refuse(pacer(0), 20 * RATE);
    assertThat(delays).isEmpty();
  }

  private RefusalPacer pacer(int maxHeld) {
    return new RefusalPacer(maxHeld, () -> CORES, () -> now, delays::add);
  }

  private static void refuse(RefusalPacer pacer, int count) {
    for (int i = 0; i < count; i++) {
      pacer.awaitTurn();
    }
  }
}
