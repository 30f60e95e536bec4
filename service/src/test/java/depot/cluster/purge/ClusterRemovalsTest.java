package depot.cluster.purge;

import static org.assertj.core.api.Assertions.assertThat;

import depot.geometry.Polygon;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.store.PlaceFilter;
import depot.store.RemovedPlaces;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterRemovalsTest {
  @Test
  void aCutOfOtherPartitionsIsNotTakenToFollowAnErasure() {
    Polygon square = Polygon.rectangle(0, 0, 1, 1);
    var removals = new ClusterRemovals();
    removals.add(ShardId.root(2), new RemovedPlaces(PlaceFilter.EMPTY, Map.of(square, 5L)));
    var other = new Coverage.Entry(0, 9, 1);

    assertThat(removals.isErasedIn(Coverage.of(other), square)).isFalse();
    assertThat(removals.isErasedIn(Coverage.of(other, new Coverage.Entry(2, 4, 1)), square))
        .isFalse();
    assertThat(removals.isErasedIn(Coverage.of(other, new Coverage.Entry(2, 5, 1)), square))
        .isTrue();
  }
}
