package depot.cluster.archive;

import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionReply;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.runtime.Timing;
import depot.store.RestoreGap;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;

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
    for (OpenLoad load :
        found.openRestores().stream()
            .sorted(Comparator.comparingInt(OpenLoad::partition).reversed())
            .toList()) {
      int partition = load.partition();
      if (partition == 0) {
        noteLostErasures();
      }
      requireDone(
          partition,
          partitions.images().clear(partition, load.id(), dropsBeside(load), Timing.CLIENT_COMMIT));
      requireDone(
          partition,
          partitions.leaders().abandonRestore(partition, load.id(), Timing.CLIENT_COMMIT));
    }
  }

  private long dropsBeside(OpenLoad restore) {
    return found.compared().restrictedTo(Set.of(restore.partition())).drops();
  }

  /// Only partition 0 knew which erasures came before the others were added.
  private void noteLostErasures() throws ArchiveUnavailableException, InterruptedException {
    SortedSet<Integer> others = records.partitions(it -> it > 0);
    Comparison now = records.survey(others, Timing.CLIENT_COMMIT);
    RecordAdministration.requireAnswers(now, others);
    for (Coverage.Entry other : now.compared().entries()) {
      if (other.drops() > 0) {
        requireDone(
            other.partition(),
            partitions
                .images()
                .note(other.partition(), List.of(RestoreGap.ERASURE_IDS), Timing.CLIENT_COMMIT));
      }
    }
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
