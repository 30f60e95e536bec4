package depot.cluster.tree;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/// The tasks that go to one child: its own if it is a leaf, or else those of a whole subtree.
record TreeBranch(String node, List<PartitionTask> tasks, boolean leaf) {
  /// Gives each task to its first node, and groups the nodes under at most `fanIn` children.
  ///
  /// A node's group follows from its name and the depth alone. So the same pairs of nodes talk in
  /// plan after plan, over connections that are already open, and a lost node disturbs only its own
  /// group.
  static List<TreeBranch> split(Collection<PartitionTask> tasks, int fanIn, int depth) {
    return group(byFirstNode(tasks), fanIn, depth);
  }

  /// The same, but all the tasks of another zone go to one child there. So a request crosses into
  /// each zone once, and one merged result comes back. If there are too many zones for that, some
  /// share a child.
  static List<TreeBranch> split(
      Collection<PartitionTask> tasks,
      int fanIn,
      int depth,
      String ownZone,
      UnaryOperator<String> zoneOf) {
    SortedMap<String, List<PartitionTask>> byZone = new TreeMap<>();
    byFirstNode(tasks)
        .forEach((node, own) ->
            byZone.computeIfAbsent(zoneOf.apply(node), _ -> new ArrayList<>()).addAll(own));
    List<PartitionTask> near = Objects.requireNonNullElse(byZone.remove(ownZone), List.of());
    var branches = new ArrayList<>(group(byZone, near.isEmpty() ? fanIn : fanIn / 2, depth));
    branches.addAll(split(near, fanIn - branches.size(), depth));
    return branches;
  }

  private static SortedMap<String, List<PartitionTask>> byFirstNode(
      Collection<PartitionTask> tasks) {
    SortedMap<String, List<PartitionTask>> byNode = new TreeMap<>();
    for (PartitionTask task : tasks) {
      byNode.computeIfAbsent(task.nodes().getFirst(), _ -> new ArrayList<>()).add(task);
    }
    return byNode;
  }

  /// @param byName the tasks of each node, or of each zone
  private static List<TreeBranch> group(
      SortedMap<String, List<PartitionTask>> byName, int fanIn, int depth) {
    SortedMap<Integer, List<PartitionTask>> groups = new TreeMap<>();
    byName.forEach((name, own) -> {
      int group = byName.size() <= fanIn ? groups.size() : groupOf(name, fanIn, depth);
      groups.computeIfAbsent(group, _ -> new ArrayList<>()).addAll(own);
    });
    return groups.values().stream().map(TreeBranch::headedByFirstNode).toList();
  }

  /// A leaf answers for itself alone: whoever called it turns to the other replicas.
  static TreeBranch leaf(String node, List<PartitionTask> tasks) {
    return new TreeBranch(
        node, tasks.stream().map(task -> task.withNodes(List.of(node))).toList(), true);
  }

  private static TreeBranch headedByFirstNode(List<PartitionTask> tasks) {
    String head = tasks.getFirst().nodes().getFirst();
    boolean alone = tasks.getLast().nodes().getFirst().equals(head);
    return alone ? leaf(head, tasks) : new TreeBranch(head, tasks, false);
  }

  /// Names differ in a digit or two, so the hash is mixed as in SplitMix64.
  private static int groupOf(String name, int fanIn, int depth) {
    long bits = name.hashCode() + (depth + 1) * 0x9E3779B97F4A7C15L;
    bits = (bits ^ (bits >>> 30)) * 0xBF58476D1CE4E5B9L;
    bits = (bits ^ (bits >>> 27)) * 0x94D049BB133111EBL;
    return Math.floorMod(bits ^ (bits >>> 31), fanIn);
  }
}
