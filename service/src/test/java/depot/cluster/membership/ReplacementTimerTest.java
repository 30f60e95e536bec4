package depot.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.TestClusterMaps;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ReplacementTimerTest {
  private long seconds;
  private CatalogMap map = TestClusterMaps.formed(TestClusterMaps.nodes(4), 1);
  private final ReplacementTimer watch =
      new ReplacementTimer(Duration.ofSeconds(30), () -> Duration.ofSeconds(seconds).toNanos());

  @Test
  void aPeerIsReportedOnceItHasBeenSilentForTheDelay() {
    for (int second = 0; second < 30; second++) {
      assertThat(review(second, second)).isEmpty();
    }
    assertThat(review(30, 30)).extracting(MapChange.MarkAway::node).containsExactly("n1");
  }

  @Test
  void aLeaderThatWakesFromAPauseReportsNobody() {
    assertThat(review(0, 0)).isEmpty();
    assertThat(review(600, 600)).isEmpty();
    assertThat(review(601, 0)).isEmpty();
    assertThat(review(604, 0)).isEmpty();
  }

  @Test
  void aPeerThatJoinsAgainGetsTimeToAnswer() {
    review(27, 27);
    map = review(30, 30).getFirst().applyTo(map);
    map = new MapChange.Join(TestClusterMaps.node(1, 1)).applyTo(map);

    assertThat(review(31, 31)).isEmpty();
    assertThat(review(34, 34)).hasSize(1);
  }

  private List<MapChange.MarkAway> review(long at, long silentSeconds) {
    seconds = at;
    return watch.review(map, Map.of("n1", Duration.ofSeconds(silentSeconds)));
  }
}
