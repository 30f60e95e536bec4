package depot.cluster.partition;

import depot.cluster.partition.PartitionReply.Kind;
import depot.store.ErasureScope;
import depot.store.PartitionStore;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/// Keeps a partition's leader from making an erasure that another has overtaken. An operator whose
/// command hung runs it again under a new id, and the first copy would then take later drops.
///
/// The revision is one more than the version of the latest erasure. A replica that began from a
/// checkpoint knows only a bound on that, so the leader checks it, and the log has the bare
/// erasure. A new leader may thus ask for another revision, but never for one that it gave before
/// an erasure.
final class ErasureFence {
  private final ReentrantLock turn = new ReentrantLock(true);

  PartitionReply submit(LoadCommand.AtRevision erasure, HostedPartition leader, Duration timeout)
      throws InterruptedException {
    if (!turn.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      return PartitionReply.of(Kind.BUSY, "other erasures are under way");
    }
    try {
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
      }
      return commit(erasure.entry(), leader, timeout);
    } finally {
      turn.unlock();
    }
  }

  private static PartitionReply commit(
      PartitionCommand command, HostedPartition leader, Duration timeout)
      throws InterruptedException {
    return leader.submit(command, command.encode(), timeout);
  }
}
