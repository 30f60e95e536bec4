package depot.cluster.catalog;

import depot.cluster.catalog.MapChange.Aim.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/// Where replicas should be: each of a group on a different machine, at its homes, in even numbers,
/// with the leaders spread. A pure function of the map, which the catalog's leader evaluates
/// outside the log, so that the policy can change without changing how old entries replay.
public final class PlacementPolicy {
  private PlacementPolicy() {}

  /// The next steps towards that; none if the map is as good as it can be for now.
  public static List<Step> next(CatalogMap map) {
    if (map.formed()) {
      return new ReplicaMovePlanner(map).plan();
    }
    List<Member> nodes = map.membersWith(NodeRole.DATA);
    // A node that has joined and died counts, or the cluster would wait for it for ever.
    long joined = map.enrolments().stream().filter(it -> it.member().has(NodeRole.DATA)).count();
    boolean enough =
        joined >= map.charter().nodesToForm()
            && nodes.stream().map(Member::machine).distinct().count() >= map.charter().replicas();
    return enough ? first(map) : List.of();
  }

  /// Deals every partition its leader before any gets a follower, so leaders are spread as evenly
  /// as replicas. Homes are dealt first in each round, so that the rest can make up for them.
  private static List<Step> first(CatalogMap map) {
    var loads = new ReplicaCounts(map);
    Map<Integer, List<String>> dealt = new TreeMap<>();
    for (int partition = 0; partition < map.partitions(); partition++) {
      if (map.assignment(partition).isEmpty()) {
        dealt.put(partition, new ArrayList<>());
      }
    }
    var order = new ArrayList<>(dealt.entrySet());
    order.sort((a, b) -> loads.homes(b.getKey()).size() - loads.homes(a.getKey()).size());
    for (int round = 0; round < map.charter().replicas(); round++) {
      for (var entry : order) {
        List<String> nodes = entry.getValue();
        loads.count(entry.getKey(), nodes, -1);
        nodes.add(loads.choose(entry.getKey(), nodes, _ -> true).orElseThrow());
        loads.count(entry.getKey(), nodes, 1);
      }
    }
    dealt.forEach((partition, nodes) -> evenOut(loads, partition, nodes));
    return dealt.entrySet().stream().map(it -> new Step(it.getKey(), 0, it.getValue())).toList();
  }

  /// The last partitions dealt may find the emptiest nodes already among their own. Passing a
  /// follower's place on is free now, and would be a copy later.
  private static void evenOut(ReplicaCounts loads, int partition, List<String> nodes) {
    for (int place = 1; place < nodes.size(); place++) {
      String holder = nodes.get(place);
      List<String> others = nodes.stream().filter(node -> !node.equals(holder)).toList();
      Optional<String> emptier =
          loads.choose(partition, others, node -> loads.held(node) + 2 <= loads.held(holder));
      if (emptier.isPresent() && !loads.isHome(partition, holder)) {
        loads.count(partition, nodes, -1);
        nodes.set(place, emptier.get());
        loads.count(partition, nodes, 1);
      }
    }
  }

  /// @throws IllegalArgumentException if one of the node's replicas would have nowhere to go
  static void requireRoomWithout(CatalogMap map, String node) {
    var loads = new ReplicaCounts(map);
    for (GroupAssignment held : map.assignmentsOf(node)) {
      List<String> staying = held.target().stream().filter(id -> !id.equals(node)).toList();
      if (held.target().contains(node)
          && staying.size() < map.charter().replicas()
          && loads.choose(held.group(), staying, id -> !id.equals(node)).isEmpty()) {
        throw new IllegalArgumentException(
            "no machine can take the place of %s beside %s: add a node first"
                .formatted(node, staying));
      }
    }
  }
}
