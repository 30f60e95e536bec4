package depot.cluster.partition;

import depot.cluster.partition.PartitionReply.Kind;
import depot.shard.Lookup;
import depot.shard.ShardState;
import depot.shard.WriteRules;
import depot.shard.WriteRules.Outcome;
import depot.store.Digest;
import depot.store.PartitionStore;
import java.io.IOException;
import java.util.Optional;

/// Applies the [WriteRules] to one replica's store: whether a batch, or its retraction, belongs in
/// this shard. A batch does if it [collides][OffsetSpan#collide] with one that is saved here.
/// [BatchRouter] is the other end.
final class BatchGate {
  private static final WriteRules RULES = new WriteRules();

  private BatchGate() {}

  /// The batch that an entry saves or retracts.
  static Optional<PartitionCommand.Save> batchOf(PartitionCommand entry) {
    return switch (entry) {
      case PartitionCommand.Save save -> Optional.of(save);
      case RemovalCommand.Retract retract -> Optional.of(retract.batch());
      default -> Optional.empty();
    };
  }

  /// The one that a batch or its retraction carries, or else that at the root.
  static Lookup lookupOf(PartitionCommand command) {
    return command instanceof PartitionCommand.Routed routed
        ? routed.lookup()
        : lookupOf(batchOf(command.unwrapped()).orElseThrow().part().batch().id());
  }

  static Lookup lookupOf(Digest batchId) {
    return Lookup.atRoot(batchId.high());
  }

  /// The answer of any running replica: [Kind#PASSED], or else [Kind#DONE], which leaves all to the
  /// leader.
  static PartitionReply lookUp(PartitionStore store, Digest batchId) throws IOException {
    // The state is read first: after a seal, the receipts of batches no longer change.
    ShardState state = store.shardStateForBatches();
    Outcome outcome =
        RULES.lookUp(lookupOf(batchId), state, state.isSealed() && store.hasCollision(batchId));
    return PartitionReply.of(outcome instanceof Outcome.Pass ? Kind.PASSED : Kind.DONE, "")
        .withState(state);
  }

  /// The answer of the log, unless the entry is for this shard to carry out.
  static Optional<PartitionReply> diversion(
      PartitionStore store, Lookup lookup, PartitionCommand entry) throws IOException {
    PartitionCommand.Save batch = batchOf(entry).orElseThrow();
    ShardState state = store.shardStateForBatches();
    if (store.shard().isRoot() && !state.isSealed()) {
      return Optional.empty();
    }
    Digest id = batch.part().batch().id();
    Outcome outcome =
        entry instanceof RemovalCommand.Retract
            ? RULES.retract(lookup, state, store.hasReceipt(id))
            : RULES.write(lookup, 0, state, store.hasCollision(id));
    return switch (outcome) {
      case Outcome.Here _, Outcome.New _ -> Optional.empty();
      case Outcome.Pass _ -> Optional.of(PartitionReply.of(Kind.PASSED, "").withState(state));
      case Outcome.Fenced _ ->
          Optional.of(PartitionReply.of(Kind.REJECTED, "its load has been closed or retracted"));
      case Outcome.OtherLineage _ ->
          Optional.of(
              PartitionReply.of(
                  Kind.REFUSED,
                  "an ancestor of its shard %s has lost changes; see 'depot status'"
                      .formatted(store.shard().number())));
      case Outcome.AskLeader _ ->
          throw new IllegalStateException("a log has left a batch to its leader");
    };
  }
}
