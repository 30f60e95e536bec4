package depot.lab.splits;

import depot.shard.CutRules;
import depot.shard.Erasures;
import depot.shard.Lookup;
import depot.shard.ShardState;
import depot.shard.ShardTree;
import depot.shard.WriteRules;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;

/// A plausible mistake, which the search must find. The journal has a schedule for each.
enum Hole {
  SEAL_BEFORE_THE_CHILDREN_OPEN,
  CUT_IGNORES_LINEAGES,
  ANY_REPLICA_SAYS_HERE,
  UNSEALED_REPLICA_SAYS_NOT_HERE,
  CUT_BY_AN_OLD_MAP,
  FLOORS_OF_LISTED_SHARDS_ONLY,
  EVERY_SPLIT_FORCES_NEW_PINS,
  REPEAT_FOLLOWS_A_LATER_SEAL,
  ERASURE_ONLY_IN_SHARD_0,
  ERASURE_OVERTAKES_A_WALK,
  ERASURE_AT_ANY_REVISION,
  ERASURE_TRUSTS_A_LOST_SEAL,
  CUT_HAS_HALF_AN_ERASURE,
  RESTORE_LEAVES_AN_ERASURE_UNFINISHED,
  FENCE_ONLY_IN_SHARD_0,
  LOOKUP_IGNORES_FENCES,
  SEALED_SHARD_SAYS_NEVER_SAVED,
  RESTORE_OPENS_ONLY_STORED_SHARDS,
  REMOVAL_REPLACES_ONE_STORED_SHARD,
  RESTORE_TRUSTS_A_COMPLETE_LOAD,
  SERVED_DURING_A_RESTORE,
  SHARDS_ARE_NAMED_BY_THEIR_GROUPS,
  A_START_SEALS_IN_PLACE_OF_LINEAGES,
  WRITE_IGNORES_LINEAGES,
  ACCEPTANCE_AT_ANY_VERSION,
  CUT_OUTLIVES_AN_ACCEPTANCE,
  ANCESTOR_REFUSES_A_FENCED_BATCH,
  CUT_TRUSTS_A_SEALED_LEAF,
  SEAL_NAMES_NO_SPLIT;

  WriteRules writeRules() {
    return new BrokenWrites(this);
  }

  CutRules cutRules() {
    return new BrokenCuts(this);
  }

  private static final class BrokenWrites extends WriteRules {
    private final Hole hole;

    BrokenWrites(Hole hole) {
      this.hole = hole;
    }

    @Override
    public boolean isServed(ShardTree tree) {
      return hole == SERVED_DURING_A_RESTORE || super.isServed(tree);
    }

    @Override
    public ShardTree.Split split(long id) {
      return super.split(hole == SEAL_NAMES_NO_SPLIT ? 1 : id);
    }

    @Override
    public boolean maySeal(ShardTree tree, int shard, ShardState state) {
      return hole == SEAL_BEFORE_THE_CHILDREN_OPEN
          ? !state.isSealed()
          : super.maySeal(tree, shard, state);
    }

    @Override
    public Outcome lookUp(Lookup lookup, ShardState replica, boolean hasReceipt) {
      if (hole == ANY_REPLICA_SAYS_HERE && hasReceipt) {
        return new Outcome.Here();
      } else if (hole == UNSEALED_REPLICA_SAYS_NOT_HERE && !hasReceipt) {
        return new Outcome.Pass(lookup.past(replica.withSeal(new ShardState.Seal(1, 0))));
      } else if (hole == ANCESTOR_REFUSES_A_FENCED_BATCH
          && !hasReceipt
          && replica.isSealed()
          && replica.fence() > 0) {
        return new Outcome.Fenced();
      }
      return super.lookUp(lookup, replica, hasReceipt);
    }

    @Override
    public Outcome write(Lookup lookup, int revision, ShardState state, boolean hasReceipt) {
      long lineage =
          hole == WRITE_IGNORES_LINEAGES || hole == A_START_SEALS_IN_PLACE_OF_LINEAGES
              ? state.lineage().orElse(lookup.lineage())
              : lookup.lineage();
      int fence = hole == LOOKUP_IGNORES_FENCES ? 0 : lookup.fence();
      return super.write(
          new Lookup(lookup.idHash(), lookup.shard(), lineage, fence, lookup.expiredBefore()),
          revision,
          state,
          hasReceipt);
    }

    @Override
    public Outcome retract(Lookup lookup, ShardState state, boolean hasReceipt) {
      return hole == SEALED_SHARD_SAYS_NEVER_SAVED && !hasReceipt
          ? new Outcome.New(state)
          : super.retract(lookup, state, hasReceipt);
    }

    @Override
    public List<Integer> fenceGoesTo(int shard, ShardState state) {
      return hole == FENCE_ONLY_IN_SHARD_0 ? List.of() : super.fenceGoesTo(shard, state);
    }

    @Override
    public boolean admitsErasure(Erasures root, int revision) {
      return super.admitsErasure(
          hole == ERASURE_OVERTAKES_A_WALK ? root.withUnfinished(Optional.empty()) : root,
          hole == ERASURE_AT_ANY_REVISION ? root.revision() : revision);
    }

    @Override
    public boolean mayRemove(int shard, ShardState state, ShardTree known) {
      return hole == ERASURE_TRUSTS_A_LOST_SEAL || super.mayRemove(shard, state, known);
    }

    @Override
    public List<Integer> erasureGoesTo(int shard, ShardState state, int id) {
      if (hole == ERASURE_ONLY_IN_SHARD_0) {
        return List.of();
      }
      return hole == REPEAT_FOLLOWS_A_LATER_SEAL && state.isSealed()
          ? ShardTree.childrenOf(shard)
          : super.erasureGoesTo(shard, state, id);
    }
  }

  private static final class BrokenCuts extends CutRules {
    private final Hole hole;

    BrokenCuts(Hole hole) {
      this.hole = hole;
    }

    @Override
    public SortedSet<Integer> shardsToPinAgain(
        SortedMap<Integer, Pin> pins, Map<Integer, Long> floors, ShardTree now) {
      return hole == EVERY_SPLIT_FORCES_NEW_PINS && !pins.keySet().equals(now.shards())
          ? now.shards()
          : super.shardsToPinAgain(pins, floors, now);
    }

    @Override
    protected boolean isBelow(Map<Integer, Pin> pins, int shard, long floor) {
      return (hole != FLOORS_OF_LISTED_SHARDS_ONLY || pins.containsKey(shard))
          && super.isBelow(pins, shard, floor);
    }

    @Override
    protected boolean hasItsChildren(int shard, ShardState state, ShardTree now) {
      return hole == CUT_TRUSTS_A_SEALED_LEAF || super.hasItsChildren(shard, state, now);
    }

    @Override
    protected boolean hasItsLineage(int shard, Map<Integer, Pin> pins) {
      return hole == CUT_IGNORES_LINEAGES
          || hole == A_START_SEALS_IN_PLACE_OF_LINEAGES
          || super.hasItsLineage(shard, pins);
    }

    @Override
    public ShardTree restoredTree(ShardTree stored, SortedMap<Integer, Pin> pins) {
      ShardTree tree = super.restoredTree(stored, pins);
      var splits = new TreeMap<>(tree.splitByParent());
      if (hole == RESTORE_OPENS_ONLY_STORED_SHARDS) {
        splits.keySet().removeIf(parent -> !pins.containsKey(ShardTree.firstChildOf(parent)));
      }
      return new ShardTree(splits, true);
    }

    @Override
    public List<Integer> missedErasures(int child, Map<Integer, Pin> pins) {
      return hole == CUT_HAS_HALF_AN_ERASURE ? List.of() : super.missedErasures(child, pins);
    }
  }
}
