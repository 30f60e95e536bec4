package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import depot.cluster.rpc.JsonCodec;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/// The store's list of backups. What it does not lead to is no backup.
///
/// @param owner the identity of the one cluster that may change the store
/// @param backups the oldest first
record BackupIndex(String owner, List<Entry> backups) {
  static final BackupIndex EMPTY = new BackupIndex("", List.of());

  /// @param contents its [BackupContents]
  record Entry(BackupSummary summary, StoredFile contents) {
    BackupContents read(ObjectStore store) throws IOException {
      return JsonCodec.decodeStored(contents.read(store), BackupContents.class);
    }

    Entry withTime(Instant takenAt) {
      return new Entry(
          new BackupSummary(
              summary.id(),
              takenAt,
              summary.space(),
              summary.partitions(),
              summary.drops(),
              summary.plans(),
              summary.bytes(),
              summary.sentBytes()),
          contents);
    }
  }

  boolean isWritableBy(String cluster) {
    return backups.isEmpty() || owner.equals(cluster);
  }

  /// Otherwise a cluster that was founded anew would expire the lost one's backups with empty ones.
  BackupIndex requireWritableBy(String cluster) {
    if (!isWritableBy(cluster)) {
      throw new BackupRefusedException(
          "the backup store has the backups of another cluster, %s. If that one is lost, run 'depot backups restore --take-over'; otherwise give this one a store of its own"
              .formatted(owner));
    }
    return this;
  }

  Optional<Entry> newest() {
    return backups.reversed().stream().findFirst();
  }
}
