package depot.cluster.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// How many partitions each node is meant to hold and to lead, while a placement is worked out.
final class ReplicaCounts {
  /// For the sake of zones, a node is given up to this many times the mean number of replicas. A
  /// zone that is far smaller than the others would otherwise be overwhelmed.
  private static final int MAX_TIMES_MEAN_HELD = 4;

  /// So many replicas are allowed on any node, however low the mean.
  private static final int ALWAYS_ALLOWED_REPLICAS = 32;

  private final CatalogMap map;

  /// The nodes that may be given a partition, and those that may be given the catalog.
  private final List<Member> dataNodes;

  private final List<Member> catalogNodes;
  private final int maxHeld;
  private final Map<String, Integer> held = new HashMap<>();
  private final Map<String, Integer> heldByMachine = new HashMap<>();
  private final Map<String, Integer> led = new HashMap<>();
  private final Map<Integer, List<Member>> homes = new HashMap<>();

  /// Machines on which a node has been marked away. Their other nodes may be dead too: a node that
  /// holds no replica has no leader to report it silent.
  private final Set<String> suspectMachines;

  ReplicaCounts(CatalogMap map) {
    this(map, Set.of());
  }

  /// @param silent nodes that are given nothing, though they are not marked away
  ReplicaCounts(CatalogMap map, Set<String> silent) {
    this.map = map;
    List<Member> usable = map.membersWith(NodeRole.DATA);
    this.catalogNodes =
        map.nodeRecords().stream()
            .filter(record -> record.usable() && !silent.contains(record.member().id()))
            .map(NodeRecord::member)
            .toList();
    this.dataNodes =
        catalogNodes.stream().filter(node -> node.has(NodeRole.DATA) && hasRoom(node)).toList();
    int mean =
        Math.ceilDiv(map.plannedPartitions() * map.config().replicas(), Math.max(1, usable.size()));
    this.maxHeld = Math.max(ALWAYS_ALLOWED_REPLICAS, MAX_TIMES_MEAN_HELD * mean);
    this.suspectMachines =
        map.nodeRecords().stream()
            .filter(record -> record.away() && record.standing().member())
            .map(record -> record.member().machine())
            .collect(Collectors.toSet());
    for (Member node : usable) {
      node.homes().forEach(home -> homes.computeIfAbsent(home, _ -> new ArrayList<>()).add(node));
    }
    map.assignments().forEach(assignment -> count(assignment.group(), assignment.target(), 1));
  }

  /// Adds a group's nodes to the counts, or with a sign of -1 takes them off.
  void count(int group, List<String> nodes, int sign) {
    if (group != GroupAssignment.CATALOG && !nodes.isEmpty()) {
      for (String node : nodes) {
        held.merge(node, sign, Integer::sum);
        heldByMachine.merge(map.requireNode(node).member().machine(), sign, Integer::sum);
      }
      led.merge(nodes.getFirst(), sign, Integer::sum);
    }
  }

  int held(String node) {
    return held.getOrDefault(node, 0);
  }

  int led(String node) {
    return led.getOrDefault(node, 0);
  }

  /// For each zone that can be given a partition, the replicas on its emptiest node.
  Map<String, Integer> leastHeldByZone() {
    return dataNodes.stream()
        .collect(Collectors.toMap(Member::zone, node -> held(node.id()), Math::min));
  }

  /// The nodes that may be given a replica of the group.
  List<Member> candidates(int group) {
    return group == GroupAssignment.CATALOG ? catalogNodes : dataNodes;
  }

  /// The first placement copies nothing, and must not wait for room.
  private boolean hasRoom(Member node) {
    return !map.formed() || map.requireNode(node.id()).disk() == DiskLevel.AMPLE;
  }

  /// The usable nodes that are home to a partition.
  List<Member> homes(int group) {
    return homes.getOrDefault(group, List.of());
  }

  boolean isHome(int group, String node) {
    return homes(group).stream().anyMatch(home -> home.id().equals(node));
  }

  Set<String> machinesOf(List<String> nodes) {
    var machines = new HashSet<String>();
    nodes.forEach(node -> machines.add(map.requireNode(node).member().machine()));
    return machines;
  }

  /// The nodes that may be given the group, on machines that none of `staying` is on.
  Stream<Member> fitting(int group, List<String> staying) {
    Set<String> taken = machinesOf(staying);
    return candidates(group).stream().filter(node -> !taken.contains(node.machine()));
  }

  /// The best node to hold a group together with `staying`, on a machine that none of them is on,
  /// and in a zone with the fewest of them: a home node, else the node with the fewest replicas, on
  /// the machine with the fewest. Ties are broken by a hash, so a dead node's groups are copied
  /// from many nodes.
  ///
  /// Empty if no node in such a zone is `allowed`: it is better to wait for a busy node than to
  /// copy the group to the wrong zone first.
  Optional<String> choose(int group, List<String> staying, Predicate<String> allowed) {
    boolean catalog = group == GroupAssignment.CATALOG;
    List<Member> beside = map.requireMembers(staying);
    List<Member> homeNodes = homes(group);
    ToIntFunction<Member> zoneRank =
        node ->
            catalog || held(node.id()) < maxHeld || homeNodes.contains(node)
                ? ZoneSpread.countIn(node.zone(), beside)
                : Integer.MAX_VALUE;
    List<Member> fitting = fitting(group, staying).toList();
    int bestRank = fitting.stream().mapToInt(zoneRank).min().orElse(0);
    return fitting.stream()
        .filter(node -> zoneRank.applyAsInt(node) == bestRank && allowed.test(node.id()))
        .min(
            Comparator.<Member, Boolean>comparing(
                    node -> catalog ? !node.has(NodeRole.CATALOG) : !homeNodes.contains(node))
                .thenComparing(node -> suspectMachines.contains(node.machine()))
                .thenComparingInt(node -> held(node.id()))
                .thenComparingInt(node -> heldByMachine.getOrDefault(node.machine(), 0))
                .thenComparingLong(node -> node.saltedHash(group)))
        .map(Member::id);
  }
}
