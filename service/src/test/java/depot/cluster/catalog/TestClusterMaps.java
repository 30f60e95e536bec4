package depot.cluster.catalog;

import static org.assertj.core.api.Assertions.fail;

import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.rpc.GroupId;
import depot.geometry.Space;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/// Maps for tests, made by the same changes as real ones.
public final class TestClusterMaps {
  private TestClusterMaps() {}

  public static Member node(int number, int machine, Integer... homes) {
    return new Member(
        "n" + number, "host", 1 + number, 2, "m" + machine, List.of(NodeRole.DATA), List.of(homes));
  }

  /// Each on a machine of its own.
  public static List<Member> nodes(int count) {
    return IntStream.range(0, count).mapToObj(i -> node(i, i)).toList();
  }

  static MapChange.Found founding(List<Member> nodes, int partitions) {
    return new MapChange.Found(
        "identity", new ClusterConfig(Space.GEO, partitions, 3, nodes.size()), nodes.subList(0, 3));
  }

  /// Just after the first placement, with every group founded.
  public static CatalogMap formed(List<Member> nodes, int partitions) {
    CatalogMap map = founding(nodes, partitions).firstMap();
    for (Member node : nodes) {
      map = new MapChange.Join(node).applyTo(map);
    }
    map = new MapChange.PlaceGroups(PlacementPolicy.next(map)).applyTo(map);
    return new MapChange.Founded(IntStream.range(0, partitions).mapToObj(GroupId::of).toList())
        .applyTo(map);
  }

  /// Node `i` is in zone `i % 3`.
  public static CatalogMap settledInThreeZones(int nodes, int partitions) {
    return settled(
        formed(
            IntStream.range(0, nodes).mapToObj(i -> node(i, i).inZone("z" + i % 3)).toList(),
            partitions));
  }

  public static CatalogMap away(CatalogMap map, String node) {
    return new MapChange.MarkAway(node, map.requireNode(node).epoch()).applyTo(map);
  }

  /// Plays the catalog's leader and every group's until nothing is left to do.
  ///
  /// @param observer sees each round's map while its moves are under way
  static CatalogMap settled(CatalogMap start, Consumer<CatalogMap> observer) {
    CatalogMap map = start;
    for (int round = 0; round < 1000; round++) {
      List<Step> steps = PlacementPolicy.next(map);
      if (steps.isEmpty() && map.assignments().stream().noneMatch(GroupAssignment::moving)) {
        return map;
      }
      map = new MapChange.PlaceGroups(steps).applyTo(map);
      observer.accept(map);
      for (GroupAssignment group : map.assignments()) {
        map = new MapChange.Moved(group.group(), group.epoch()).applyTo(map);
      }
    }
    return fail("the placement never settles");
  }

  public static CatalogMap settled(CatalogMap start) {
    return settled(start, _ -> {});
  }
}
