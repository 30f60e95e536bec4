package depot.cluster.catalog;

import depot.cluster.rpc.GroupId;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/// A [CatalogMap]'s splits, and each partition's tree of those that are open. Immutable.
final class ShardSplits {
  static final ShardSplits NONE = new ShardSplits(new TreeMap<>(), Map.of());

  private final SortedMap<ShardId, SplitRecord> byParent;
  private final Map<Integer, ShardTree> trees;

  private ShardSplits(SortedMap<ShardId, SplitRecord> byParent, Map<Integer, ShardTree> trees) {
    this.byParent = byParent;
    this.trees = trees;
  }

  /// @param assignments all of them, after the update
  ShardSplits updatedBy(CatalogMap.Update update, Map<GroupId, GroupAssignment> assignments) {
    List<SplitRecord> added = Objects.requireNonNullElse(update.splits(), List.of());
    var changed = new TreeSet<Integer>();
    added.forEach(split -> changed.add(split.partition()));
    update.assignments().stream()
        .map(it -> ShardId.ofCode(it.group().number()))
        .filter(shard -> !shard.isRoot())
        .forEach(shard -> changed.add(shard.partition()));
    if (changed.isEmpty()) {
      return this;
    }
    var all = new TreeMap<>(byParent);
    added.forEach(split -> all.put(split.parent(), split));
    var newTrees = new HashMap<>(trees);
    for (int partition : changed) {
      newTrees.put(
          partition,
          openAmong(
              all.subMap(ShardId.root(partition), ShardId.root(partition + 1)).values(),
              assignments));
    }
    return new ShardSplits(all, newTrees);
  }

  /// @param splits of one partition, each before those of its children
  private static ShardTree openAmong(
      Collection<SplitRecord> splits, Map<GroupId, GroupAssignment> assignments) {
    var open = new TreeMap<Integer, ShardTree.Split>();
    for (SplitRecord split : splits) {
      ShardId parent = split.parent();
      if ((parent.isRoot() || open.containsKey(parent.parent().number()))
          && parent.children().stream()
              .map(child -> Optional.ofNullable(assignments.get(GroupId.of(child.code()))))
              .allMatch(group -> group.filter(GroupAssignment::founded).isPresent())) {
        open.put(split.shard(), new ShardTree.Split(split.id()));
      }
    }
    return new ShardTree(open, false);
  }

  Collection<SplitRecord> records() {
    return Collections.unmodifiableCollection(byParent.values());
  }

  Optional<SplitRecord> of(ShardId parent) {
    return Optional.ofNullable(byParent.get(parent));
  }

  ShardTree tree(int partition) {
    return trees.getOrDefault(partition, ShardTree.UNSPLIT);
  }
}
