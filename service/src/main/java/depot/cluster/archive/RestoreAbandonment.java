package depot.cluster.archive;

import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionReply;
import depot.plan.OpenLoad;
import depot.plan.ShardId;
import depot.runtime.Timing;
import java.util.Comparator;
import java.util.Set;

/// Leaves each partition of a restore that is given up either whole or empty, so that whatever is
/// sent again counts once. A load is closed last, so after a failure its restore is still
/// unfinished.
///
/// @param found every partition, before any is changed
record RestoreAbandonment(RecordCheck records, PartitionHost partitions, Comparison found) {
  /// Those in unfinished partitions. Only a restore that was begun before format level 7 has any.
  long restoredDrops() {
    return found.openRestores().stream().mapToLong(this::dropsBeside).sum();
  }

  /// Partition 0 is closed last, when no other can gain drops of the backup any more.
  void close() throws ArchiveUnavailableException, InterruptedException {
    var lostIds = new LostErasureIds(records, partitions);
    for (OpenLoad load :
        found.openRestores().stream()
            .sorted(Comparator.comparingInt(OpenLoad::partition).reversed())
            .toList()) {
      int partition = load.partition();
      if (partition == 0) {
        lostIds.noteInOthers();
      }
      requireDone(partition, partitions.restores().abandon(partition, load.id(), dropsBeside(load)));
      if (partition == 0) {
        lostIds.mark();
      }
    }
  }

  private long dropsBeside(OpenLoad restore) {
    return found.compared().restrictedTo(Set.of(restore.partition())).drops();
  }

  private static void requireDone(int partition, PartitionReply reply)
      throws ArchiveUnavailableException {
    if (reply.kind() == PartitionReply.Kind.REJECTED) {
      throw new RecordAdministration.AbandonRefusedException(reply.text());
    } else if (reply.kind() != PartitionReply.Kind.DONE) {
      throw RecordAdministration.unavailable("partition " + partition);
    }
  }
}
