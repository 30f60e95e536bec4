package depot.cluster.catalog;

import depot.cluster.catalog.MapChange.PlaceGroups.Step;
import depot.cluster.rpc.GroupId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/// One round of repair and rebalancing. A group changes one replica at a time, and a node takes
/// part in few copies at once. Repairs go first, and may run more copies at once.
///
/// Only a repair or a full disk may worsen a group's spread over zones, and only if there is no
/// other place. See journal/decisions/zones.md.
final class ReplicaMovePlanner {
  static final int MAX_REPAIRS_PER_NODE = 4;
  static final int MAX_REBALANCES_PER_NODE = 2;

  /// In the whole cluster, of moves that change a partition's spread over zones. The loss of a zone
  /// and its return would otherwise each copy a third of all the data at once. A larger cluster may
  /// have one for every two machines that take replicas.
  static final int MIN_SPREAD_LIMIT = 32;

  /// With five members the catalog survives the loss of any two machines, so partial plans can
  /// still be published.
  private static final int TARGET_CATALOG_SIZE = 5;

  /// Four members still commit on three disks. A catalog that has had five goes below that only if
  /// the operator takes away one of its last four machines.
  private static final int MIN_SHRUNK_CATALOG_SIZE = 4;

  private final CatalogMap map;
  private final Set<String> stuckNewcomers;
  private final Set<String> flapping;
  private final Set<String> awaited;
  private final PartitionWeights weights;
  private final long spreadLimit;
  private final ReplicaCounts counts;
  private final Map<String, Integer> leastHeldByZone;
  private final ZoneSpread dataZones;
  private final Map<String, Integer> copying = new HashMap<>();
  private final Map<GroupId, Step> steps = new HashMap<>();
  private int spreadChanges;

  ReplicaMovePlanner(
      CatalogMap map,
      Set<String> silent,
      Set<String> stuckNewcomers,
      Set<String> flapping,
      Set<String> awaited,
      PartitionWeights weights) {
    this.weights = weights;
    this.awaited = awaited;
    this.map = map;
    this.stuckNewcomers = stuckNewcomers;
    this.flapping = flapping;
    var avoided = new HashSet<>(silent);
    avoided.addAll(stuckNewcomers);
    this.counts = new ReplicaCounts(map, avoided, weights);
    this.leastHeldByZone = counts.leastHeldByZone();
    this.dataZones = new ZoneSpread(counts.shardCandidates());
    this.spreadLimit =
        Math.max(
            MIN_SPREAD_LIMIT,
            counts.shardCandidates().stream().map(Member::machine).distinct().count() / 2);
  }

  List<Step> plan() {
    // A group without a majority cannot change its members, so it must not count against the limits
    // on concurrent copies.
    List<GroupAssignment> withQuorum =
        map.assignments().stream()
            .filter(group -> group.founded() && hasMajority(map, group))
            .toList();
    withQuorum.forEach(group -> countCopy(group.replicas(), group.target()));
    forEach(withQuorum, this::cancelStuckMove);
    forEach(withQuorum, this::cancelNeedlessMove);
    forEach(withQuorum, this::cancelRepairOfReturnedNode);
    List<GroupAssignment> stationary =
        withQuorum.stream().filter(group -> !group.moving()).toList();
    forEach(stationary, this::repair);
    forEach(
        stationary.stream().filter(group -> group.group().isCatalog()).toList(),
        this::resizeCatalog);
    List<GroupAssignment> healthy =
        stationary.stream()
            .filter(group -> !group.group().isCatalog() && unusableReplica(group).isEmpty())
            .toList();
    forEach(healthy, this::leaveFullDisk);
    forEach(
        stationary.stream().filter(group -> unusableReplica(group).isEmpty()).toList(),
        this::spreadOverZones);
    forEach(stationary, this::moveCatalogToReservedNode);
    forEach(healthy, this::moveToHomeNode);
    if (weights.complete()) {
      forEach(healthy, this::rebalance);
    }
    forEach(healthy, this::spreadLeaders);
    return steps.values().stream().sorted(Comparator.comparing(Step::group)).toList();
  }

  private void forEach(
      List<GroupAssignment> groups, Function<GroupAssignment, Optional<List<String>>> rule) {
    for (GroupAssignment group : groups) {
      if (!steps.containsKey(group.group())) {
        rule.apply(group)
            .filter(target -> withinSpreadLimit(group, target))
            .ifPresent(target -> addStep(group, target));
      }
    }
  }

  private boolean withinSpreadLimit(GroupAssignment group, List<String> target) {
    return spreadChanges < spreadLimit
        || group.group().isCatalog()
        || addedCrowding(group.replicas(), target) == 0;
  }

  private long addedCrowding(List<String> from, List<String> to) {
    return ZoneSpread.crowding(map.requireMembers(to))
        - ZoneSpread.crowding(map.requireMembers(from));
  }

  private void addStep(GroupAssignment group, List<String> target) {
    counts.count(group.group(), group.target(), -1);
    counts.count(group.group(), target, 1);
    countCopy(group.replicas(), target);
    steps.put(group.group(), new Step(group.group(), group.epoch(), target));
  }

  private void countCopy(List<String> from, List<String> to) {
    if (from.size() == to.size() && addedCrowding(from, to) != 0) {
      spreadChanges++;
    }
    from.stream().filter(node -> !to.contains(node)).forEach(this::countCopy);
    to.stream().filter(node -> !from.contains(node)).forEach(this::countCopy);
  }

  private void countCopy(String node) {
    copying.merge(node, 1, Integer::sum);
  }

  private boolean canCopy(String node, int limit) {
    return copying.getOrDefault(node, 0) < limit;
  }

  /// The catalog has one whenever a step can be committed, since it drops silent members itself.
  static boolean hasMajority(CatalogMap map, GroupAssignment group) {
    long present = group.replicas().stream().filter(node -> !map.requireNode(node).away()).count();
    return group.group().isCatalog() || 2 * present > group.replicas().size();
  }

  /// Cancels a move whose joining node is no longer usable or is stuck, since it would never
  /// finish. Nor may a working member be able to leave the catalog before one that is away has been
  /// replaced.
  private Optional<List<String>> cancelStuckMove(GroupAssignment group) {
    boolean stuck =
        group.joining().stream()
            .anyMatch(node -> !map.requireNode(node).usable() || stuckNewcomers.contains(node));
    boolean premature =
        group.group().isCatalog()
            && group.leaving().stream().anyMatch(node -> !map.requireNode(node).away())
            && group.target().stream().anyMatch(node -> map.requireNode(node).away());
    return stuck || premature ? Optional.of(group.replicas()) : Optional.empty();
  }

  /// Cancels a move to a worse zone once the node that it replaces is back. A rebuild goes on.
  private Optional<List<String>> cancelNeedlessMove(GroupAssignment group) {
    boolean needless =
        group.leaving().size() == 1
            && addedCrowding(group.replicas(), group.target()) > 0
            && unusableReplica(group).isEmpty()
            && group.leaving().stream()
                .allMatch(node -> map.requireNode(node).disk() == DiskLevel.AMPLE);
    return needless ? Optional.of(group.replicas()) : Optional.empty();
  }

  /// The node would otherwise lose its replica, and then be given another to restore the balance.
  /// It has returned if its record is newer than the move. A rebuild, which replaces two, goes on.
  private Optional<List<String>> cancelRepairOfReturnedNode(GroupAssignment group) {
    if (group.leaving().size() != 1) {
      return Optional.empty();
    }
    NodeRecord leaving = map.requireNode(group.leaving().getFirst());
    boolean returned =
        leaving.epoch() > group.epoch()
            && leaving.disk() == DiskLevel.AMPLE
            && !flapping.contains(leaving.member().id())
            && unusableReplica(group).isEmpty();
    return returned ? Optional.of(group.replicas()) : Optional.empty();
  }

  /// The replica that most urgently needs to be replaced, if any does.
  private Optional<String> unusableReplica(GroupAssignment group) {
    return group.replicas().reversed().stream()
        .filter(node ->
            !map.requireNode(node).usable()
                || (!group.group().isCatalog() && !member(node).has(NodeRole.DATA)))
        .min(Comparator.comparing(node -> !map.requireNode(node).away()));
  }

  private Optional<List<String>> repair(GroupAssignment group) {
    return unusableReplica(group)
        .filter(leaving -> group.group().isCatalog() || !awaited.contains(leaving))
        .flatMap(leaving ->
            chooseReplacement(group, leaving, MAX_REPAIRS_PER_NODE)
                .map(joining -> replace(group, leaving, joining)));
  }

  /// Grows the catalog, or drops an unusable member that no node can replace: while that member is
  /// listed, the others cannot restart.
  private Optional<List<String>> resizeCatalog(GroupAssignment catalog) {
    int size = catalog.replicas().size();
    int minSize = map.config().replicas() == 1 ? 1 : MIN_SHRUNK_CATALOG_SIZE;
    Optional<String> unusableReplica = unusableReplica(catalog);
    if (unusableReplica.isPresent()) {
      // One that is only away must not keep a lost one listed.
      Stream<String> lost =
          catalog.replicas().stream().filter(node -> !map.requireNode(node).standing().member());
      return lost.findFirst()
          .or(() -> unusableReplica)
          .filter(leaving ->
              size
                      > (map.requireNode(leaving).standing() == NodeState.ACTIVE
                          ? minSize
                          : map.config().replicas())
                  && chooseReplacement(catalog, leaving, Integer.MAX_VALUE).isEmpty())
          .map(leaving -> without(catalog, leaving));
    }
    if (!zonesAllowTargetCatalog()) {
      return size > (mayHaveHadFive(catalog) ? minSize : map.config().replicas())
          ? Optional.of(without(catalog, mostCrowded(catalog)))
          : Optional.empty();
    }
    if (size >= sizeToGrowTo() || map.config().replicas() == 1) {
      return Optional.empty();
    }
    return counts
        .choose(GroupId.CATALOG, catalog.replicas(), node -> canCopy(node, MAX_REPAIRS_PER_NODE))
        .map(joining -> Stream.concat(catalog.replicas().stream(), Stream.of(joining)).toList());
  }

  /// One that never had five members never promised to commit on three disks, so its zones come
  /// first. The map proves that only if the cluster is too small, or the seeds are still the
  /// members.
  private boolean mayHaveHadFive(GroupAssignment catalog) {
    boolean fewerSeeds = catalog.epoch() == 1 && catalog.replicas().size() < TARGET_CATALOG_SIZE;
    return !fewerSeeds && countMachines(_ -> true) >= TARGET_CATALOG_SIZE;
  }

  /// Records are never deleted, so they show whether the cluster has had five machines. If so, a
  /// catalog that went down to three while a machine was away has four again once that is back.
  private long sizeToGrowTo() {
    long usable = Math.min(countMachines(NodeRecord::usable), TARGET_CATALOG_SIZE);
    return countMachines(_ -> true) >= TARGET_CATALOG_SIZE ? usable : 0;
  }

  private long countMachines(Predicate<NodeRecord> counted) {
    return map.nodeRecords().stream()
        .filter(counted)
        .map(it -> it.member().machine())
        .distinct()
        .count();
  }

  /// With three zones or more, the catalog must outlast the loss of any one. If the zones are so
  /// uneven that one would hold three of five members, three members do that and five do not.
  private boolean zonesAllowTargetCatalog() {
    var zones = ZoneSpread.ofActive(map, _ -> true);
    return zones.zones().size() < 3
        || zones.capacity(TARGET_CATALOG_SIZE / 2) >= TARGET_CATALOG_SIZE;
  }

  /// One replica at a time, since the first to leave may free enough.
  private Optional<List<String>> leaveFullDisk(GroupAssignment group) {
    return group.replicas().stream()
        .filter(node -> map.requireNode(node).disk() == DiskLevel.FULL && canCopy(node, 1))
        .findFirst()
        .flatMap(leaving ->
            chooseReplacement(group, leaving, MAX_REBALANCES_PER_NODE)
                .map(joining -> replace(group, leaving, joining)));
  }

  /// Moves a replica out of the zone that has the most.
  private Optional<List<String>> spreadOverZones(GroupAssignment group) {
    List<Member> holders = map.requireMembers(group.replicas());
    boolean catalog = group.group().isCatalog();
    ZoneSpread zones = catalog ? new ZoneSpread(counts.candidates(group.group())) : dataZones;
    if (!zones.canImprove(holders) || (!catalog && spreadChanges >= spreadLimit)) {
      return Optional.empty();
    }
    String leaving = mostCrowded(group);
    return chooseReplacement(group, leaving, MAX_REPAIRS_PER_NODE)
        .map(joining -> replace(group, leaving, joining))
        .filter(target -> addedCrowding(group.replicas(), target) < 0);
  }

  /// A replica in the zone that has the most: not on a home node if possible, and on the fullest.
  private String mostCrowded(GroupAssignment group) {
    List<Member> holders = map.requireMembers(group.replicas());
    return Collections.max(
            holders.reversed(),
            Comparator.<Member>comparingInt(node -> ZoneSpread.countIn(node.zone(), holders))
                .thenComparing(node -> !counts.isHome(group.group(), node.id()))
                .thenComparingInt(node -> counts.held(node.id())))
        .id();
  }

  private Optional<List<String>> moveCatalogToReservedNode(GroupAssignment group) {
    if (!group.group().isCatalog() || unusableReplica(group).isPresent()) {
      return Optional.empty();
    }
    return moveToOneOf(
        counts.candidates(group.group()).stream()
            .filter(node -> node.reservedForCatalog() && !flapping.contains(node.id()))
            .toList(),
        group,
        () -> group.replicas().stream().filter(it -> !member(it).reservedForCatalog()).toList());
  }

  private Optional<List<String>> moveToHomeNode(GroupAssignment group) {
    return moveToOneOf(counts.homes(group.group()), group, () -> replicasAwayFromHome(group));
  }

  private Optional<List<String>> moveToOneOf(
      List<Member> homes, GroupAssignment group, Supplier<List<String>> mayLeave) {
    for (Member home : homes) {
      if (!group.replicas().contains(home.id())
          && canCopy(home.id(), MAX_REBALANCES_PER_NODE)
          && counts.candidates(group.group()).contains(home)) {
        Optional<String> leaving =
            mayLeave.get().stream()
                .filter(node -> !counts.machinesOf(without(group, node)).contains(home.machine()))
                .filter(
                    node -> addedCrowding(group.replicas(), replace(group, node, home.id())) <= 0)
                .findFirst();
        if (leaving.isPresent()) {
          return Optional.of(replace(group, leaving.get(), home.id()));
        }
      }
    }
    return Optional.empty();
  }

  private Optional<List<String>> rebalance(GroupAssignment group) {
    int difference = weights.differenceToMove(group.group());
    for (String leaving : replicasAwayFromHome(group)) {
      if (counts.held(leaving) >= leastHeldInPlaceOf(group, leaving) + difference
          && canCopy(leaving, MAX_REBALANCES_PER_NODE)) {
        Optional<String> joining =
            chooseReplacement(group, leaving, Integer.MAX_VALUE)
                .filter(node -> counts.held(leaving) >= counts.held(node) + difference)
                .filter(node -> addedCrowding(group.replicas(), replace(group, leaving, node)) <= 0)
                .filter(node -> canCopy(node, MAX_REBALANCES_PER_NODE));
        if (joining.isPresent()) {
          return Optional.of(replace(group, leaving, joining.get()));
        }
      }
    }
    return Optional.empty();
  }

  /// The weight on the emptiest node of the zones to which this one could move without harm.
  private long leastHeldInPlaceOf(GroupAssignment group, String leaving) {
    List<Member> staying = map.requireMembers(without(group, leaving));
    int beside = ZoneSpread.countIn(member(leaving).zone(), staying);
    return leastHeldByZone.entrySet().stream()
        .filter(zone -> ZoneSpread.countIn(zone.getKey(), staying) <= beside)
        .mapToInt(Map.Entry::getValue)
        .min()
        .orElse(Integer.MAX_VALUE);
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
                .filter(node -> counts.mayLead(group.group(), node))
                .filter(node ->
                    !counts.mayLead(group.group(), leader)
                        || counts.led(leader) >= counts.led(node) + 2)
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
