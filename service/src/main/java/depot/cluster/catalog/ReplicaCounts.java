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
import java.util.stream.Collectors;

/// How many partitions each node is meant to hold and to lead, while a placement is worked out.
final class ReplicaCounts {
  private final CatalogMap map;
  private final List<Member> dataNodes;
  private final Map<String, Integer> held = new HashMap<>();
  private final Map<String, Integer> heldByMachine = new HashMap<>();
  private final Map<String, Integer> led = new HashMap<>();
  private final Map<Integer, List<Member>> homes = new HashMap<>();

  /// Machines on which a node has been marked away. Their other nodes may be dead too: a node that
  /// holds no replica has no leader to report it silent.
  private final Set<String> suspectMachines;

  ReplicaCounts(CatalogMap map) {
    this.map = map;
    this.dataNodes = map.membersWith(NodeRole.DATA);
    this.suspectMachines =
        map.nodeRecords().stream()
            .filter(record -> record.away() && record.standing().member())
            .map(record -> record.member().machine())
            .collect(Collectors.toSet());
    for (Member node : dataNodes) {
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

  int leastHeld() {
    return dataNodes.stream().mapToInt(node -> held(node.id())).min().orElse(0);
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

  /// The best node to hold a group together with `staying`, on a machine that none of them is on: a
  /// home node, else the node with the fewest replicas, on the machine with the fewest. Ties are
  /// broken by a hash, so a dead node's groups are copied from many nodes.
  Optional<String> choose(int group, List<String> staying, Predicate<String> allowed) {
    Set<String> taken = machinesOf(staying);
    Predicate<Member> fits = node -> !taken.contains(node.machine()) && allowed.test(node.id());
    Comparator<Member> lightest =
        Comparator.<Member, Boolean>comparing(node -> suspectMachines.contains(node.machine()))
            .thenComparingInt(node -> held(node.id()))
            .thenComparingInt(node -> heldByMachine.getOrDefault(node.machine(), 0))
            .thenComparingLong(node -> node.saltedHash(group));
    if (group == GroupAssignment.CATALOG) {
      return map.nodeRecords().stream()
          .filter(NodeRecord::usable)
          .map(NodeRecord::member)
          .filter(fits)
          .min(
              Comparator.<Member, Boolean>comparing(node -> !node.has(NodeRole.CATALOG))
                  .thenComparing(lightest))
          .map(Member::id);
    }
    return homes(group).stream()
        .filter(fits)
        .min(lightest)
        .or(() -> dataNodes.stream().filter(fits).min(lightest))
        .map(Member::id);
  }
}
