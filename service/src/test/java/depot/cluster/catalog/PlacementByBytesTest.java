package depot.cluster.catalog;

import static depot.cluster.catalog.PartitionWeights.BYTES_PER_UNIT;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.rpc.GroupId;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementByBytesTest {
  private static final int PARTITIONS = 120;

  private final CatalogMap byCount = TestClusterMaps.settledInThreeZones(12, PARTITIONS);
  private final PartitionWeights weights = PartitionWeights.UNKNOWN.updatedBy(zipf(1), byCount);

  @Test
  void unevenPartitionsEndUpEvenByBytesAndStayInThreeZones() {
    CatalogMap settled = settled();

    assertThat(held(byCount).getMax()).isGreaterThan(held(byCount).getMin() * 13 / 10);
    assertThat(held(settled).getMax() - held(settled).getMin()).isLessThanOrEqualTo(2);
    assertThat(IntStream.range(0, PARTITIONS))
        .allMatch(partition -> ZoneSpread.crowding(settled.replicas(GroupId.of(partition))) == 0);
  }

  @Test
  void aNewLeaderUndoesNothingBeforeItHasEverySize() {
    CatalogMap settled = settled();
    Map<GroupId, Long> most = zipf(1);
    most.remove(GroupId.of(0));

    assertThat(steps(settled, PartitionWeights.EQUAL)).isNotEmpty();
    assertThat(steps(settled, PartitionWeights.UNKNOWN.updatedBy(most, settled))).isEmpty();
    assertThat(steps(TestClusterMaps.away(settled, "n7"), PartitionWeights.UNKNOWN))
        .as("repairs")
        .isNotEmpty();
  }

  @Test
  void aLargePartitionKeepsItsWeightThroughSmallChanges() {
    assertThat(weights.updatedBy(zipf(1.2), byCount).of(GroupId.of(0))).isEqualTo(61);
    assertThat(weights.updatedBy(zipf(2), byCount).of(GroupId.of(0))).isEqualTo(121);
  }

  private static Map<GroupId, Long> zipf(double scale) {
    return IntStream.range(0, PARTITIONS)
        .boxed()
        .collect(
            Collectors.toMap(GroupId::of, it -> (long) (scale * 60 * BYTES_PER_UNIT / (it + 1))));
  }

  private CatalogMap settled() {
    CatalogMap map = byCount;
    for (int round = 0; !steps(map, weights).isEmpty(); round++) {
      assertThat(round).isLessThan(200);
      map = new MapChange.PlaceGroups(steps(map, weights)).applyTo(map);
      for (GroupAssignment group : map.assignments()) {
        map = new MapChange.Moved(group.group(), group.epoch()).applyTo(map);
      }
    }
    return map;
  }

  private static List<Step> steps(CatalogMap map, PartitionWeights known) {
    return PlacementPolicy.next(map, Set.of(), Set.of(), Set.of(), Set.of(), known);
  }

  private IntSummaryStatistics held(CatalogMap map) {
    var counts = new ReplicaCounts(map, Set.of(), weights);
    return map.members().stream().mapToInt(node -> counts.held(node.id())).summaryStatistics();
  }
}
