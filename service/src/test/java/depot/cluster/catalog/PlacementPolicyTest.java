package depot.cluster.catalog;

import static depot.cluster.catalog.TestClusterMaps.away;
import static depot.cluster.catalog.TestClusterMaps.formed;
import static depot.cluster.catalog.TestClusterMaps.node;
import static depot.cluster.catalog.TestClusterMaps.nodes;
import static depot.cluster.catalog.TestClusterMaps.settled;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import depot.cluster.rpc.GroupId;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPolicyTest {
  @ParameterizedTest
  @CsvSource({"3,3,1", "5,5,7", "12,12,600", "16,16,96", "200,200,600", "3000,1000,1000"})
  void theFirstPlacementIsEvenAndNeedsNoMove(int nodes, int machines, int partitions) {
    CatalogMap map =
        formed(IntStream.range(0, nodes).mapToObj(i -> node(i, i % machines)).toList(), partitions);

    assertApart(map);
    assertThat(spread(map, new ReplicaCounts(map)::held)).isLessThanOrEqualTo(1);
    assertThat(spread(map, new ReplicaCounts(map)::led)).isLessThanOrEqualTo(1);
    assertThat(PlacementPolicy.next(map)).allMatch(step -> step.group().isCatalog());
  }

  @Test
  void nothingIsPlacedUntilEnoughNodesHaveJoined() {
    CatalogMap map = TestClusterMaps.founding(nodes(4), 6).firstMap();

    assertThat(PlacementPolicy.next(map)).isEmpty();
    assertThat(PlacementPolicy.next(new MapChange.Join(node(3, 3)).applyTo(map))).hasSize(6);
  }

  @Test
  void aHomeLeadsItsPartitionsWhetherItCameFirstOrLate() {
    var first = new ArrayList<>(nodes(5));
    first.add(node(5, 5, 2, 3));
    CatalogMap map = settled(new MapChange.Join(node(6, 0, 4, 5)).applyTo(formed(first, 8)));

    assertThat(IntStream.range(2, 6).mapToObj(p -> map.replicas(GroupId.of(p)).getFirst().id()))
        .containsExactly("n5", "n5", "n6", "n6");
    assertApart(map);
  }

  @Test
  void aNodeThatIsAwayIsReplacedEverywhereButNotAllAtOnce() {
    CatalogMap map =
        settled(
            away(formed(nodes(6), 120), "n1"),
            round -> {
              for (Member node : round.members()) {
                assertThat(
                        round.assignments().stream().filter(it -> it.joining().contains(node.id())))
                    .hasSizeLessThanOrEqualTo(ReplicaMovePlanner.MAX_REPAIRS_PER_NODE);
              }
            });

    assertThat(map.assignmentsOf("n1")).isEmpty();
    assertThat(spread(map, new ReplicaCounts(map)::held)).isLessThanOrEqualTo(1);
    assertApart(map);
  }

  @Test
  void aRepairAvoidsTheMachineOfTheNodeThatFellSilent() {
    CatalogMap map = settled(formed(nodes(6), 4));
    map = new MapChange.Join(node(6, 1)).applyTo(map);

    List<MapChange.PlaceGroups.Step> repairs = PlacementPolicy.next(away(map, "n1"));

    assertThat(repairs).isNotEmpty().noneMatch(step -> step.target().contains("n6"));
  }

  @Test
  void theMachinesLeadEqualShares() {
    CatalogMap map = formed(IntStream.range(0, 300).mapToObj(i -> node(i, i % 100)).toList(), 100);

    assertThat(
            IntStream.range(0, 100).mapToObj(p -> map.replicas(GroupId.of(p)).getFirst().machine()))
        .doesNotHaveDuplicates();
  }

  @Test
  void aNewNodeTakesItsShareAndLittleElseMoves() {
    CatalogMap before = formed(nodes(5), 60);
    var moves = new ArrayList<GroupAssignment>();
    CatalogMap after =
        settled(
            new MapChange.Join(node(5, 5)).applyTo(before),
            round ->
                round.assignments().stream()
                    .skip(1)
                    .filter(GroupAssignment::moving)
                    .forEach(moves::add));

    assertThat(new ReplicaCounts(after).held("n5")).isEqualTo(30);
    assertThat(moves).hasSize(30);
    assertThat(spread(after, new ReplicaCounts(after)::led)).isLessThanOrEqualTo(2);
  }

  @Test
  void aMoveIsCancelledWhenItsJoiningNodeGoesAway() {
    CatalogMap map = away(formed(nodes(5), 1), "n0");
    map = new MapChange.PlaceGroups(PlacementPolicy.next(map)).applyTo(map);
    String newcomer = map.assignment(GroupId.CATALOG).orElseThrow().joining().getFirst();
    map = away(map, newcomer);
    map = new MapChange.PlaceGroups(PlacementPolicy.next(map)).applyTo(map);

    assertThat(map.assignment(GroupId.CATALOG).orElseThrow().hosts()).doesNotContain(newcomer);
  }

  @Test
  void theCatalogHasFiveMembersWhileThereAreFiveMachines() {
    assertThat(settled(formed(nodes(4), 4)).replicas(GroupId.CATALOG)).hasSize(3);
    CatalogMap five = settled(formed(nodes(5), 4));
    assertThat(five.replicas(GroupId.CATALOG)).hasSize(5);

    CatalogMap drained =
        settled(MapChange.SetNodeState.on(five, "n1", NodeState.DRAINING).applyTo(five));
    assertThat(drained.assignmentsOf("n1")).isEmpty();
    CatalogMap twoAway = settled(away(settled(away(drained, "n2")), "n3"));
    assertThat(catalogOf(twoAway).replicas()).containsOnly("n0", "n2", "n3", "n4");
    CatalogMap three =
        settled(MapChange.SetNodeState.on(twoAway, "n2", NodeState.LOST).applyTo(twoAway));
    assertThat(three.replicas(GroupId.CATALOG))
        .extracting(Member::id)
        .containsOnly("n0", "n3", "n4");
  }

  @Test
  void aCatalogOfFiveKeepsFourMembersThoughTwoAreAwayAndNoMachineIsSpare() {
    CatalogMap five = settled(formed(nodes(5), 4));

    assertThat(catalogOf(settled(away(away(five, "n1"), "n2"))).replicas()).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({"DRAINING", "LOST"})
  void aCatalogThatHadFiveMembersHasFourAgainOnceFourMachinesRun(NodeState ofN2) {
    CatalogMap map = settled(away(settled(formed(nodes(5), 4)), "n1"));
    map = settled(MapChange.SetNodeState.on(map, "n2", ofN2).applyTo(map));

    map = settled(rejoined(map, "n1"));

    assertThat(catalogOf(map).replicas()).containsOnly("n0", "n1", "n3", "n4");
  }

  /// On starved cores, the moves away from the node and back to it took most of a minute.
  @Test
  void aRepairIsCalledOffIfItsNodeReturnsFirst() {
    CatalogMap map = settled(formed(nodes(6), 6));
    List<GroupAssignment> held = map.assignmentsOf("n5");
    map = placed(away(map, "n5"));
    assertThat(map.assignments()).anyMatch(group -> group.leaving().contains("n5"));

    CatalogMap returned = placed(rejoined(map, "n5"));

    assertThat(held)
        .as("the node keeps its replicas")
        .allMatch(
            group -> returned.assignment(group.group()).orElseThrow().target().contains("n5"));
    assertThat(returned.assignments()).noneMatch(GroupAssignment::moving);
  }

  @Test
  void aRepairGoesOnIfItsNodeReturnsWithAFullDisk() {
    CatalogMap map = rejoined(placed(away(settled(formed(nodes(6), 6)), "n5")), "n5");

    map = placed(new MapChange.ReportDisk("n5", DiskLevel.FULL).applyTo(map));

    assertThat(map.assignments()).noneMatch(group -> group.target().contains("n5"));
  }

  @Test
  void aMoveThatBeganAfterItsNodeReturnedGoesOn() {
    CatalogMap map = rejoined(away(settled(formed(nodes(6), 12)), "n5"), "n5");
    for (Member node : nodes(12)) {
      map = new MapChange.Join(node).applyTo(map);
    }
    map = placed(map);
    List<GroupAssignment> moves =
        map.assignments().stream().filter(group -> group.leaving().contains("n5")).toList();

    assertThat(placed(map).assignments()).containsAll(moves);
    assertThat(moves).isNotEmpty();
  }

  private static CatalogMap rejoined(CatalogMap map, String node) {
    return new MapChange.Join(map.requireNode(node).member()).applyTo(map);
  }

  @Test
  void aGroupWithoutAMajorityIsLeftAsItIs() {
    CatalogMap map = formed(nodes(8), 1);
    List<String> replicas = map.assignment(GroupId.of(0)).orElseThrow().replicas();
    map = settled(away(away(map, replicas.get(0)), replicas.get(1)));

    assertThat(map.assignment(GroupId.of(0)).orElseThrow().hosts()).isEqualTo(replicas);
  }

  /// It has dropped two silent members, and two of the remaining three still run.
  @Test
  void aCatalogThatHasShrunkIsRepairedThoughMostOfItsReplicasAreAway() {
    CatalogMap map = settled(formed(nodes(8), 1));
    List<String> dead = catalogOf(map).replicas().subList(0, 3);
    for (String node : dead) {
      map = away(map, node);
    }

    assertThat(catalogOf(settled(map)).replicas()).hasSize(5).doesNotContainAnyElementsOf(dead);
  }

  @Test
  void theCatalogReturnsToANodeThatIsReservedForIt() {
    var reserved = new Member("own", "host", 99, 2, "big", List.of(NodeRole.CATALOG), List.of());
    CatalogMap map = settled(new MapChange.Join(reserved).applyTo(formed(nodes(8), 1)));
    map = settled(away(map, "own"));
    assertThat(catalogOf(map).replicas()).hasSize(5).doesNotContain("own");

    assertThat(catalogOf(settled(rejoined(map, "own"))).replicas()).hasSize(5).contains("own");
  }

  /// The draining member cannot leave while too few would remain, so its move would never end.
  @Test
  void theCatalogReplacesAMemberThatIsAwayBeforeOneThatIsDraining() {
    CatalogMap map = settled(formed(nodes(5), 1));
    map = MapChange.SetNodeState.on(map, "n1", NodeState.DRAINING).applyTo(map);
    map = away(placed(map), "n2");
    assertThat(catalogOf(map).leaving()).containsExactly("n1");

    assertThat(catalogOf(placed(placed(map))).leaving()).containsExactly("n2");
  }

  private static CatalogMap placed(CatalogMap map) {
    return new MapChange.PlaceGroups(PlacementPolicy.next(map)).applyTo(map);
  }

  private static GroupAssignment catalogOf(CatalogMap map) {
    return map.assignment(GroupId.CATALOG).orElseThrow();
  }

  @Test
  void aDelayedStepGivesNothingToANodeThatWasRemovedMeanwhile() {
    CatalogMap joined = new MapChange.Join(node(3, 3)).applyTo(formed(nodes(3), 8));
    var delayed = new MapChange.PlaceGroups(PlacementPolicy.next(joined));
    assertThat(delayed.applyTo(joined).assignmentsOf("n3")).isNotEmpty();

    CatalogMap removed = MapChange.SetNodeState.on(joined, "n3", NodeState.REMOVED).applyTo(joined);

    assertThat(delayed.applyTo(removed).assignmentsOf("n3")).isEmpty();
  }

  @Test
  void aNodeIsNeitherDrainedWithoutRoomNorRemovedWithReplicas() {
    CatalogMap three = formed(nodes(3), 2);

    assertThatThrownBy(
            () -> MapChange.SetNodeState.on(three, "n0", NodeState.DRAINING).applyTo(three))
        .hasMessageContaining("add a node first");
    assertThatThrownBy(
            () -> MapChange.SetNodeState.on(three, "n0", NodeState.REMOVED).applyTo(three))
        .hasMessageContaining("drain it first");
  }

  @Test
  void anyHistoryOfJoinsAndFailuresEndsWithReplicasOnDistinctMachines() {
    for (int seed = 0; seed < 50; seed++) {
      var random = new Random(seed);
      CatalogMap map = formed(nodes(5), 1 + random.nextInt(20));
      for (int event = 0; event < 15; event++) {
        Member node = node(random.nextInt(12), random.nextInt(8), random.nextInt(20));
        boolean leaves = random.nextBoolean() && map.nodeRecord(node.id()).isPresent();
        map = settled(leaves ? away(map, node.id()) : joined(map, node));
      }
      for (Member node : nodes(12)) {
        map = joined(map, node);
      }
      map = settled(map);
      assertApart(map);
      assertThat(spread(map, new ReplicaCounts(map)::held))
          .as("seed %s", seed)
          .isLessThanOrEqualTo(1);
    }
  }

  @Test
  void aNodeMayNotMoveOntoAMachineThatHoldsAnotherReplicaOfItsGroups() {
    CatalogMap map = formed(nodes(3), 2);

    assertThatThrownBy(() -> new MapChange.Join(node(2, 0)).applyTo(map))
        .hasMessageContaining("would share a machine");
    assertApart(new MapChange.Join(node(2, 7)).applyTo(map));
  }

  /// A node that is refused stays silent, is replaced where it can be, and asks again.
  private static CatalogMap joined(CatalogMap start, Member node) {
    CatalogMap map = start;
    for (int attempt = 0; attempt < 2; attempt++) {
      try {
        return new MapChange.Join(node).applyTo(map);
      } catch (IllegalArgumentException refused) {
        assertThat(machinesOfPeers(map, node)).as("%s", refused).contains(node.machine());
        map = settled(away(map, node.id()));
      }
    }
    return new MapChange.Join(map.requireNode(node.id()).member()).applyTo(map);
  }

  private static List<String> machinesOfPeers(CatalogMap map, Member node) {
    return map.assignmentsOf(node.id()).stream()
        .flatMap(group -> group.hosts().stream())
        .filter(peer -> !peer.equals(node.id()))
        .map(peer -> map.requireNode(peer).member().machine())
        .toList();
  }

  private static void assertApart(CatalogMap map) {
    for (GroupAssignment group : map.assignments()) {
      assertThat(map.replicas(group.group()))
          .extracting(Member::machine)
          .hasSizeBetween(3, group.group().isCatalog() ? 5 : 3)
          .doesNotHaveDuplicates();
    }
  }

  private static int spread(CatalogMap map, ToIntFunction<String> count) {
    IntSummaryStatistics counts =
        map.membersWith(NodeRole.DATA).stream().map(Member::id).mapToInt(count).summaryStatistics();
    return counts.getMax() - counts.getMin();
  }
}
