package depot.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderClockPeriodTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 300, 4_000})
  void theCatalogsLeaderIsAskedAtMost250TimesASecond(int nodes) {
    assertThat(nodes / Timing.Archive.leaderClockPeriod(false, nodes).toSeconds())
        .isLessThanOrEqualTo(250);
    assertThat(Timing.Archive.leaderClockPeriod(true, nodes)).hasSeconds(2);
  }
}
