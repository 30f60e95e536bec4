package depot.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.cluster.catalog.MapChange.OpenPartitions;
import depot.cluster.catalog.MapChange.PlanPartitions;
import depot.cluster.catalog.PartitionGrowth.EarlierCount;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionGrowthTest {
  private final CatalogMap five = TestClusterMaps.formed(TestClusterMaps.nodes(5), 5);
  private final CatalogMap planned = new PlanPartitions(10).applyTo(five);

  @Test
  void aRestoredClusterKnowsHowManyPartitionsEachOfItsBackupsPlansHad() {
    var lost = new PartitionGrowth(4, 4, List.of(new EarlierCount(1, 17), new EarlierCount(2, 99)));
    var grownMeanwhile = new PartitionGrowth(8, 8, List.of(new EarlierCount(6, 3)));

    PartitionGrowth restored = grownMeanwhile.after(lost.countsUpTo(20));

    assertThat(restored.earlier())
        .containsExactly(
            new EarlierCount(1, 17),
            new EarlierCount(2, 20),
            new EarlierCount(4, 20),
            new EarlierCount(6, 3));
    assertThat(restored.after(lost.countsUpTo(20))).isEqualTo(restored);
  }

  @Test
  void partitionsOpenOnlyOnceAllAreFoundedAndOnlyOnce() {
    var open = new OpenPartitions(10);
    assertThat(open.applyTo(planned).partitions()).isEqualTo(5);
    CatalogMap most =
        new MapChange.Founded(List.of(GroupId.of(5), GroupId.of(6), GroupId.of(7), GroupId.of(8)))
            .applyTo(placed(Set.of()));
    assertThat(open.applyTo(most).partitions()).isEqualTo(5);

    CatalogMap all = new MapChange.Founded(List.of(GroupId.of(9))).applyTo(most);
    assertThat(open.applyTo(new PlanPartitions(11).applyTo(all)).partitions()).isEqualTo(5);
    CatalogMap opened = open.applyTo(open.applyTo(all, 17), 18);
    assertThat(five.updatedBy(opened.since(five.epoch())).growth())
        .isEqualTo(new PartitionGrowth(10, 10, List.of(new EarlierCount(5, 17))));
    assertThat(new PlanPartitions(10).applyTo(opened)).isSameAs(opened);
  }

  @Test
  void theyAreSpreadEvenlyOverTheNodesThatAnswerAndNothingElseMoves() {
    CatalogMap placed = placed(Set.of("n4"));
    var counts = new ReplicaCounts(placed);
    assertThat(counts.held("n4")).isEqualTo(3);
    assertThat(List.of("n0", "n1", "n2", "n3")).map(counts::held).containsOnly(6, 7);
    assertThat(placed.assignments()).containsAll(five.assignments());
    assertThat(PlacementPolicy.ofAdded(planned, Set.of("n0", "n1", "n2"), PartitionWeights.EQUAL))
        .isEmpty();
  }

  @Test
  void theNumberNeverFallsAndHasLimits() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new PlanPartitions(9).applyTo(planned))
        .withMessageContaining("cannot fall");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new PlanPartitions(20_001).applyTo(five))
        .withMessageContaining("20000");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new PlanPartitions(4_000).applyTo(five))
        .withMessageContaining("add nodes first");
  }

  @Test
  void aNodeMayBeStartedWithTheOldNumberOrTheNew() {
    assertThat(
            IntStream.of(4, 5, 10, 11)
                .filter(
                    count -> five.config().admits(new ClusterConfig(Space.GEO, count, 3, 5), 10)))
        .containsExactly(5, 10);
  }

  private CatalogMap placed(Set<String> silent) {
    return new MapChange.PlaceGroups(
            PlacementPolicy.ofAdded(planned, silent, PartitionWeights.EQUAL))
        .applyTo(planned);
  }
}
