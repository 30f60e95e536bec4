package depot.cluster.partition;

import depot.cluster.catalog.FormatLevels;
import depot.cluster.partition.PartitionReply.Kind;
import depot.cluster.partition.PartitionStateMachine.StoreAction;
import depot.store.ErasureScope;
import depot.store.PartitionStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/// Keeps a partition's leader from making an erasure that another has overtaken. An operator whose
/// command hung runs it again under a new id, and the first copy would then take later drops.
///
/// The revision is one more than the version of the latest erasure. A replica that began from a
/// checkpoint knows only a bound on that, so the leader checks it. A new leader may thus ask for
/// another revision, but never for one that it gave before an erasure. From format level 8 the log
/// refuses the entry if another leader has made an erasure since that check.
final class ErasureFence {
  private final ReentrantLock turn = new ReentrantLock(true);

  PartitionReply submit(
      LoadCommand.AtRevision erasure, HostedPartition leader, int formatLevel, Duration timeout)
      throws InterruptedException {
    if (!turn.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      return PartitionReply.of(Kind.BUSY, "other erasures are under way");
    }
    try {
      return checkAndCommit(erasure, leader, formatLevel, timeout);
    } finally {
      turn.unlock();
    }
  }

  /// The log's part. It changes nothing if it refuses.
  static StoreAction<PartitionReply> unlessErasedAfter(
      long version, StoreAction<PartitionReply> erasure) {
    return current ->
        current.removals().mayHaveErasedAfter(version)
            ? Optional.of(PartitionReply.stale(0))
            : erasure.run(current);
  }

  private static PartitionReply checkAndCommit(
      LoadCommand.AtRevision erasure, HostedPartition leader, int formatLevel, Duration timeout)
      throws InterruptedException {
    // Once a pin has been applied here, so has every erasure that was acknowledged before it.
    PartitionReply pinned = commit(new PartitionCommand.Pin(erasure.shard()), leader, timeout);
    if (pinned.kind() != Kind.DONE) {
      return pinned;
    }
    long latest =
        leader.machine().store().map(PartitionStore::lastErasure).orElse(pinned.version());
    if (erasure.expected().revision() != latest + 1) {
      var erase = (RemovalCommand.Erase) erasure.unwrapped();
      PartitionReply made =
          commit(
              new RemovalCommand.ReadErasureScope(
                  erase.shard(), ErasureScope.keyOf(erase.id(), erase.polygons())),
              leader,
              timeout);
      if (made.drops() == 0) {
        return made.kind() == Kind.DONE ? PartitionReply.stale(latest + 1) : made;
      }
    } else if (formatLevel >= FormatLevels.RELEASE_0_5) {
      var entry = new ConditionalCommand.UnlessErasedAfter(pinned.version(), erasure.entry());
      PartitionReply reply = commit(entry, leader, timeout);
      // What came between may have been a purge, or a copy of this very erasure.
      return reply.isStale() ? checkAndCommit(erasure, leader, formatLevel, timeout) : reply;
    }
    return commit(erasure.entry(), leader, timeout);
  }

  private static PartitionReply commit(
      PartitionCommand command, HostedPartition leader, Duration timeout)
      throws InterruptedException {
    return leader.submit(command, command.encode(), timeout);
  }
}
