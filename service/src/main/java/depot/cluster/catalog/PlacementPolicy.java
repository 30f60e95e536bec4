package depot.cluster.catalog;

import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.rpc.GroupId;
import depot.plan.ShardId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/// Where replicas should be: a group's replicas on different machines and spread over zones, each
/// partition on its home nodes, and [weights][PartitionWeights] and leaders spread evenly over the
/// nodes. A pure function of the map, which the catalog's leader evaluates outside the log, so that
/// the policy can change without changing how old entries replay.
public final class PlacementPolicy {
  private PlacementPolicy() {}

  /// The next steps towards that placement; none if the map cannot be improved now.
  public static List<Step> next(CatalogMap map) {
    return next(map, Set.of());
  }

  /// @param silent nodes to which nothing is moved, though they are not marked away
  public static List<Step> next(CatalogMap map, Set<String> silent) {
    return next(map, silent, Set.of(), Set.of());
  }

  /// @param stuck the same, and the moves to them that have begun are called off
  /// @param flapping nodes whose return does not call off the repairs that replace them
  public static List<Step> next(
      CatalogMap map, Set<String> silent, Set<String> stuck, Set<String> flapping) {
    return next(map, silent, stuck, flapping, Set.of());
  }

  /// @param awaited nodes that are away, and keep their partitions all the same
  public static List<Step> next(
      CatalogMap map,
      Set<String> silent,
      Set<String> stuck,
      Set<String> flapping,
      Set<String> awaited) {
    return next(map, silent, stuck, flapping, awaited, PartitionWeights.EQUAL);
  }

  public static List<Step> next(
      CatalogMap map,
      Set<String> silent,
      Set<String> stuck,
      Set<String> flapping,
      Set<String> awaited,
      PartitionWeights weights) {
    if (map.formed()) {
      return new ReplicaMovePlanner(map, silent, stuck, flapping, awaited, weights).plan();
    }
    List<Member> nodes = map.membersWith(NodeRole.DATA);
    // A node that has joined and died counts, or the cluster would wait for it for ever.
    long joined = map.nodeRecords().stream().filter(it -> it.member().has(NodeRole.DATA)).count();
    boolean enough =
        joined >= map.config().nodesToForm()
            && nodes.stream().map(Member::machine).distinct().count() >= map.config().replicas();
    return enough ? initialPlacement(map, new ReplicaCounts(map), unplaced(map)) : List.of();
  }

  /// Places the partitions that are being added, and the children of splits. None while too few
  /// machines can take them. Children then go to disks that are low too, since their parent would
  /// otherwise go on filling its own.
  ///
  /// @param silent nodes that are left out, though they are not marked away
  public static List<Step> ofAdded(CatalogMap map, Set<String> silent, PartitionWeights weights) {
    List<ShardId> shards = unplaced(map);
    if (shards.isEmpty()) {
      return List.of();
    }
    var counts = new ReplicaCounts(map, silent, weights);
    if (!hasMachinesEnough(map, counts)) {
      counts = new ReplicaCounts(map, silent, weights, DiskLevel.LOW);
      shards = shards.stream().filter(shard -> !shard.isRoot()).toList();
    }
    return hasMachinesEnough(map, counts) ? initialPlacement(map, counts, shards) : List.of();
  }

  private static boolean hasMachinesEnough(CatalogMap map, ReplicaCounts counts) {
    return counts.shardCandidates().stream().map(Member::machine).distinct().count()
        >= map.config().replicas();
  }

  private static List<ShardId> unplaced(CatalogMap map) {
    return map.plannedShards().stream()
        .filter(shard -> map.assignment(map.groupOf(shard)).isEmpty())
        .toList();
  }

  /// The node to take the place of a member that the catalog has dropped, if any can without harm
  /// to its spread over the zones.
  public static Optional<String> catalogSubstitute(
      CatalogMap map, String dropped, Set<String> avoided) {
    List<String> members = map.assignment(GroupId.CATALOG).orElseThrow().replicas();
    List<String> staying = members.stream().filter(node -> !node.equals(dropped)).toList();
    Member leaving = map.requireNode(dropped).member();
    List<Member> beside = map.requireMembers(staying);
    return new ReplicaCounts(map, avoided)
        .choose(
            GroupId.CATALOG,
            staying,
            node -> !map.requireNode(node).member().machine().equals(leaving.machine()))
        .filter(node ->
            ZoneSpread.countIn(map.requireNode(node).member().zone(), beside)
                <= ZoneSpread.countIn(leaving.zone(), beside));
  }

  /// The nodes on which to rebuild a partition that only `survivor` still holds, that one first.
  /// Usable nodes that are already meant to hold it stay. Empty if there are too few machines.
  ///
  /// @param silent nodes that are left out, though they are not marked away
  public static Optional<List<String>> aroundSurvivor(
      CatalogMap map, GroupAssignment group, String survivor, Set<String> silent) {
    return filledUp(map, group, List.of(survivor), silent);
  }

  /// The nearest target to the members that a group has in Raft. It keeps those that the catalog
  /// would accept, one for each machine, and those that are away last.
  public static Optional<List<String>> aroundMembers(
      CatalogMap map, GroupAssignment group, List<String> members) {
    var byMachine = new LinkedHashMap<String, String>();
    members.stream()
        .flatMap(node -> map.nodeRecord(node).stream())
        .filter(it -> it.standing().member() || group.hosts().contains(it.member().id()))
        .sorted(Comparator.comparing(NodeRecord::away))
        .forEach(it -> byMachine.putIfAbsent(it.member().machine(), it.member().id()));
    return filledUp(
        map, group, byMachine.values().stream().limit(group.replicas().size()).toList(), Set.of());
  }

  private static Optional<List<String>> filledUp(
      CatalogMap map, GroupAssignment group, List<String> kept, Set<String> silent) {
    var counts = new ReplicaCounts(map, silent);
    var nodes = new ArrayList<>(kept);
    while (nodes.size() < group.replicas().size()) {
      Optional<String> next =
          group.target().stream()
              .filter(node -> map.requireNode(node).usable() && !silent.contains(node))
              .filter(node ->
                  !counts.machinesOf(nodes).contains(map.requireNode(node).member().machine()))
              .findFirst()
              .or(() -> counts.choose(group.group(), nodes, _ -> true));
      if (next.isEmpty()) {
        return Optional.empty();
      }
      nodes.add(next.get());
    }
    return Optional.of(nodes);
  }

  /// Assigns every partition its leader before any gets a follower, so leaders are spread as evenly
  /// as replicas. In each round the partitions with home nodes are assigned first, so that the
  /// others can restore the balance.
  private static List<Step> initialPlacement(
      CatalogMap map, ReplicaCounts counts, List<ShardId> shards) {
    Map<GroupId, List<String>> assigned = new TreeMap<>();
    shards.forEach(shard -> assigned.put(map.groupOf(shard), new ArrayList<>()));
    var order = new ArrayList<>(assigned.entrySet());
    order.sort((a, b) -> counts.homes(b.getKey()).size() - counts.homes(a.getKey()).size());
    for (int round = 0; round < map.config().replicas(); round++) {
      for (var entry : order) {
        List<String> nodes = entry.getValue();
        counts.count(entry.getKey(), nodes, -1);
        nodes.add(
            counts
                .choose(
                    entry.getKey(),
                    nodes,
                    node -> !nodes.isEmpty() || counts.mayLead(entry.getKey(), node))
                .or(() -> counts.choose(entry.getKey(), nodes, _ -> true))
                .orElseThrow());
        counts.count(entry.getKey(), nodes, 1);
      }
    }
    assigned.forEach((group, nodes) -> evenOut(counts, group, nodes));
    return assigned.entrySet().stream().map(it -> new Step(it.getKey(), 0, it.getValue())).toList();
  }

  /// The last partitions to be assigned may already have the emptiest nodes as members, which
  /// leaves an imbalance. Reassigning a follower now is free; later it would require a copy.
  private static void evenOut(ReplicaCounts counts, GroupId group, List<String> nodes) {
    for (int place = 1; place < nodes.size(); place++) {
      String holder = nodes.get(place);
      List<String> others = nodes.stream().filter(node -> !node.equals(holder)).toList();
      Optional<String> emptier = counts.choose(group, others, counts.held(holder) - 2, _ -> true);
      if (emptier.isPresent() && !counts.isHome(group, holder)) {
        counts.count(group, nodes, -1);
        nodes.set(place, emptier.get());
        counts.count(group, nodes, 1);
      }
    }
  }

  /// @throws IllegalArgumentException if one of the node's replicas could not be placed on any
  ///   other machine
  static void requirePlacementWithout(CatalogMap map, String node) {
    var counts = new ReplicaCounts(map);
    for (GroupAssignment held : map.assignmentsOf(node)) {
      List<String> staying = held.target().stream().filter(id -> !id.equals(node)).toList();
      if (held.target().contains(node)
          && staying.size() < map.config().replicas()
          && counts.fitting(held.group(), staying).allMatch(other -> other.id().equals(node))) {
        throw new IllegalArgumentException(
            "no machine can take the place of %s beside %s: add a node first, or free some disk space"
                .formatted(node, staying));
      }
    }
  }
}
