package depot.shard;

import java.util.List;
import java.util.Optional;

/// Decides what a shard, or the catalog, does with each change. The model plants a bug by
/// overriding one rule.
public class WriteRules {
  public sealed interface Outcome {
    /// The id has a receipt in this shard.
    record Here() implements Outcome {}

    record Pass(Lookup next) implements Outcome {}

    /// The id is new in the whole partition.
    record New(ShardState after) implements Outcome {}

    /// It is new, and its load has been closed or retracted since.
    record Fenced() implements Outcome {}

    /// Only the leader can say.
    record AskLeader() implements Outcome {}

    /// The shard took its batches under other seals: an ancestor has lost changes. The batch waits
    /// until that is accepted.
    record OtherLineage() implements Outcome {}
  }

  /// Until a restore has ended, a shard's lack of a receipt proves nothing.
  public boolean isServed(ShardTree tree) {
    return !tree.restoring();
  }

  /// @param replica any replica's state, since a leaf that is sealed means a catalog that has lost
  ///   its children
  public boolean maySplit(ShardTree tree, int shard, ShardState replica) {
    return isServed(tree) && tree.has(shard) && !tree.isSplit(shard) && !replica.isSealed();
  }

  public ShardTree.Split split(long id) {
    return new ShardTree.Split(id);
  }

  /// The children open first, so no write waits for the catalog. The same rule seals a shard again
  /// that has lost its seal, so a start needs no rule of its own.
  public boolean maySeal(ShardTree tree, int shard, ShardState state) {
    return isServed(tree) && tree.isSplit(shard) && !state.isSealed();
  }

  /// The answer of any running replica, however far behind.
  public Outcome lookUp(Lookup lookup, ShardState replica, boolean hasReceipt) {
    return replica.isSealed() && !hasReceipt
        ? new Outcome.Pass(lookup.past(replica))
        : new Outcome.AskLeader();
  }

  /// The answer of the shard's log to a batch.
  public Outcome write(Lookup lookup, int revision, ShardState state, boolean hasReceipt) {
    if (hasReceipt) {
      return new Outcome.Here();
    } else if (state.isSealed()) {
      return new Outcome.Pass(lookup.past(state));
    } else if (state.lineage().orElse(lookup.lineage()) != lookup.lineage()) {
      return new Outcome.OtherLineage();
    } else if (revision < Math.max(lookup.fence(), state.fence())) {
      return new Outcome.Fenced();
    }
    return new Outcome.New(state.withLineage(lookup.lineage()));
  }

  /// The answer of the shard's log to a retraction. [Outcome.New] means that the batch was never
  /// saved.
  public Outcome retract(Lookup lookup, ShardState state, boolean hasReceipt) {
    return write(lookup, Integer.MAX_VALUE, state, hasReceipt);
  }

  /// Where a load's fence or an expiry goes next, from a shard that has just committed it.
  public List<Integer> fenceGoesTo(int shard, ShardState state) {
    return state.isSealed() ? ShardTree.childrenOf(shard) : List.of();
  }

  /// Shard 0 takes a new erasure only once the last has reached every leaf. Otherwise the rest of
  /// that one's walk could come after this one's acknowledgment.
  public boolean admitsErasure(Erasures root, int revision) {
    return root.unfinished().isEmpty() && revision == root.revision();
  }

  /// A shard that has children seals before it applies an erasure or an expiry. Its seal may have
  /// been lost, and it would then hide their batches, and take their ids again.
  ///
  /// @param known the catalog's tree as of the sending; an older one serves unless a seal was lost
  public boolean mayRemove(int shard, ShardState state, ShardTree known) {
    return state.isSealed() || !known.isSplit(shard);
  }

  /// The state of a shard that has applied an erasure for the first time.
  public ShardState erase(int shard, ShardState state, Erasures.Erasure erasure) {
    Erasures after = state.erasures().with(erasure.id(), state.isSealed());
    return state.withErasures(
        state.isSealed() && shard == ShardTree.ROOT
            ? after.withUnfinished(Optional.of(erasure))
            : after);
  }

  /// Where an erasure or its repeat goes next, from a shard that has its receipt.
  public List<Integer> erasureGoesTo(int shard, ShardState state, int id) {
    return state.erasures().passesOn(id) ? ShardTree.childrenOf(shard) : List.of();
  }
}
