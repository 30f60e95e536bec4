package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.PlacementPolicy;
import depot.cluster.rpc.Crowd;
import depot.cluster.rpc.GroupId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/// On the catalog's leader: replaces a member that has been [dropped][CatalogMembers], without
/// waiting until it is marked away. The catalog is small, and with one of five gone it would not
/// outlive a zone that holds two more.
///
/// In very uneven zones it has three members, and drops none. A silent one is replaced as soon, if
/// its zone has another machine, since no other member could restart beside it, and every partition
/// needs its witness.
///
/// @param members the catalog's Raft configuration
/// @param silent those of them that the leader has not heard lately
/// @param silentAmong asks the nodes, and returns those that do not answer
/// @param isAlive asks one node, and waits for longer than a starved one needs
record CatalogSubstitution(
    CatalogMap map,
    List<String> members,
    List<String> silent,
    UnaryOperator<List<Member>> silentAmong,
    Predicate<Member> isAlive) {
  private static final int MAX_CANDIDATES = 3;

  /// @param stuck nodes to which no move can finish
  Optional<MapChange.PlaceGroups.Step> next(Set<String> stuck) {
    GroupAssignment catalog = map.assignment(GroupId.CATALOG).orElseThrow();
    boolean dropsNone =
        catalog.replicas().size() == map.config().replicas()
            && PartitionFences.hasMachinesEnough(map);
    List<String> dropped =
        catalog.replicas().stream()
            .filter(node -> !members.contains(node) || (dropsNone && silent.contains(node)))
            .toList();
    if (dropped.isEmpty()
        || members.isEmpty()
        || !catalog.replicas().stream().allMatch(node -> map.requireNode(node).usable())) {
      return Optional.empty();
    }
    return (catalog.moving()
            ? callOffIfSilent(catalog)
            : substitute(catalog, dropped.getFirst(), stuck))
        .map(target -> new MapChange.PlaceGroups.Step(catalog.group(), catalog.epoch(), target));
  }

  /// A move to a silent node would keep the dropped member from returning.
  private Optional<List<String>> callOffIfSilent(GroupAssignment catalog) {
    List<String> awaited =
        catalog.joining().stream().filter(node -> !members.contains(node)).toList();
    return catalog.leaving().isEmpty() || silentAmong.apply(map.requireMembers(awaited)).isEmpty()
        ? Optional.empty()
        : Optional.of(catalog.replicas());
  }

  /// A crowd would overwhelm a data node. That gets the seat only once the member is marked away.
  private boolean isTooSmallToReplace(String dropped, String candidate) {
    return Crowd.isCrowd(map.nodeRecords().size())
        && map.requireNode(dropped).member().reservedForCatalog()
        && !map.requireNode(candidate).member().reservedForCatalog();
  }

  private Optional<List<String>> substitute(
      GroupAssignment catalog, String dropped, Set<String> stuck) {
    var avoided = new HashSet<>(stuck);
    avoided.add(dropped);
    var candidates = new ArrayList<String>();
    for (int i = 0; i < MAX_CANDIDATES; i++) {
      PlacementPolicy.catalogSubstitute(map, dropped, avoided).ifPresent(candidates::add);
      avoided.addAll(candidates);
    }
    candidates.removeIf(node -> isTooSmallToReplace(dropped, node));
    silentAmong.apply(map.requireMembers(candidates)).forEach(node -> candidates.remove(node.id()));
    return candidates.stream()
        .findFirst()
        // One that is only slow is added again, which costs far less than a move.
        .filter(_ -> !isAlive.test(map.requireNode(dropped).member()))
        .map(joining ->
            catalog.replicas().stream()
                .map(node -> node.equals(dropped) ? joining : node)
                .toList());
  }
}
