package depot.cluster.catalog;

import static depot.cluster.catalog.TestClusterMaps.away;
import static depot.cluster.catalog.TestClusterMaps.formed;
import static depot.cluster.catalog.TestClusterMaps.node;
import static depot.cluster.catalog.TestClusterMaps.settled;
import static depot.cluster.rpc.GroupId.CATALOG;
import static org.assertj.core.api.Assertions.assertThat;

import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonePlacementTest {
  @ParameterizedTest
  @CsvSource({
    "1 1 1, 4, 1 1 1, 1 1 1",
    "2 2 2, 30, 1 1 1, 1 2 2",
    "5 3 1, 20, 1 1 1, 1 2 2",
    "6 1 1, 20, 1 1 1, 1 1 1",
    "4 4, 20, 1 2, 2 3",
    "3 3 3 3 3, 50, 1 1 1, 1 1 1 1 1",
    "6, 10, 3, 5"
  })
  void partitionsAreSpreadFromTheStartAndTheCatalogFollows(
      String sizes, int partitions, String ofPartition, String ofCatalog) {
    CatalogMap first = formed(zones(sizes), partitions);
    CatalogMap map = settled(first);

    for (CatalogMap each : List.of(first, map)) {
      assertThat(shapes(each)).containsExactly(ofPartition);
    }
    assertThat(shape(map, map.assignment(CATALOG).orElseThrow().replicas())).isEqualTo(ofCatalog);
    assertEvenWithinZones(map);
  }

  /// Two of four in one zone would stop it with that zone. One that has had five must accept that.
  @ParameterizedTest
  @CsvSource({
    "2 1 1, 4, 1 1 1",
    "3 1 1, 4, 1 1 1",
    "6 1 1, 4, 1 1 1",
    "6 1 1, 5, 1 1 2",
    "2 2 1, 4, 1 2 2"
  })
  void onlyACatalogThatHasHadFiveMembersKeepsFourInUnevenZones(
      String sizes, int seeds, String ofCatalog) {
    CatalogMap map = settled(foundedBy(zones(sizes), seeds));

    assertThat(shape(map, map.assignment(CATALOG).orElseThrow().replicas())).isEqualTo(ofCatalog);
  }

  /// Whatever came before, it outlasts any zone if five members could, and always uses three.
  @Test
  void onceItsNodesAreBackTheCatalogIsSpreadAsWellAsItsZonesAllow() {
    for (int seed = 0; seed < 1000; seed++) {
      var random = new Random(seed);
      var nodes = new ArrayList<Member>();
      for (int i = 0, count = 4 + random.nextInt(6); i < count; i++) {
        nodes.add(node(i, i).inZone("z" + Math.max(0, random.nextInt(5) - 1)));
      }
      CatalogMap map = settled(foundedBy(nodes, 3 + random.nextInt(2)));
      for (int step = 0; step < 6; step++) {
        Member node = nodes.get(random.nextInt(nodes.size()));
        boolean othersRun = map.nodeRecords().stream().filter(NodeRecord::away).count() < 2;
        map =
            settled(
                othersRun && random.nextBoolean()
                    ? away(map, node.id())
                    : joined(map, List.of(node.inZone("z" + random.nextInt(3)))));
      }
      map = settled(joined(map, map.members()));

      var zones = new ZoneSpread(map.members());
      List<Member> members = map.replicas(CATALOG);
      if (zones.zones().size() >= 3) {
        assertThat(new ZoneSpread(members).zones()).as("seed %s", seed).hasSizeGreaterThan(2);
      }
      if (zones.zones().size() >= 3 && (zones.capacity(2) >= 5 || nodes.size() < 5)) {
        assertThat(members)
            .as("seed %s", seed)
            .allMatch(node -> 2 * ZoneSpread.countIn(node.zone(), members) < members.size());
      }
    }
  }

  private static CatalogMap foundedBy(List<Member> nodes, int seeds) {
    var config = new ClusterConfig(Space.GEO, 1, 3, nodes.size());
    return joined(
        new MapChange.Found("identity", config, nodes.subList(0, seeds)).firstMap(), nodes);
  }

  @Test
  void threeThousandNodesAreSpreadAndLosingAThousandMovesOnePartitionForTwoMachines() {
    List<Member> nodes = zones("1000 1000 1000");
    CatalogMap map = settled(formed(nodes, 1200));
    assertThat(shapes(map)).containsExactly("1 1 1");
    assertEvenWithinZones(map);

    assertThat(PlacementPolicy.next(withoutZone(map, "z1")))
        .filteredOn(step -> !step.group().isCatalog())
        .hasSizeBetween(999, 1000);
  }

  @Test
  void repairsDrainsAndJoinsStayInTheZoneEvenWhileItsNodesAreBusy() {
    CatalogMap map = settled(formed(zones("3 3 3"), 90));
    map = settledSpread(away(map, "n0"));
    map = settledSpread(MapChange.SetNodeState.on(map, "n4", NodeState.DRAINING).applyTo(map));
    map = settledSpread(new MapChange.Join(node(9, 9).inZone("z2")).applyTo(map));
    map = settledSpread(new MapChange.Join(node(10, 10).inZone("z3")).applyTo(map));

    assertThat(map.assignmentsOf("n0")).isEmpty();
    assertThat(map.assignmentsOf("n4")).isEmpty();
    assertThat(map.assignmentsOf("n10")).hasSizeGreaterThan(20);
    assertEvenWithinZones(map);
  }

  @Test
  void aLostZoneIsRebuiltInTheOthersAndSpreadAgainWhenItReturns() {
    List<Member> nodes = zones("3 3 3");
    CatalogMap map = settled(withoutZone(settled(formed(nodes, 60)), "z0"));
    assertThat(shapes(map)).containsExactly("1 2");
    assertThat(map.assignmentsOf("n0")).isEmpty();

    map = settled(joined(map, nodes));

    assertThat(shapes(map)).containsExactly("1 1 1");
    assertThat(shape(map, map.assignment(CATALOG).orElseThrow().replicas())).isEqualTo("1 2 2");
    assertEvenWithinZones(map);
  }

  @Test
  void aRebuildIsCancelledIfTheZoneReturnsFirst() {
    List<Member> nodes = zones("2 2 2");
    CatalogMap map = withoutZone(settled(formed(nodes, 6)), "z0");
    map = joined(new MapChange.PlaceGroups(PlacementPolicy.next(map)).applyTo(map), nodes);
    assertThat(map.assignments()).anyMatch(GroupAssignment::moving);

    map = new MapChange.PlaceGroups(PlacementPolicy.next(map)).applyTo(map);

    assertThat(map.assignments().stream().skip(1)).noneMatch(GroupAssignment::moving);
  }

  @Test
  void silentNodesThatNobodyReportedAreGivenNothing() {
    CatalogMap map = settled(formed(zones("4 4 4"), 1));
    String holder =
        map.replicas(GroupId.of(0)).stream()
            .filter(it -> it.zone().equals("z0"))
            .findFirst()
            .orElseThrow()
            .id();
    Set<String> silent = Set.of("n0", "n1", "n2", "n3");

    assertThat(PlacementPolicy.next(away(map, holder), silent))
        .filteredOn(step -> step.group().equals(GroupId.of(0)))
        .singleElement()
        .matches(step -> step.target().stream().noneMatch(silent::contains));
  }

  @Test
  void aTinyZoneIsNotGivenEveryPartition() {
    CatalogMap map = settled(formed(zones("20 20 1"), 400));

    assertThat(new ReplicaCounts(map).held("n40")).isBetween(100, 120);
  }

  @Test
  void twoHomesInOneZoneDoNotUndoTheSpread() {
    var nodes = new ArrayList<>(zones("2 2 2"));
    nodes.add(node(6, 6, 0).inZone("z0"));
    nodes.add(node(7, 7, 0).inZone("z0"));

    CatalogMap map = settledSpread(settled(formed(nodes, 4)));

    assertThat(map.replicas(GroupId.of(0)).getFirst().id()).isIn("n6", "n7");
  }

  @Test
  void theOnlyNodeOfAZoneCanBeDrained() {
    CatalogMap map = settled(formed(zones("2 2 1"), 6));

    map = settled(MapChange.SetNodeState.on(map, "n4", NodeState.DRAINING).applyTo(map));

    assertThat(map.assignmentsOf("n4")).isEmpty();
  }

  @Test
  void replicasLeaveAFullDiskOneAtATimeAndNoneGoesToALowOne() {
    CatalogMap map = settled(formed(zones("3 3 3"), 30));
    map = new MapChange.ReportDisk("n0", DiskLevel.FULL).applyTo(map);
    map = new MapChange.ReportDisk("n1", DiskLevel.LOW).applyTo(map);

    assertThat(new MapChange.PlaceGroups(PlacementPolicy.next(map)).applyTo(map).assignments())
        .filteredOn(GroupAssignment::moving)
        .hasSize(1);
    var counts = new ReplicaCounts(settledSpread(map));
    assertThat(Stream.of("n0", "n1", "n2").map(counts::held)).containsExactly(0, 10, 20);
  }

  @Test
  void aLostZoneIsNotRebuiltOnDisksThatAreLow() {
    CatalogMap map = settled(formed(zones("2 2 2"), 6));
    for (String node : List.of("n2", "n3", "n4", "n5")) {
      map = new MapChange.ReportDisk(node, DiskLevel.LOW).applyTo(map);
    }

    assertThat(PlacementPolicy.next(withoutZone(map, "z0")))
        .allMatch(step -> step.group().isCatalog());
  }

  @Test
  void anyHistoryOfFailuresDisksAndNewLabelsEndsSpread() {
    for (int seed = 0; seed < 40; seed++) {
      var random = new Random(seed);
      List<Member> nodes = zones("3 3 3");
      CatalogMap map = formed(nodes, 1 + random.nextInt(20));
      for (int event = 0; event < 15; event++) {
        Member node = nodes.get(random.nextInt(nodes.size()));
        map =
            switch (random.nextInt(4)) {
              case 0 -> away(map, node.id());
              case 1 ->
                  new MapChange.ReportDisk(node.id(), DiskLevel.values()[random.nextInt(3)])
                      .applyTo(map);
              default -> joined(map, List.of(node.inZone("z" + random.nextInt(4))));
            };
        map = settled(map);
      }
      for (Member node : nodes) {
        map = new MapChange.ReportDisk(node.id(), DiskLevel.AMPLE).applyTo(map);
      }
      map = settled(joined(map, nodes));
      assertThat(shapes(map)).as("seed %s", seed).containsExactly("1 1 1");
      assertThat(shape(map, map.assignment(CATALOG).orElseThrow().replicas())).isEqualTo("1 2 2");
      assertEvenWithinZones(map);
    }
  }

  /// Zones of these sizes, one after another. So the founders are usually all in the first.
  private static List<Member> zones(String sizes) {
    var nodes = new ArrayList<Member>();
    int zone = 0;
    for (String size : sizes.split(" ", -1)) {
      for (int i = 0; i < Integer.parseInt(size); i++) {
        nodes.add(node(nodes.size(), nodes.size()).inZone("z" + zone));
      }
      zone++;
    }
    return nodes;
  }

  private static CatalogMap withoutZone(CatalogMap start, String zone) {
    CatalogMap map = start;
    for (Member node : start.members()) {
      map = node.zone().equals(zone) ? away(map, node.id()) : map;
    }
    return map;
  }

  private static CatalogMap joined(CatalogMap start, List<Member> nodes) {
    CatalogMap map = start;
    for (Member node : nodes) {
      map = new MapChange.Join(node).applyTo(map);
    }
    return map;
  }

  /// No partition's target may ever have two replicas in a zone.
  private static CatalogMap settledSpread(CatalogMap start) {
    return settled(start, round -> assertThat(shapes(round)).containsExactly("1 1 1"));
  }

  private static Set<String> shapes(CatalogMap map) {
    return map.assignments().stream()
        .skip(1)
        .map(group -> shape(map, group.target()))
        .collect(Collectors.toSet());
  }

  /// The number of the nodes in each zone, in ascending order.
  private static String shape(CatalogMap map, List<String> nodes) {
    return map.requireMembers(nodes).stream()
        .collect(Collectors.groupingBy(Member::zone, Collectors.counting()))
        .values()
        .stream()
        .sorted()
        .map(String::valueOf)
        .collect(Collectors.joining(" "));
  }

  private static void assertEvenWithinZones(CatalogMap map) {
    var counts = new ReplicaCounts(map);
    assertThat(
            map.membersWith(NodeRole.DATA).stream()
                .collect(
                    Collectors.groupingBy(
                        Member::zone, Collectors.summarizingInt(node -> counts.held(node.id()))))
                .values())
        .allMatch(held -> held.getMax() - held.getMin() <= 1);
  }
}
