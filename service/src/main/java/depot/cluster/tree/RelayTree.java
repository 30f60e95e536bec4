package depot.cluster.tree;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Member;
import depot.cluster.catalog.NodeRole;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/// The fixed routes of a large cluster. They follow from the members alone, so every planner and
/// every query uses the same few links, whichever shards it asks. A new link costs a handshake,
/// which is far more work than a call. See journal/decisions/fixed-relays.md.
///
/// A zone's data nodes form a heap, with `fanIn` nodes at its top, which the root calls. Each
/// machine's first node comes before any machine's second, so that relays do not share a machine.
final class RelayTree {
  /// Up to this many nodes can all keep links to each other, and need no relay without a task.
  static final int MAX_NODES_WITHOUT = 32;

  /// Nodes whose maps differ could pass a task round in a circle.
  private static final int MAX_RELAYS = 8;

  private record Place(String zone, List<String> heap, int index) {}

  final long epoch;

  /// Below format level 8 a root may have other heaps, and send all its tasks for a zone to the
  /// last node of that. So any node must be ready to pass on tasks outside its own subtree.
  final boolean allShareTheseRoutes;

  private final int fanIn;
  private final Map<String, Place> places = new HashMap<>();
  private final Map<String, List<String>> heaps = new TreeMap<>();

  RelayTree(ClusterMap map, int fanIn) {
    this.epoch = map.epoch();
    this.allShareTheseRoutes = map.formatLevel() >= FormatLevels.RELEASE_0_5;
    this.fanIn = fanIn;
    var ranks = new HashMap<String, Integer>();
    var seen = new HashMap<String, Integer>();
    var nodes = new ArrayList<>(map.membersWith(NodeRole.DATA));
    nodes.sort(Comparator.comparing(Member::id));
    nodes.forEach(node -> ranks.put(node.id(), seen.merge(node.machine(), 1, Integer::sum)));
    nodes.sort(Comparator.comparingInt(node -> ranks.getOrDefault(node.id(), 0)));
    for (Member node : nodes) {
      List<String> heap = heaps.computeIfAbsent(node.zone(), _ -> new ArrayList<>());
      places.put(node.id(), new Place(node.zone(), heap, heap.size()));
      heap.add(node.id());
    }
  }

  /// Whether the link from a relay to a node is one of the fixed routes.
  boolean isChild(String node, String relay) {
    Place place = places.get(node);
    return place != null
        && place.index() >= fanIn
        && place.heap().get(place.index() / fanIn - 1).equals(relay);
  }

  /// Tells the nodes of the zones that have lost most of their top relays. Such a zone is probably
  /// away, and to find that out level by level would take seconds.
  Predicate<String> inSilentZone(Predicate<String> silent) {
    var zones = new HashSet<String>();
    heaps.forEach((zone, heap) -> {
      List<String> top = heap.subList(0, Math.min(fanIn, heap.size()));
      if (2 * top.stream().filter(silent).count() > top.size()) {
        zones.add(zone);
      }
    });
    return node -> places.containsKey(node) && zones.contains(places.get(node).zone());
  }

  int size() {
    return places.size();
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
    String next = target;
    for (int at = place.index(); at >= fanIn; ) {
      at = at / fanIn - 1;
      String relay = place.heap().get(at);
      if (relay.equals(self.id())) {
        return next;
      }
      next = avoided.test(relay) ? next : relay;
    }
    // Below the root, this is a second choice outside the node's own subtree.
    return depth <= (allShareTheseRoutes ? 0 : 1) ? next : target;
  }
}
