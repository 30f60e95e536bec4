package depot.cluster.archive;

import depot.cluster.partition.PartitionHost;
import depot.cluster.partition.PartitionReply;
import depot.plan.Coverage;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/// Leaves each partition of a restore that is given up either whole or empty, so that whatever is
/// sent again counts once. A load is closed last, so after a failure its restore is still
/// unfinished.
///
/// @param found every partition, before any is changed
record RestoreAbandonment(RecordCheck records, PartitionHost partitions, Comparison found) {
  /// Those in unfinished partitions that will be deleted. Only a restore that was begun before
  /// format level 7 has any, and its partition has one shard.
  long restoredDrops() {
    return restoreIds().keySet().stream().mapToLong(this::dropsToDelete).sum();
  }

  /// Partition 0 is closed last, when no other can gain drops of the backup any more.
  void close() throws ArchiveUnavailableException, InterruptedException {
    var lostIds = new LostErasureIds(records, partitions);
    for (Map.Entry<Integer, String> restore : restoreIds().reversed().entrySet()) {
      int partition = restore.getKey();
      if (partition == 0) {
        lostIds.noteInOthers();
      }
      requireDone(
          partition,
          partitions.restores().abandon(partition, restore.getValue(), dropsToDelete(partition)));
      if (partition == 0) {
        lostIds.mark();
      }
    }
  }

  /// By partition.
  private SortedMap<Integer, String> restoreIds() {
    var ids = new TreeMap<Integer, String>();
    found.openRestores().forEach(load -> ids.put(load.holder().partition(), load.id()));
    return ids;
  }

  private long dropsToDelete(int partition) {
    List<Coverage.Entry> shards = found.compared().entriesOf(partition);
    return shards.size() == 1 ? shards.getFirst().drops() : 0;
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
