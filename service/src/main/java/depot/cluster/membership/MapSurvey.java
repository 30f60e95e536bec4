package depot.cluster.membership;

import depot.cluster.catalog.CatalogMap;
import depot.cluster.catalog.GroupAssignment;
import depot.cluster.catalog.MapCache;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import depot.cluster.rpc.GroupId;
import depot.raft.RecordedMembers;
import depot.runtime.Threads;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/// Finds the members that the catalog has recorded, for the start of a group that has no witness.
///
/// This node's map may be as old as its disk, and the catalog itself may be waiting to start. A
/// group of three commits on two disks, so it relies on the map only once this process has had that
/// confirmed, or has exchanged maps with every node to which the group can have moved. A partition
/// that needs the catalog anyway asks only that, or each node would call every other.
final class MapSurvey {
  private static final int GROUP_SIZE = 3;

  private final MapCache cache;
  private final AddressAnnouncements announcements;
  private final Supplier<List<String>> declaredLost;
  private final Set<String> heard = ConcurrentHashMap.newKeySet();
  private final Set<String> tried = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean exchanging = new AtomicBoolean();
  private final AtomicBoolean confirming = new AtomicBoolean();
  private volatile boolean confirmed;

  MapSurvey(
      MapCache cache, AddressAnnouncements announcements, Supplier<List<String>> declaredLost) {
    this.cache = cache;
    this.announcements = announcements;
    this.declaredLost = declaredLost;
    heard.add(cache.self().id());
  }

  /// Never blocks. While any node is unheard, each call has it asked again.
  RecordedMembers membersOf(GroupId id) {
    // Read before the map, which then has all that they told.
    Set<String> answered = Set.copyOf(heard);
    boolean current = confirmed;
    CatalogMap map = cache.map();
    GroupAssignment group = map.assignment(id).orElseThrow();
    List<String> lost = declaredLost.get();
    List<String> unheard;
    if (current || group.replicas().size() != GROUP_SIZE) {
      unheard = List.of();
    } else if (!id.isCatalog() && PartitionFences.switchIsDue(map, id)) {
      unheard = List.of("the catalog");
    } else {
      unheard =
          map.members().stream()
              .filter(node -> !answered.contains(node.id()) && !lost.contains(node.id()))
              .filter(node -> !tried.contains(node.id()) || isAwaited(map, group, node))
              .map(Member::id)
              .toList();
      if (!unheard.isEmpty()) {
        inBackground(exchanging, this::exchangeMaps);
      }
    }
    if (!unheard.isEmpty()) {
      inBackground(confirming, this::confirm);
    }
    // The catalog drops a dead member before it records that.
    List<String> gone = id.isCatalog() ? group.leaving() : List.of();
    List<String> members = group.replicas().stream().filter(it -> !gone.contains(it)).toList();
    return new RecordedMembers(LocalReplicas.peers(map, members), unheard);
  }

  /// Whether a silent node is waited for. A cluster of five machines must start beside one, and so
  /// must any that has replaced or drained it. The start itself decides about the group's members.
  private static boolean isAwaited(CatalogMap map, GroupAssignment group, Member node) {
    return !group.replicas().contains(node.id())
        && (node.has(NodeRole.DATA) || (group.group().isCatalog() && node.has(NodeRole.CATALOG)))
        && map.requireNode(node.id()).usable()
        && !PartitionFences.hasMachinesEnough(map);
  }

  private void exchangeMaps() {
    BoundedFanOut.map(
        cache.map().members().stream().filter(node -> !heard.contains(node.id())).toList(),
        node ->
            (cache.exchange(announcements.actual(node).endpoint()) ? heard : tried).add(node.id()));
  }

  private void confirm() {
    if (cache.confirmPartitions()) {
      confirmed = true;
    }
  }

  private static void inBackground(AtomicBoolean running, Runnable task) {
    if (running.compareAndSet(false, true)) {
      Threads.virtual("surveying-maps")
          .start(() -> {
            try {
              task.run();
            } finally {
              running.set(false);
            }
          });
    }
  }
}
