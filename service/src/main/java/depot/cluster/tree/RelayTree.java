package depot.cluster.tree;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/// The fixed routes of a large cluster. They follow from the members alone, so every planner and
/// every query uses the same few links, whichever shards it asks. A new link costs a handshake,
/// which is far more work than a call. See journal/decisions/fixed-relays.md.
///
/// A zone's data nodes form a heap in order of name, with `fanIn` nodes at its top. Its last node,
/// which has no children, is its gateway: a request from another zone crosses to it once.
final class RelayTree {
  /// Up to this many nodes can all keep links to each other, and need no relay without a task.
  static final int MAX_NODES_WITHOUT = 32;

  /// Nodes whose maps differ could pass a task round in a circle.
  private static final int MAX_RELAYS = 8;

  private record Place(String zone, List<String> heap, int index) {}

  final long epoch;
  private final int fanIn;
  private final Map<String, Place> places = new HashMap<>();

  RelayTree(ClusterMap map, int fanIn) {
    this.epoch = map.epoch();
    this.fanIn = fanIn;
    var heaps = new HashMap<String, List<String>>();
    var zones = new TreeMap<String, String>();
    map.membersWith(NodeRole.DATA).forEach(member -> zones.put(member.id(), member.zone()));
    zones.forEach((node, zone) -> {
      List<String> heap = heaps.computeIfAbsent(zone, _ -> new ArrayList<>());
      places.put(node, new Place(zone, heap, heap.size()));
      heap.add(node);
    });
  }

  boolean isNeeded() {
    return places.size() > MAX_NODES_WITHOUT;
  }

  /// Sends each task towards its first node.
  ///
  /// @param avoids whether a task must not pass through a node. The caller then takes its place
  List<TreeBranch> split(
      List<PartitionTask> tasks,
      Member self,
      int depth,
      BiPredicate<PartitionTask, String> avoids) {
    var byNext = new TreeMap<String, List<PartitionTask>>();
    for (PartitionTask task : tasks) {
      String next = nextHop(task.nodes().getFirst(), self, depth, node -> avoids.test(task, node));
      byNext.computeIfAbsent(next, _ -> new ArrayList<>()).add(task);
    }
    var branches = new ArrayList<TreeBranch>();
    byNext.forEach((next, own) ->
        branches.add(
            own.stream().allMatch(task -> task.nodes().getFirst().equals(next))
                ? TreeBranch.leaf(next, own)
                : new TreeBranch(next, own, false)));
    return branches;
  }

  private String nextHop(String target, Member self, int depth, Predicate<String> avoided) {
    Place place = places.get(target);
    if (place == null || depth >= MAX_RELAYS) {
      return target;
    }
    if (!place.zone().equals(self.zone())) {
      return depth > 0
          ? target
          : place.heap().reversed().stream().filter(avoided.negate()).findFirst().orElse(target);
    }
    String next = target;
    for (int at = place.index(); at >= fanIn; ) {
      at = at / fanIn - 1;
      String relay = place.heap().get(at);
      if (relay.equals(self.id())) {
        return next;
      }
      next = avoided.test(relay) ? next : relay;
    }
    // Below the root and the gateway, this is a second choice outside the node's own subtree.
    return depth <= 1 ? next : target;
  }
}
