package depot.cluster.archive;

import depot.cluster.archive.RecordAdministration.AbandonRefusedException;
import depot.cluster.archive.RecordAdministration.RestoredDrops;
import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionReply;
import depot.cluster.partition.PartitionReply.Kind;
import depot.plan.Coverage;
import depot.plan.OpenLoad;
import depot.runtime.Timing;
import depot.store.LoadQuery;
import depot.store.RestoreGap;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/// Closes the loads of a restore that is given up, and notes the [RestoreGap]s that this leaves.
///
/// A gap in ids is noted before the load that it comes from is closed. So after a failure the
/// restore is still unfinished, and the operator's next attempt notes it.
record RestoreAbandonment(RecordCheck records, PartitionHost partitions, RestoredDrops drops) {
  /// Partition 0 is closed last, when no other can gain drops of the backup any more.
  void close(List<OpenLoad> restores) throws ArchiveUnavailableException, InterruptedException {
    var withSomeIds = new TreeSet<Integer>();
    for (OpenLoad load :
        restores.stream()
            .sorted(Comparator.comparingInt(OpenLoad::partition).reversed())
            .toList()) {
      if (drops == RestoredDrops.KEEP && closeIfWhole(load)) {
        continue;
      } else if (drops != RestoredDrops.KEEP && hasBatchIds(load)) {
        withSomeIds.add(load.partition());
        continue;
      } else if (load.partition() == 0) {
        noteLostErasures();
      }
      // Drops that have come since the operator was asked are discarded too: their backup was there
      // a moment ago.
      if (drops == RestoredDrops.KEEP) {
        keep(load);
      } else if (!isDone(
          load.partition(),
          partitions.images().discard(load.partition(), load.id(), Timing.CLIENT_COMMIT))) {
        withSomeIds.add(load.partition());
      }
    }
    if (!withSomeIds.isEmpty()) {
      throw new AbandonRefusedException(
          "partitions %s have every drop of the backup and some of its batch ids, so theirs cannot be discarded; the others are done. Run it again with --restored-drops keep, and send those no batch from before the backup"
              .formatted(withSomeIds));
    }
  }

  /// Those come in versions of their own, after all the batches of drops.
  private boolean hasBatchIds(OpenLoad load)
      throws ArchiveUnavailableException, InterruptedException {
    int partition = load.partition();
    if (load.savedRows() == 0 || load.savedRows() < load.rows()) {
      return false;
    }
    PartitionReply listed =
        partitions
            .leaders()
            .listLoads(partition, new LoadQuery("", load.id(), "", ""), Timing.CLIENT_COMMIT);
    Coverage pinned =
        partitions
            .pin(partition, Timing.CLIENT_COMMIT)
            .orElseThrow(() -> RecordAdministration.unavailable("partition " + partition));
    return isDone(partition, listed)
        && listed.loads().stream()
            .anyMatch(it -> it.isOpen() && pinned.versionOf(partition) > it.manifest().batches());
  }

  /// A partition with all of the backup's drops and batch ids can lack only its loads.
  private boolean closeIfWhole(OpenLoad load)
      throws ArchiveUnavailableException, InterruptedException {
    int partition = load.partition();
    if (load.savedRows() == 0
        || load.savedRows() < load.rows()
        || !isDone(
            partition,
            partitions.leaders().finishRestore(partition, load.id(), Timing.CLIENT_COMMIT))) {
      return false;
    }
    note(partition, List.of(RestoreGap.LOADS));
    return true;
  }

  private void keep(OpenLoad load) throws ArchiveUnavailableException, InterruptedException {
    int partition = load.partition();
    if (load.savedRows() > 0) {
      note(partition, List.of(RestoreGap.values()));
    }
    PartitionReply closed =
        partitions.leaders().abandonRestore(partition, load.id(), Timing.CLIENT_COMMIT);
    if (isDone(partition, closed)
        && load.savedRows() == 0
        && closed.loads().getFirst().savedRows() > 0) {
      note(partition, List.of(RestoreGap.values()));
    }
  }

  /// Only partition 0 knew which erasures came before the others were added.
  private void noteLostErasures() throws ArchiveUnavailableException, InterruptedException {
    SortedSet<Integer> others = records.partitions(it -> it > 0);
    Comparison found = records.survey(others, Timing.CLIENT_COMMIT);
    RecordAdministration.requireAnswers(found, others);
    for (Coverage.Entry other : found.compared().entries()) {
      if (other.drops() > 0) {
        note(other.partition(), List.of(RestoreGap.ERASURE_IDS));
      }
    }
  }

  private void note(int partition, List<RestoreGap> gaps)
      throws ArchiveUnavailableException, InterruptedException {
    if (!isDone(partition, partitions.images().note(partition, gaps, Timing.CLIENT_COMMIT))) {
      throw RecordAdministration.unavailable("partition " + partition);
    }
  }

  /// False if the partition has refused for good.
  private static boolean isDone(int partition, PartitionReply reply)
      throws ArchiveUnavailableException {
    if (reply.kind() != Kind.DONE && reply.kind() != Kind.REJECTED) {
      throw RecordAdministration.unavailable("partition " + partition);
    }
    return reply.kind() == Kind.DONE;
  }
}
