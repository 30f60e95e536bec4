package depot.cluster.catalog;

import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/// One round of repair and rebalancing. A group changes one replica at a time, and a node takes
/// part in few copies at once. Repairs go first, and may run more copies at once.
final class ReplicaMovePlanner {
  static final int MAX_REPAIRS_PER_NODE = 4;
  static final int MAX_REBALANCES_PER_NODE = 2;

  /// With five members the catalog survives the loss of any two machines, so partial plans can
  /// still be published.
  private static final int TARGET_CATALOG_SIZE = 5;

  private final CatalogMap map;
  private final ReplicaCounts counts;
  private final int leastHeld;
  private final Map<String, Integer> copying = new HashMap<>();
  private final Map<Integer, Step> steps = new HashMap<>();

  ReplicaMovePlanner(CatalogMap map) {
    this.map = map;
    this.counts = new ReplicaCounts(map);
    this.leastHeld = counts.leastHeld();
  }

  List<Step> plan() {
    // A group without a majority cannot change its members, so it must not count against the limits
    // on concurrent copies.
    List<GroupAssignment> withQuorum =
        map.assignments().stream().filter(group -> group.founded() && hasMajority(group)).toList();
    withQuorum.forEach(group -> countCopy(group.replicas(), group.target()));
    forEach(withQuorum, this::cancelStuckMove);
    List<GroupAssignment> stationary =
        withQuorum.stream().filter(group -> !group.moving()).toList();
    forEach(stationary, this::repair);
    forEach(
        stationary.stream().filter(group -> group.group() == GroupAssignment.CATALOG).toList(),
        this::resizeCatalog);
    List<GroupAssignment> healthy =
        stationary.stream()
            .filter(group ->
                group.group() != GroupAssignment.CATALOG && unusableReplica(group).isEmpty())
            .toList();
    forEach(healthy, this::moveToHomeNode);
    forEach(healthy, this::rebalance);
    forEach(healthy, this::spreadLeaders);
    return steps.values().stream().sorted(Comparator.comparingInt(Step::group)).toList();
  }

  private void forEach(
      List<GroupAssignment> groups, Function<GroupAssignment, Optional<List<String>>> rule) {
    for (GroupAssignment group : groups) {
      if (!steps.containsKey(group.group())) {
        rule.apply(group).ifPresent(target -> addStep(group, target));
      }
    }
  }

  private void addStep(GroupAssignment group, List<String> target) {
    counts.count(group.group(), group.target(), -1);
    counts.count(group.group(), target, 1);
    countCopy(group.replicas(), target);
    steps.put(group.group(), new Step(group.group(), group.epoch(), target));
  }

  private void countCopy(List<String> from, List<String> to) {
    from.stream().filter(node -> !to.contains(node)).forEach(this::countCopy);
    to.stream().filter(node -> !from.contains(node)).forEach(this::countCopy);
  }

  private void countCopy(String node) {
    copying.merge(node, 1, Integer::sum);
  }

  private boolean canCopy(String node, int limit) {
    return copying.getOrDefault(node, 0) < limit;
  }

  private boolean hasMajority(GroupAssignment group) {
    long present = group.replicas().stream().filter(node -> !map.requireNode(node).away()).count();
    return 2 * present > group.replicas().size();
  }

  /// Cancels a move whose joining node is no longer usable, since it would never finish.
  private Optional<List<String>> cancelStuckMove(GroupAssignment group) {
    boolean stuck = group.joining().stream().anyMatch(node -> !map.requireNode(node).usable());
    return stuck ? Optional.of(group.replicas()) : Optional.empty();
  }

  /// The replica that most urgently needs to be replaced, if any does.
  private Optional<String> unusableReplica(GroupAssignment group) {
    return group.replicas().reversed().stream()
        .filter(node ->
            !map.requireNode(node).usable()
                || (group.group() != GroupAssignment.CATALOG && !member(node).has(NodeRole.DATA)))
        .min(Comparator.comparing(node -> !map.requireNode(node).away()));
  }

  private Optional<List<String>> repair(GroupAssignment group) {
    return unusableReplica(group)
        .flatMap(leaving ->
            chooseReplacement(group, leaving, MAX_REPAIRS_PER_NODE)
                .map(joining -> replace(group, leaving, joining)));
  }

  /// Grows the catalog, or drops an unusable member that no node can replace: while that member is
  /// listed, the others cannot restart.
  private Optional<List<String>> resizeCatalog(GroupAssignment catalog) {
    int size = catalog.replicas().size();
    Optional<String> unusableReplica = unusableReplica(catalog);
    if (unusableReplica.isPresent()) {
      return unusableReplica
          .filter(leaving ->
              size > map.config().replicas()
                  && chooseReplacement(catalog, leaving, Integer.MAX_VALUE).isEmpty())
          .map(leaving -> without(catalog, leaving));
    }
    long machines =
        map.nodeRecords().stream()
            .filter(NodeRecord::usable)
            .map(it -> it.member().machine())
            .distinct()
            .count();
    if (size >= TARGET_CATALOG_SIZE
        || machines < TARGET_CATALOG_SIZE
        || map.config().replicas() == 1) {
      return Optional.empty();
    }
    return counts
        .choose(
            GroupAssignment.CATALOG,
            catalog.replicas(),
            node -> canCopy(node, MAX_REPAIRS_PER_NODE))
        .map(joining -> Stream.concat(catalog.replicas().stream(), Stream.of(joining)).toList());
  }

  private Optional<List<String>> moveToHomeNode(GroupAssignment group) {
    for (Member home : counts.homes(group.group())) {
      if (!group.replicas().contains(home.id()) && canCopy(home.id(), MAX_REBALANCES_PER_NODE)) {
        Optional<String> leaving =
            replicasAwayFromHome(group).stream()
                .filter(node -> !counts.machinesOf(without(group, node)).contains(home.machine()))
                .findFirst();
        if (leaving.isPresent()) {
          return Optional.of(replace(group, leaving.get(), home.id()));
        }
      }
    }
    return Optional.empty();
  }

  /// Moves a replica only if the counts differ by two or more, so the sum of the squared counts
  /// falls and rebalancing terminates.
  private Optional<List<String>> rebalance(GroupAssignment group) {
    for (String leaving : replicasAwayFromHome(group)) {
      if (counts.held(leaving) >= leastHeld + 2 && canCopy(leaving, MAX_REBALANCES_PER_NODE)) {
        Optional<String> joining =
            chooseReplacement(group, leaving, Integer.MAX_VALUE)
                .filter(node -> counts.held(leaving) >= counts.held(node) + 2)
                .filter(node -> canCopy(node, MAX_REBALANCES_PER_NODE));
        if (joining.isPresent()) {
          return Optional.of(replace(group, leaving, joining.get()));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<List<String>> spreadLeaders(GroupAssignment group) {
    String leader = group.replicas().getFirst();
    if (counts.isHome(group.group(), leader)) {
      return Optional.empty();
    }
    return group.replicas().stream()
        .filter(node -> counts.isHome(group.group(), node))
        .findFirst()
        .or(() ->
            group.replicas().stream()
                .filter(node -> counts.led(leader) >= counts.led(node) + 2)
                .min(Comparator.comparingInt(counts::led)))
        .map(better -> {
          var order = new ArrayList<>(group.replicas());
          Collections.swap(order, 0, order.indexOf(better));
          return order;
        });
  }

  /// The replicas that are not on a home node, starting with the node that holds the most.
  private List<String> replicasAwayFromHome(GroupAssignment group) {
    return group.replicas().stream()
        .filter(node -> !counts.isHome(group.group(), node))
        .sorted(Comparator.comparingInt(counts::held).reversed())
        .toList();
  }

  private Optional<String> chooseReplacement(GroupAssignment group, String leaving, int limit) {
    return counts.choose(
        group.group(),
        without(group, leaving),
        node -> !node.equals(leaving) && canCopy(node, limit));
  }

  private Member member(String node) {
    return map.requireNode(node).member();
  }

  private static List<String> without(GroupAssignment group, String node) {
    return group.replicas().stream().filter(other -> !other.equals(node)).toList();
  }

  private static List<String> replace(GroupAssignment group, String leaving, String joining) {
    return group.replicas().stream().map(node -> node.equals(leaving) ? joining : node).toList();
  }
}
