package depot.cluster.partition;

import depot.cluster.catalog.Topology;
import depot.cluster.membership.BoundedFanOut;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.rpc.Timeouts;
import depot.plan.ShardId;
import depot.shard.ShardTree;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/// Takes a command down the shards of a partition, from any node. It goes on to a shard's children
/// only once that shard has answered, and so misses none that a seal has opened by then.
///
/// @param timeout for each step
record ShardWalk(Topology topology, LeaderForwarder forwarder, Duration timeout) {
  /// A shard has not carried out its step. Others may have.
  static final class StoppedException extends Exception {
    private final transient PartitionReply reply;

    StoppedException(PartitionReply reply) {
      super(reply.text(), null, false, false);
      this.reply = reply;
    }

    PartitionReply reply() {
      return reply;
    }
  }

  interface Steps {
    PartitionReply run() throws StoppedException, InterruptedException;
  }

  /// The reply of the steps, or else that of the shard which stopped them.
  static PartitionReply orRefusal(Steps steps) throws InterruptedException {
    try {
      return steps.run();
    } catch (StoppedException stopped) {
      return stopped.reply();
    }
  }

  /// One step, which may be in shard 0.
  PartitionReply at(PartitionCommand command) throws StoppedException, InterruptedException {
    return requireDone(submit(command));
  }

  static PartitionReply requireDone(PartitionReply reply) throws StoppedException {
    if (reply.kind() != Kind.DONE) {
      throw new StoppedException(reply);
    }
    return reply;
  }

  /// The replies of the shards below shard 0, level by level.
  List<PartitionReply> below(int partition, Function<ShardId, PartitionCommand> step)
      throws StoppedException, InterruptedException {
    var replies = new ArrayList<PartitionReply>();
    for (List<ShardId> level = ShardId.root(partition).children(); !level.isEmpty(); ) {
      List<PartitionCommand> commands = level.stream().map(step).toList();
      List<PartitionReply> answers = BoundedFanOut.map(commands, this::submitUnlessInterrupted);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
      level = new ArrayList<>();
      for (int i = 0; i < commands.size(); i++) {
        replies.add(requireDone(answers.get(i)));
        if (goesOn(commands.get(i), answers.get(i))) {
          level.addAll(commands.get(i).shard().children());
        }
      }
    }
    return replies;
  }

  /// The map's children count too, in case a seal was lost. But an erasure that a shard has a
  /// receipt for goes on only if it did the first time, and its reply shows a seal only then.
  boolean goesOn(PartitionCommand command, PartitionReply reply) {
    boolean byReceipt =
        command.unwrapped() instanceof RemovalCommand.Erase erase
            && (!erase.dryRun() || reply.replayed() || reply.version() == 0);
    return reply.state().isSealed() || (!byReceipt && splitOf(command.shard()).isPresent());
  }

  /// A shard that has children seals before it applies an erasure or an expiry. Its seal may have
  /// been lost, and it would then hide their batches, and take their ids again.
  PartitionReply submit(PartitionCommand command) throws InterruptedException {
    ShardId shard = command.shard();
    if (!topology.map().tree(shard.partition()).has(shard.number())) {
      topology.doubt();
    }
    Optional<ShardTree.Split> split = splitOf(shard).filter(_ -> removes(command.unwrapped()));
    if (split.isPresent()) {
      PartitionReply sealed = forward(new PartitionCommand.Seal(shard, split.get().id()));
      if (sealed.kind() != Kind.DONE) {
        return sealed;
      }
    }
    return forward(command);
  }

  /// A client can be told to slow down only before shard 0 has begun.
  private PartitionReply forward(PartitionCommand command) throws InterruptedException {
    return command.shard().isRoot() && !(command instanceof WalkCommand)
        ? forwarder.submit(command, Timeouts.after(timeout))
        : forwarder.submitDespiteBusy(command, Timeouts.after(timeout)).from(command.shard());
  }

  private static boolean removes(PartitionCommand entry) {
    return (entry instanceof RemovalCommand.Erase erase && !erase.dryRun())
        || (entry instanceof RemovalCommand.Expire expiry && !expiry.dryRun());
  }

  private Optional<ShardTree.Split> splitOf(ShardId shard) {
    return Optional.ofNullable(
        topology.map().tree(shard.partition()).splitByParent().get(shard.number()));
  }

  /// A step below shard 0. [Kind#BUSY] would promise that nothing has changed.
  PartitionReply submitBelow(PartitionCommand command) throws InterruptedException {
    PartitionReply reply = submit(command);
    return reply.kind() == Kind.BUSY || reply.kind() == Kind.UNKNOWN
        ? PartitionReply.of(
            Kind.UNKNOWN, "in shard %s, %s".formatted(command.shard().number(), reply.text()))
        : reply;
  }

  private PartitionReply submitUnlessInterrupted(PartitionCommand command) {
    try {
      return submitBelow(command);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return PartitionReply.of(Kind.UNKNOWN, "it was interrupted");
    }
  }
}
