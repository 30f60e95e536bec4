package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.DiskLevel;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.TestClusterMaps;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SafeModeTest {
  private static final Duration DELAY = Duration.ofMinutes(1);

  private final AtomicLong nanos = new AtomicLong();
  private final SafeMode mode = new SafeMode(DELAY, nanos::get);
  private CatalogMap map = TestClusterMaps.formed(TestClusterMaps.nodes(30), 30);

  @Test
  void itLastsForARepairDelayAfterManyNodesHaveReturned() {
    assertThat(mode.isOn(map)).isFalse();
    flap(0, SafeMode.MIN_RETURNS - 1);
    assertThat(mode.isOn(map)).isFalse();
    flap(SafeMode.MIN_RETURNS - 1, SafeMode.MIN_RETURNS);
    assertThat(mode.isOn(map)).isTrue();

    nanos.addAndGet(DELAY.toNanos() + 1);
    assertThat(mode.isOn(map)).isFalse();
  }

  @Test
  void nodesThatStayAwayOrReportTheirDisksDoNotBeginIt() {
    assertThat(mode.isOn(map)).isFalse();
    for (int node = 0; node < 10; node++) {
      map = TestClusterMaps.away(map, "n" + node);
      map = new MapChange.ReportDisk("n" + (10 + node), DiskLevel.LOW).applyTo(map);
    }

    assertThat(mode.isOn(map)).isFalse();
  }

  @Test
  void aDeadNodeIsReportedInTheEndThoughOthersFlapForEver() {
    var timer = new ReplacementTimer(DELAY, nanos::get);
    Map<String, Duration> silences = Map.of("n29", DELAY);
    assertThat(timer.review(map, silences)).isEmpty();

    int rounds = 0;
    do {
      flap(0, SafeMode.MIN_RETURNS);
      nanos.addAndGet(DELAY.toNanos() / 2);
      rounds++;
    } while (timer.review(map, silences).isEmpty() && rounds < 100);

    assertThat(rounds).isEqualTo(2 * SafeMode.MAX_REPAIR_DELAYS + 1);
  }

  private void flap(int from, int to) {
    for (int node = from; node < to; node++) {
      map = TestClusterMaps.away(map, "n" + node);
      map = new MapChange.Join(map.requireNode("n" + node).member()).applyTo(map);
    }
  }
}
