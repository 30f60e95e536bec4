package depot.cluster.catalog;

import depot.cluster.rpc.GroupId;
import depot.plan.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// The [weight][PartitionWeights] that each node is meant to hold, and how many partitions it is
/// meant to lead, while a placement is worked out.
final class ReplicaCounts {
  /// For the sake of zones, a node is given up to this many times the mean weight. A zone that is
  /// far smaller than the others would otherwise be overwhelmed.
  private static final int MAX_TIMES_MEAN_HELD = 4;

  /// So many replicas are allowed on any node, however low the mean.
  private static final int ALWAYS_ALLOWED_REPLICAS = 32;

  /// A node, with all that [#choose] compares. That looks at every node for every replica, so it
  /// must need no look-up by name.
  private static final class Slot {
    final Member member;
    final int machine;
    final int zone;
    int held;
    int led;

    Slot(Member member, int machine, int zone) {
      this.member = member;
      this.machine = machine;
      this.zone = zone;
    }
  }

  private final CatalogMap map;
  private final PartitionWeights weights;
  private final Map<String, Slot> slots = new HashMap<>();

  /// The nodes that may be given a partition, and those that may be given the catalog.
  private final List<Slot> dataNodes = new ArrayList<>();

  private final List<Slot> catalogNodes = new ArrayList<>();
  private final int maxHeld;
  private final int[] heldByMachine;
  private final Map<Integer, List<Member>> homes = new HashMap<>();

  /// Machines on which a node has been marked away. Their other nodes may be dead too: a node that
  /// holds no replica has no leader to report it silent.
  private final boolean[] suspectMachines;

  ReplicaCounts(CatalogMap map) {
    this(map, Set.of());
  }

  /// @param silent nodes that are given nothing, though they are not marked away
  ReplicaCounts(CatalogMap map, Set<String> silent) {
    this(map, silent, PartitionWeights.EQUAL);
  }

  ReplicaCounts(CatalogMap map, Set<String> silent, PartitionWeights weights) {
    this(map, silent, weights, DiskLevel.AMPLE);
  }

  /// @param fullest the level up to which a node is given replicas
  ReplicaCounts(CatalogMap map, Set<String> silent, PartitionWeights weights, DiskLevel fullest) {
    this.map = map;
    this.weights = weights;
    this.heldByMachine = new int[map.nodeRecords().size()];
    this.suspectMachines = new boolean[heldByMachine.length];
    var machines = new HashMap<String, Integer>();
    var zones = new HashMap<String, Integer>();
    for (NodeRecord record : map.nodeRecords()) {
      Member node = record.member();
      var slot =
          new Slot(
              node,
              machines.computeIfAbsent(node.machine(), _ -> machines.size()),
              zones.computeIfAbsent(node.zone(), _ -> zones.size()));
      slots.put(node.id(), slot);
      suspectMachines[slot.machine] |= record.away() && record.standing().member();
      if (record.usable() && !silent.contains(node.id())) {
        catalogNodes.add(slot);
        if (node.has(NodeRole.DATA) && hasRoom(node, fullest)) {
          dataNodes.add(slot);
        }
      }
    }
    List<Member> usable = map.membersWith(NodeRole.DATA);
    int total = map.plannedShards().stream().map(map::groupOf).mapToInt(weights::of).sum();
    int mean = Math.ceilDiv(total * map.config().replicas(), Math.max(1, usable.size()));
    this.maxHeld = Math.max(ALWAYS_ALLOWED_REPLICAS, MAX_TIMES_MEAN_HELD * mean);
    for (Member node : usable) {
      node.homes().forEach(home -> homes.computeIfAbsent(home, _ -> new ArrayList<>()).add(node));
    }
    map.assignments().forEach(assignment -> count(assignment.group(), assignment.target(), 1));
  }

  private Slot slot(String node) {
    return Objects.requireNonNull(slots.get(node), node);
  }

  /// Adds a group's nodes to the counts, or with a sign of -1 takes them off.
  void count(GroupId group, List<String> nodes, int sign) {
    if (!group.isCatalog() && !nodes.isEmpty()) {
      for (String node : nodes) {
        slot(node).held += sign * weights.of(group);
        heldByMachine[slot(node).machine] += sign * weights.of(group);
      }
      slot(nodes.getFirst()).led += sign;
    }
  }

  int held(String node) {
    return slot(node).held;
  }

  int led(String node) {
    return slot(node).led;
  }

  /// For each zone that can be given a partition, the weight on its emptiest node.
  Map<String, Integer> leastHeldByZone() {
    return dataNodes.stream()
        .collect(Collectors.toMap(node -> node.member.zone(), node -> node.held, Math::min));
  }

  /// The nodes that may be given a replica of the group.
  List<Member> candidates(GroupId group) {
    return slotsFor(group).stream().map(node -> node.member).toList();
  }

  /// The nodes that may take a replica of any shard.
  List<Member> shardCandidates() {
    return dataNodes.stream().map(node -> node.member).toList();
  }

  private List<Slot> slotsFor(GroupId group) {
    return group.isCatalog() ? catalogNodes : dataNodes;
  }

  /// The first placement copies nothing, and must not wait for room.
  private boolean hasRoom(Member node, DiskLevel fullest) {
    return !map.formed() || map.requireNode(node.id()).disk().compareTo(fullest) <= 0;
  }

  /// The usable nodes that are home to a partition. They hold only its first shard.
  List<Member> homes(GroupId group) {
    return map.shardOf(group)
        .filter(ShardId::isRoot)
        .map(shard -> homes.get(shard.partition()))
        .orElse(List.of());
  }

  /// Whether the node suits a group as its leader: for a later shard of a partition that has homes,
  /// it must be in the zone of one.
  boolean mayLead(GroupId group, String node) {
    return map.shardOf(group)
        .filter(shard -> !shard.isRoot())
        .map(shard -> homes.get(shard.partition()))
        .map(all -> all.stream().anyMatch(home -> home.zone().equals(slot(node).member.zone())))
        .orElse(true);
  }

  boolean isHome(GroupId group, String node) {
    return homes(group).stream().anyMatch(home -> home.id().equals(node));
  }

  Set<String> machinesOf(List<String> nodes) {
    var machines = new HashSet<String>();
    nodes.forEach(node -> machines.add(map.requireNode(node).member().machine()));
    return machines;
  }

  /// The nodes that may be given the group, on machines that none of `staying` is on.
  Stream<Member> fitting(GroupId group, List<String> staying) {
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
  Optional<String> choose(GroupId group, List<String> staying, Predicate<String> allowed) {
    return choose(group, staying, Integer.MAX_VALUE, allowed);
  }

  /// @param heldLimit a node that holds more is not allowed either
  Optional<String> choose(
      GroupId group, List<String> staying, int heldLimit, Predicate<String> allowed) {
    Slot[] beside = staying.stream().map(this::slot).toArray(Slot[]::new);
    List<Slot> homeNodes = homes(group).stream().map(home -> slot(home.id())).toList();
    int bestRank = Integer.MAX_VALUE;
    Slot best = null;
    for (Slot node : slotsFor(group)) {
      int inZone = 0;
      boolean fits = true;
      for (Slot other : beside) {
        inZone += other.zone == node.zone ? 1 : 0;
        fits &= other.machine != node.machine;
      }
      int rank =
          group.isCatalog() || node.held < maxHeld || homeNodes.contains(node)
              ? inZone
              : Integer.MAX_VALUE;
      if (!fits || rank > bestRank) {
        continue;
      }
      if (rank < bestRank) {
        bestRank = rank;
        best = null;
      }
      if (node.held <= heldLimit
          && (best == null || isBetter(node, best, group, homeNodes))
          && allowed.test(node.member.id())) {
        best = node;
      }
    }
    return Optional.ofNullable(best).map(node -> node.member.id());
  }

  private boolean isBetter(Slot one, Slot other, GroupId group, List<Slot> homeNodes) {
    if (isPreferred(one, group, homeNodes) != isPreferred(other, group, homeNodes)) {
      return isPreferred(one, group, homeNodes);
    } else if (suspectMachines[one.machine] != suspectMachines[other.machine]) {
      return suspectMachines[other.machine];
    } else if (one.held != other.held) {
      return one.held < other.held;
    } else if (heldByMachine[one.machine] != heldByMachine[other.machine]) {
      return heldByMachine[one.machine] < heldByMachine[other.machine];
    }
    return one.member.saltedHash(group.number()) < other.member.saltedHash(group.number());
  }

  private static boolean isPreferred(Slot node, GroupId group, List<Slot> homeNodes) {
    return group.isCatalog() ? node.member.has(NodeRole.CATALOG) : homeNodes.contains(node);
  }
}
