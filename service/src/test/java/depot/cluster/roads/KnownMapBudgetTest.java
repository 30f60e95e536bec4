package depot.cluster.roads;

import static org.assertj.core.api.Assertions.assertThat;

import depot.KnownBug;
import depot.RoadMaps;
import depot.search.Deadline;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class KnownMapBudgetTest {
  /// Each map takes a tenth of the heap. The plans' slots count on three quarters of it.
  @Test
  void idleMapsLeaveRoomForPlans() throws Exception {
    var maps = new LoadedMaps(1_000);
    var loads = new AtomicInteger();
    LoadedMaps.Loader loader =
        () -> {
          loads.incrementAndGet();
          var roads = new RoadMaps.Builder();
          var _ = roads.addVertex(0, 0, true);
          return roads.build(_ -> {});
        };

    for (char map : "01234567899876543210".toCharArray()) {
      maps.lease(List.of("map" + map), 80, loader, 0, Deadline.after(60, System::nanoTime)).close();
    }

    int kept = 20 - loads.get();
    KnownBug.expectFailure("LI2", "actual: 10 to be less", () -> assertThat(kept).isLessThan(4));
  }
}
