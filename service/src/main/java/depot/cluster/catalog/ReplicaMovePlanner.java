package depot.cluster.catalog;

import depot.cluster.catalog.MapChange.Aim.Step;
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
/// part in few copies at once. Repairs go first, and have more room.
final class ReplicaMovePlanner {
  static final int REPAIRS_INTO_A_NODE = 4;
  static final int REBALANCES_AT_A_NODE = 2;

  /// So that the catalog outlasts any two machines, and with it partial plans.
  private static final int BEST_CATALOG_SIZE = 5;

  private final CatalogMap map;
  private final ReplicaCounts loads;
  private final int leastHeld;
  private final Map<String, Integer> copying = new HashMap<>();
  private final Map<Integer, Step> steps = new HashMap<>();

  ReplicaMovePlanner(CatalogMap map) {
    this.map = map;
    this.loads = new ReplicaCounts(map);
    this.leastHeld = loads.leastHeld();
  }

  List<Step> plan() {
    // A group without a majority can change nothing, and must not use up others' room.
    List<GroupAssignment> able =
        map.assignments().stream().filter(group -> group.founded() && hasMajority(group)).toList();
    able.forEach(group -> occupy(group.replicas(), group.target()));
    forEach(able, this::callOff);
    List<GroupAssignment> still = able.stream().filter(group -> !group.moving()).toList();
    forEach(still, this::repair);
    forEach(
        still.stream().filter(group -> group.group() == GroupAssignment.CATALOG).toList(),
        this::resizeCatalog);
    List<GroupAssignment> sound =
        still.stream()
            .filter(group -> group.group() != GroupAssignment.CATALOG && unfit(group).isEmpty())
            .toList();
    forEach(sound, this::bringHome);
    forEach(sound, this::rebalance);
    forEach(sound, this::spreadLeaders);
    return steps.values().stream().sorted(Comparator.comparingInt(Step::group)).toList();
  }

  private void forEach(
      List<GroupAssignment> groups, Function<GroupAssignment, Optional<List<String>>> rule) {
    for (GroupAssignment group : groups) {
      if (!steps.containsKey(group.group())) {
        rule.apply(group).ifPresent(target -> aim(group, target));
      }
    }
  }

  private void aim(GroupAssignment group, List<String> target) {
    loads.count(group.group(), group.target(), -1);
    loads.count(group.group(), target, 1);
    occupy(group.replicas(), target);
    steps.put(group.group(), new Step(group.group(), group.epoch(), target));
  }

  private void occupy(List<String> from, List<String> to) {
    from.stream().filter(node -> !to.contains(node)).forEach(this::occupy);
    to.stream().filter(node -> !from.contains(node)).forEach(this::occupy);
  }

  private void occupy(String node) {
    copying.merge(node, 1, Integer::sum);
  }

  private boolean hasRoom(String node, int limit) {
    return copying.getOrDefault(node, 0) < limit;
  }

  private boolean hasMajority(GroupAssignment group) {
    long present = group.replicas().stream().filter(node -> !map.enrolled(node).away()).count();
    return 2 * present > group.replicas().size();
  }

  /// A move whose newcomer has gone would never end.
  private Optional<List<String>> callOff(GroupAssignment group) {
    boolean doomed = group.joining().stream().anyMatch(node -> !map.enrolled(node).usable());
    return doomed ? Optional.of(group.replicas()) : Optional.empty();
  }

  /// The replica that most needs to go, if any does.
  private Optional<String> unfit(GroupAssignment group) {
    return group.replicas().reversed().stream()
        .filter(node ->
            !map.enrolled(node).usable()
                || (group.group() != GroupAssignment.CATALOG && !member(node).has(NodeRole.DATA)))
        .min(Comparator.comparing(node -> !map.enrolled(node).away()));
  }

  private Optional<List<String>> repair(GroupAssignment group) {
    return unfit(group)
        .flatMap(leaving ->
            newcomer(group, leaving, REPAIRS_INTO_A_NODE)
                .map(joining -> replace(group, leaving, joining)));
  }

  /// A member that nobody can replace is dropped: while it is listed, the others cannot restart.
  private Optional<List<String>> resizeCatalog(GroupAssignment catalog) {
    int size = catalog.replicas().size();
    Optional<String> unfit = unfit(catalog);
    if (unfit.isPresent()) {
      return unfit
          .filter(leaving ->
              size > map.charter().replicas()
                  && newcomer(catalog, leaving, Integer.MAX_VALUE).isEmpty())
          .map(leaving -> without(catalog, leaving));
    }
    long machines =
        map.enrolments().stream()
            .filter(NodeRecord::usable)
            .map(it -> it.member().machine())
            .distinct()
            .count();
    if (size >= BEST_CATALOG_SIZE
        || machines < BEST_CATALOG_SIZE
        || map.charter().replicas() == 1) {
      return Optional.empty();
    }
    return loads
        .choose(
            GroupAssignment.CATALOG, catalog.replicas(), node -> hasRoom(node, REPAIRS_INTO_A_NODE))
        .map(joining -> Stream.concat(catalog.replicas().stream(), Stream.of(joining)).toList());
  }

  private Optional<List<String>> bringHome(GroupAssignment group) {
    for (Member home : loads.homes(group.group())) {
      if (!group.replicas().contains(home.id()) && hasRoom(home.id(), REBALANCES_AT_A_NODE)) {
        Optional<String> leaving =
            guests(group).stream()
                .filter(node -> !loads.machinesOf(without(group, node)).contains(home.machine()))
                .findFirst();
        if (leaving.isPresent()) {
          return Optional.of(replace(group, leaving.get(), home.id()));
        }
      }
    }
    return Optional.empty();
  }

  /// Only a gap of two or more is closed, so the sum of squared loads falls and this ends.
  private Optional<List<String>> rebalance(GroupAssignment group) {
    for (String leaving : guests(group)) {
      if (loads.held(leaving) >= leastHeld + 2 && hasRoom(leaving, REBALANCES_AT_A_NODE)) {
        Optional<String> joining =
            newcomer(group, leaving, Integer.MAX_VALUE)
                .filter(node -> loads.held(leaving) >= loads.held(node) + 2)
                .filter(node -> hasRoom(node, REBALANCES_AT_A_NODE));
        if (joining.isPresent()) {
          return Optional.of(replace(group, leaving, joining.get()));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<List<String>> spreadLeaders(GroupAssignment group) {
    String leader = group.replicas().getFirst();
    if (loads.isHome(group.group(), leader)) {
      return Optional.empty();
    }
    return group.replicas().stream()
        .filter(node -> loads.isHome(group.group(), node))
        .findFirst()
        .or(() ->
            group.replicas().stream()
                .filter(node -> loads.led(leader) >= loads.led(node) + 2)
                .min(Comparator.comparingInt(loads::led)))
        .map(better -> {
          var order = new ArrayList<>(group.replicas());
          Collections.swap(order, 0, order.indexOf(better));
          return order;
        });
  }

  /// The replicas that are not at home, the most loaded first.
  private List<String> guests(GroupAssignment group) {
    return group.replicas().stream()
        .filter(node -> !loads.isHome(group.group(), node))
        .sorted(Comparator.comparingInt(loads::held).reversed())
        .toList();
  }

  private Optional<String> newcomer(GroupAssignment group, String leaving, int limit) {
    return loads.choose(
        group.group(),
        without(group, leaving),
        node -> !node.equals(leaving) && hasRoom(node, limit));
  }

  private Member member(String node) {
    return map.enrolled(node).member();
  }

  private static List<String> without(GroupAssignment group, String node) {
    return group.replicas().stream().filter(other -> !other.equals(node)).toList();
  }

  private static List<String> replace(GroupAssignment group, String leaving, String joining) {
    return group.replicas().stream().map(node -> node.equals(leaving) ? joining : node).toList();
  }
}
