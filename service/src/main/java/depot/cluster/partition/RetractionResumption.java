package depot.cluster.partition;

import depot.cluster.catalog.ExpectedRevision;
import depot.cluster.catalog.FormatLevels;
import depot.cluster.catalog.Topology;
import depot.cluster.partition.ConditionalCommand.ResumeAt;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.partition.PartitionStateMachine.StoreAction;
import depot.load.Load;
import depot.store.LoadQuery;
import depot.store.LoadStep;
import depot.store.PartitionStore;
import java.io.IOException;
import java.util.Optional;

/// Both ends of a [ResumeAt]: a retraction that was closed goes on only for a request that knows of
/// that closing.
final class RetractionResumption {
  private RetractionResumption() {}

  /// Another shard takes no rows of a closed retraction until shard 0 has resumed it.
  static PartitionCommand conditional(
      Topology topology, ExpectedRevision expected, PartitionCommand entry) {
    return entry.shard().isRoot() && topology.map().formatLevel() >= FormatLevels.RELEASE_0_5
        ? new ResumeAt(expected, entry)
        : entry;
  }

  /// @param step applies the entry
  /// @param dryRun counts what the retraction of a batch would take
  static StoreAction<PartitionReply> apply(
      ResumeAt command, StoreAction<PartitionReply> step, StoreAction<PartitionReply> dryRun) {
    String id = loadOf(command.unwrapped());
    boolean ofBatch = command.unwrapped() instanceof RemovalCommand.Retract;
    return store -> {
      Optional<Load> closed = closedRetraction(store, id);
      // Once it is sealed, no batch's entry changes the state of its load.
      if (closed.isEmpty() || (ofBatch && store.isSealed())) {
        return step.run(store);
      }
      long revision = closed.get().revision();
      if (command.expected().revision() != revision && (!ofBatch || takesRows(dryRun, store))) {
        return Optional.of(PartitionReply.stale(revision));
      }
      Optional<PartitionReply> reply = step.run(store);
      // LoadStep.RETRACT raises the revision itself.
      if (ofBatch && closedRetraction(store, id).isEmpty()) {
        store.countReopening(id);
      }
      return reply;
    };
  }

  private static boolean takesRows(StoreAction<PartitionReply> dryRun, PartitionStore store)
      throws IOException, InterruptedException {
    return dryRun
        .run(store)
        .filter(count -> count.kind() == Kind.DONE && count.version() > 0 && !count.replayed())
        .isPresent();
  }

  private static Optional<Load> closedRetraction(PartitionStore store, String id) {
    return store.loads(new LoadQuery("", id, "", "")).stream()
        .filter(load -> load.state() == Load.State.RETRACTED_IN_PART)
        .findFirst();
  }

  private static String loadOf(PartitionCommand entry) {
    if (entry instanceof RemovalCommand.Retract retract && retract.batch().inLoad().isPresent()) {
      return retract.batch().inLoad().get().loadId();
    } else if (entry instanceof WalkCommand.ApplyToLoads walk
        && walk.step() == LoadStep.RETRACT
        && walk.loads().size() == 1) {
      return walk.loads().getFirst().id();
    }
    throw new IllegalArgumentException("only the retraction of one load can be resumed");
  }
}
