package depot.cluster.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import depot.cluster.catalog.MapChange.SplitShards;
import depot.cluster.rpc.GroupId;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardSplitsTest {
  private static final long UNIT = PartitionWeights.BYTES_PER_UNIT;

  private final CatalogMap unsplit = TestClusterMaps.formed(TestClusterMaps.nodes(9), 1);

  @Test
  void childrenOpenTogetherOnceBothAreFoundedAndTheirParentIsOpen() {
    CatalogMap map = placed(split(unsplit, 0, 2));
    assertThat(map.plannedShards()).hasSize(5);

    map = founded(map, 1, 5, 6);
    assertThat(map.shards(0)).containsExactly(shard(0));
    assertThat(map.isOpen(group(1))).isFalse();

    CatalogMap open = founded(map, 2);
    assertThat(open.shards(0)).map(ShardId::number).containsExactly(0, 1, 2, 5, 6);
    assertThat(open.tree(0).splitByParent()).containsEntry(2, new ShardTree.Split(102));
    assertThat(map.updatedBy(open.since(map.epoch())).tree(0)).isEqualTo(open.tree(0));
    assertThat(CatalogMap.of(open.since(0)).tree(0)).isEqualTo(open.tree(0));
    assertThat(open.since(map.epoch()).splits()).isEmpty();
  }

  @Test
  void aSplitIsMadeOnceAndOnlyOfAShardThatExists() {
    CatalogMap map = split(unsplit, 0);
    var other = new SplitShards(List.of(new SplitShards.Split(0, 0, 7)));
    var orphans =
        new SplitShards(List.of(new SplitShards.Split(0, 3, 7), new SplitShards.Split(1, 0, 7)));

    assertThat(other.applyTo(map)).isSameAs(map);
    assertThat(other.obstacleIn(map)).get().asString().contains("other children");
    assertThat(orphans.applyTo(map)).isSameAs(map);
  }

  @Test
  void noShardSplitsPastTheLimitOfGroups() {
    CatalogMap many = TestClusterMaps.formed(TestClusterMaps.nodes(40), 1);
    CatalogMap map =
        split(new MapChange.PlanPartitions(ClusterConfig.MAX_GROUPS - 5).applyTo(many), 0, 1, 2);

    assertThat(map.splits()).map(SplitRecord::shard).containsExactly(0, 1);
    assertThat(map.splitsLeft()).isZero();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new MapChange.PlanPartitions(ClusterConfig.MAX_GROUPS - 3).applyTo(map))
        .withMessageContaining("4 shards");
  }

  @Test
  void childrenGoToOtherMachines() {
    CatalogMap map = placed(split(unsplit, 0));

    assertThat(map.plannedShards().stream().flatMap(it -> map.replicasOf(it).stream()))
        .hasSize(9)
        .doesNotHaveDuplicates();
  }

  @Test
  void aLeafWeighsWhatItWillAndASealedShardWhatItDid() {
    CatalogMap map =
        new SplitShards(List.of(new SplitShards.Split(0, 0, 1, 9 * UNIT, 4 * UNIT)))
            .applyTo(unsplit);
    var measured = new PartitionWeights(Map.of(group(0), 2, group(2), 7), true);

    assertThat(measured.withGrowth(map, unsplit.epoch()).measured())
        .isEqualTo(Map.of(group(0), 10, group(1), 5, group(2), 7));
    assertThat(measured.withGrowth(map, map.epoch()).of(group(0)))
        .as("measured since")
        .isEqualTo(2);
  }

  @Test
  void nothingIsRebalancedByTheSizesOfBeforeASplit() {
    CatalogMap map = split(unsplit, 0);

    assertThat(PartitionWeights.EQUAL.withGrowth(map, unsplit.epoch()).complete()).isFalse();
    assertThat(PartitionWeights.EQUAL.withGrowth(map, map.epoch()).complete()).isTrue();
  }

  @Test
  void childrenTakeLowDisksIfNoOthersAreLeftButNoFullOnes() {
    CatalogMap map = split(unsplit, 0);
    for (int node = 0; node < 9; node++) {
      map =
          new MapChange.ReportDisk("n" + node, node < 3 ? DiskLevel.LOW : DiskLevel.FULL)
              .applyTo(map);
    }

    assertThat(PlacementPolicy.ofAdded(map, Set.of(), PartitionWeights.EQUAL))
        .hasSize(2)
        .allSatisfy(step -> assertThat(step.target()).containsExactlyInAnyOrder("n0", "n1", "n2"));
  }

  @Test
  void aHomeHoldsShardZeroAndItsZoneLeadsTheOthers() {
    List<Member> nodes =
        IntStream.range(0, 9)
            .mapToObj(i ->
                (i == 4 ? TestClusterMaps.node(i, i, 0) : TestClusterMaps.node(i, i))
                    .inZone("z" + i % 3))
            .toList();
    CatalogMap planned = placed(split(TestClusterMaps.formed(nodes, 1), 0, 1, 2));
    CatalogMap map = TestClusterMaps.settled(founded(planned, 1, 2, 3, 4, 5, 6));

    assertThat(map.replicasOf(shard(0)).getFirst().id()).isEqualTo("n4");
    assertThat(map.shards(0))
        .hasSize(7)
        .allMatch(it -> map.replicasOf(it).getFirst().zone().equals("z1"));
    assertThat(map.assignmentsOf("n4"))
        .filteredOn(it -> !it.group().isCatalog())
        .hasSizeLessThan(4);
  }

  private static CatalogMap split(CatalogMap map, int... shards) {
    return new SplitShards(
            IntStream.of(shards).mapToObj(it -> new SplitShards.Split(0, it, 100 + it)).toList())
        .applyTo(map);
  }

  private static CatalogMap placed(CatalogMap map) {
    return new MapChange.PlaceGroups(PlacementPolicy.ofAdded(map, Set.of(), PartitionWeights.EQUAL))
        .applyTo(map);
  }

  private static CatalogMap founded(CatalogMap map, int... shards) {
    return new MapChange.Founded(IntStream.of(shards).mapToObj(ShardSplitsTest::group).toList())
        .applyTo(map);
  }

  private static ShardId shard(int number) {
    return new ShardId(0, number);
  }

  private static GroupId group(int shard) {
    return GroupId.of(shard(shard).code());
  }
}
