package depot.shard;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/// Decides which shards a plan or a backup pins, and what a restore makes of them. The model plants
/// a bug by overriding one rule.
public class CutRules {
  public record Pin(long version, ShardState state) {}

  /// @param tree from the catalog's leader, as the cut begins
  public SortedSet<Integer> shardsToPin(ShardTree tree) {
    return tree.shards();
  }

  /// Those, and the children of each shard that has turned out to be sealed. So an old tree serves
  /// too, unless a seal was lost.
  ///
  /// @param now a later tree
  public SortedSet<Integer> shardsToPin(ShardTree began, Map<Integer, Pin> pins, ShardTree now) {
    var shards = new TreeSet<>(shardsToPin(began));
    pins.forEach((shard, pin) -> {
      if (pin.state().isSealed() && now.isSplit(shard)) {
        shards.addAll(ShardTree.childrenOf(shard));
      }
    });
    return shards;
  }

  /// The shards whose ancestors have been sealed again since their first batches, after a loss.
  /// Each comes with the lineage that it must take.
  public static SortedMap<Integer, Long> brokenLineages(Map<Integer, Pin> pins) {
    var broken = new TreeMap<Integer, Long>();
    pins.forEach((shard, pin) -> {
      OptionalLong own = pin.state().lineage();
      OptionalLong now = lineageOf(shard, pins);
      if (own.isPresent() && now.isPresent() && !own.equals(now)) {
        broken.put(shard, now.getAsLong());
      }
    });
    return broken;
  }

  /// The cut is final once this is empty. A later split adds nothing to it. If pinning again does
  /// not help, the partition has lost changes, and is missing.
  ///
  /// @param floors each shard's version in earlier plans
  /// @param now the catalog's tree as it publishes
  public SortedSet<Integer> shardsToPinAgain(
      SortedMap<Integer, Pin> pins, Map<Integer, Long> floors, ShardTree now) {
    var again = new TreeSet<Integer>();
    floors.forEach((shard, floor) -> {
      if (isBelow(pins, shard, floor)) {
        again.add(shard);
      }
    });
    pins.forEach((shard, pin) -> {
      if (!hasItsChildren(shard, pin.state(), now)) {
        again.add(shard);
      }
      if (!hasItsLineage(shard, pins)) {
        again.addAll(suspects(shard, pins));
      }
      ShardTree.childrenOf(shard).stream()
          .filter(child -> !missedErasures(child, pins).isEmpty())
          .forEach(again::add);
    });
    return again;
  }

  protected boolean isBelow(Map<Integer, Pin> pins, int shard, long floor) {
    Pin pin = pins.get(shard);
    return (pin == null ? 0 : pin.version()) < floor;
  }

  protected boolean hasItsChildren(int shard, ShardState state, ShardTree now) {
    ShardTree.Split split = now.splitByParent().get(shard);
    return state.seal().map(seal -> split != null && split.id() == seal.split()).orElse(true);
  }

  /// A shard's ids are absent from its ancestors as they were sealed for its first batch. So no id
  /// counts twice in a cut that has those very seals.
  protected boolean hasItsLineage(int shard, Map<Integer, Pin> pins) {
    OptionalLong own = stateOf(shard, pins).lineage();
    return own.isEmpty() || own.equals(lineageOf(shard, pins));
  }

  /// The erasures that shard 0 has finished, that come to this shard, and that it lacks. No restore
  /// could finish them, and a repeat would take later drops.
  public List<Integer> missedErasures(int child, Map<Integer, Pin> pins) {
    Erasures root = stateOf(ShardTree.ROOT, pins).erasures();
    return root.passedOnById().keySet().stream()
        .filter(id -> root.isFinished(id) && comesTo(child, id, pins))
        .filter(id -> !stateOf(child, pins).erasures().has(id))
        .toList();
  }

  private static boolean comesTo(int shard, int erasure, Map<Integer, Pin> pins) {
    int parent = ShardTree.parentOf(shard);
    return shard == ShardTree.ROOT
        || (stateOf(parent, pins).erasures().passesOn(erasure) && comesTo(parent, erasure, pins));
  }

  /// Empty unless all the shard's ancestors are pinned, and sealed.
  public static OptionalLong lineageOf(int shard, Map<Integer, Pin> pins) {
    if (shard == ShardTree.ROOT) {
      return OptionalLong.of(ShardState.NO_ANCESTORS);
    }
    int parent = ShardTree.parentOf(shard);
    OptionalLong above = lineageOf(parent, pins);
    ShardState state = stateOf(parent, pins);
    return above.isPresent() && state.isSealed()
        ? OptionalLong.of(state.seal().orElseThrow().extend(above.getAsLong()))
        : OptionalLong.empty();
  }

  /// The ancestors that were pinned before their seals, which is ordinary; or else the whole path.
  private static SortedSet<Integer> suspects(int shard, Map<Integer, Pin> pins) {
    var path = new TreeSet<Integer>();
    var unsealed = new TreeSet<Integer>();
    path.add(shard);
    for (int at = shard; at != ShardTree.ROOT; ) {
      at = ShardTree.parentOf(at);
      path.add(at);
      if (!stateOf(at, pins).isSealed()) {
        unsealed.add(at);
      }
    }
    return unsealed.isEmpty() ? path : unsealed;
  }

  private static ShardState stateOf(int shard, Map<Integer, Pin> pins) {
    Pin pin = pins.get(shard);
    return pin == null ? ShardState.OPENED : pin.state();
  }

  /// The tree of a restore. A shard that was sealed after the backup began gets empty children.
  ///
  /// @param stored the catalog's tree when the backup's cut became final
  public ShardTree restoredTree(ShardTree stored, SortedMap<Integer, Pin> pins) {
    var splits = new TreeMap<Integer, ShardTree.Split>();
    stored
        .splitByParent()
        .forEach((parent, split) -> {
          if (pins.containsKey(parent)) {
            splits.put(parent, split);
          }
        });
    return new ShardTree(splits, true);
  }
}
