package depot.cluster.tree;

import depot.cluster.catalog.ClusterMap;
import depot.cluster.partition.ShardStates;
import depot.cluster.tree.AggregationTree.PinOrder;
import depot.plan.Coverage;
import depot.plan.ShardId;
import depot.query.CoveredResult;
import depot.shard.CutRules;
import depot.shard.ShardTree;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/// A cut whose pins arrive in rounds. One round is enough unless a shard is sealed meanwhile, or
/// the map is old. It does no input or output. See journal/decisions/cuts-over-shards.md.
///
/// A batch is saved in a child only after its parent's seal. So a cut that goes on to the children
/// of each shard that it finds sealed has every acknowledged batch, whatever map it began with.
final class PendingCut {
  private static final CutRules RULES = new CutRules();

  /// A seal can fall between the pins of a parent and its child, and then again one level down.
  private static final int MAX_ORDINARY_REJECTIONS = 2;

  private final PinOrder order;

  /// For each partition that is not final, its tree as the cut began.
  private final SortedMap<Integer, ShardTree> unfinished = new TreeMap<>();

  private final Map<Integer, Integer> rejections = new HashMap<>();
  private Coverage pins = Coverage.NONE;
  private ShardStates states = ShardStates.NONE;

  /// Shards whose pins were found not to fit the others'.
  private final Set<ShardId> rejected = new TreeSet<>();

  private boolean lacksSplit;
  private boolean isStuck;

  PendingCut(Set<Integer> partitions, ClusterMap map, PinOrder order) {
    this.order = order;
    partitions.forEach(partition -> unfinished.put(partition, map.tree(partition)));
  }

  void add(CoveredResult<ShardStates> round) {
    Coverage fresh = round.coverage();
    SortedSet<ShardId> kept = pins.shards();
    kept.removeAll(fresh.shards());
    if (order != PinOrder.AT_ONCE) {
      kept.removeIf(shard -> fresh.entryOf(ShardId.root(shard.partition())).isPresent());
    }
    pins = pins.restrictedToShards(kept).disjointUnion(fresh);
    states = states.with(round.result(), fresh);
    rejected.removeAll(fresh.shards());
  }

  /// Notes which partitions have become final, and returns the shards of the next round.
  SortedSet<ShardId> advance(ClusterMap map) {
    lacksSplit = false;
    isStuck = false;
    var due = new TreeSet<ShardId>();
    unfinished
        .entrySet()
        .removeIf(it -> isFinal(it.getKey(), it.getValue(), map.tree(it.getKey()), due));
    return due;
  }

  private boolean isFinal(int partition, ShardTree began, ShardTree now, Set<ShardId> due) {
    SortedMap<Integer, CutRules.Pin> own = states.pinsOf(partition, pins);
    SortedSet<Integer> wanted = RULES.shardsToPin(began, own, now);
    wanted.removeIf(it -> own.containsKey(it) && !rejected.contains(new ShardId(partition, it)));
    if (wanted.isEmpty()
        && own.entrySet().stream()
            .anyMatch(it -> it.getValue().state().isSealed() && !now.isSplit(it.getKey()))) {
      lacksSplit = true;
      return false;
    }
    if (wanted.isEmpty() && order != PinOrder.ROOT_FIRST_DESPITE_LOSSES) {
      wanted.addAll(RULES.shardsToPinAgain(own, Map.of(), now));
      wanted.forEach(shard -> rejected.add(new ShardId(partition, shard)));
      isStuck |=
          !wanted.isEmpty()
              && rejections.merge(partition, 1, Integer::sum) > MAX_ORDINARY_REJECTIONS;
    }
    if (order != PinOrder.AT_ONCE && wanted.contains(ShardTree.ROOT)) {
      wanted.retainAll(Set.of(ShardTree.ROOT));
    }
    wanted.forEach(shard -> due.add(new ShardId(partition, shard)));
    return wanted.isEmpty();
  }

  boolean isFinal() {
    return unfinished.isEmpty();
  }

  /// Whether the last map lacked the children of a sealed shard.
  boolean lacksSplit() {
    return lacksSplit;
  }

  /// Whether pinning again has not helped a partition, which has then probably lost a seal.
  boolean isStuck() {
    return isStuck;
  }

  /// The partitions that are final, each with all its shards.
  CoveredResult<ShardStates> result() {
    SortedSet<Integer> whole = pins.partitions();
    whole.removeAll(unfinished.keySet());
    Coverage cut = pins.restrictedTo(whole);
    return new CoveredResult<>(cut, ShardStates.NONE.with(states, cut));
  }
}
