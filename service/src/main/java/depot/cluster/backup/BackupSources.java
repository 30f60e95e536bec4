package depot.cluster.backup;

import depot.cluster.archive.ArchiveBackup;
import depot.cluster.archive.RecordCheck;
import depot.cluster.catalog.BackupStoreMark;
import depot.cluster.catalog.CatalogClient;
import depot.cluster.catalog.MapChange;
import depot.cluster.catalog.Topology;
import depot.cluster.jobs.ClusterCalendar;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.partition.PartitionHost;
import depot.cluster.roads.ClusterRoads;
import depot.runtime.Timing;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/// What a job reads, and what a restore fills.
record BackupSources(
    String identity,
    Topology topology,
    CatalogClient catalog,
    ObjectStore store,
    PartitionHost partitions,
    PartitionTransfers transfers,
    FileCheck.Senders senders,
    ImageAudit audit,
    ArchiveBackup archive,
    RecordCheck records,
    ClusterRoads roads,
    ClusterCalendar calendar) {

  /// Never by one clock alone: after a restore, senders send again only what came after this time.
  Instant now() throws IOException {
    return calendar.now().orElseThrow(() -> new IOException(ClusterCalendar.UNKNOWN));
  }

  int formatLevel() {
    return topology.map().formatLevel();
  }

  /// @throws BackupRefusedException if the store is another cluster's, or has lost backups
  BackupIndex ownIndex() throws IOException {
    long seen = seenClaim().orElse(0L);
    return requireReached(seen, Claim.readIndex(store).requireWritableBy(identity));
  }

  private BackupIndex requireReached(long seen, BackupIndex index) {
    if (index.lastChange() < seen) {
      throw new BackupRefusedException(
          "the backup store %s lacks backups that this cluster has put there. Mount it, or put its files back; if they are gone for good, give the nodes another --backup-store"
              .formatted(store));
    }
    return index;
  }

  /// The store's [last change][BackupIndex#lastChange] that the catalog has recorded. Empty if it
  /// has no record of this store.
  Optional<Long> seenClaim() {
    return Optional.of(topology.map().backupStore())
        .filter(it -> it.location().equals(store.toString()))
        .map(BackupStoreMark::claim);
  }

  /// A backup, if the newest is too old, or spoilt. One from the future shows that a clock has been
  /// wrong.
  Optional<BackupJob> dueBackup(Duration interval) throws IOException {
    Optional<BackupIndex.Entry> newest = ownIndex().newest();
    boolean due =
        interval.isPositive()
            && (newest.isEmpty()
                ? records.hasAnyVersion()
                : Duration.between(newest.get().summary().takenAt(), now())
                            .abs()
                            .compareTo(interval)
                        >= 0
                    || !audit.spoiltIn(newest.get()).isEmpty())
            && !records.isRestoring();
    return due ? Optional.of(new BackupJob.Take(false)) : Optional.empty();
  }

  /// Takes a turn at the store.
  ///
  /// @param owner the cluster whose store it must be
  StoredBackups claimStore(String owner) throws IOException {
    requireMember();
    if (!recordStore()) {
      throw new IOException("the catalog does not answer; see 'depot status'");
    }
    long seen = seenClaim().orElse(0L);
    var backups = new StoredBackups(store, owner, this::formatLevel, senders, audit);
    var _ = requireReached(seen, backups.index());
    return backups;
  }

  /// From now on, no node concludes from a few others that the cluster keeps no backups. Returns
  /// false if the catalog does not answer.
  boolean recordStore() {
    return topology.map().backupStore().hasReached(BackupStoreMark.UNREAD)
        || catalog.confirmAndRefresh(
            new MapChange.RecordBackupStore(BackupStoreMark.UNREAD), Timing.CLIENT_COMMIT);
  }

  /// A node that has left may wake with old options, such as fewer backups to keep.
  void requireMember() throws IOException {
    confirmMap();
    String self = topology.self().id();
    if (topology.map().members().stream().noneMatch(it -> it.id().equals(self))) {
      throw new BackupRefusedException(
          self + " is no longer a member of the cluster; ask another node");
    }
  }

  boolean hasPartition(int partition) throws IOException {
    return partition >= 0
        && (partition < topology.map().partitions() || partition < partitionCount());
  }

  /// How many partitions there are, by the catalog.
  int partitionCount() throws IOException {
    confirmMap();
    return topology.map().partitions();
  }

  private void confirmMap() throws IOException {
    if (!topology.confirmPartitions()) {
      throw new IOException("the catalog does not answer; see 'depot status'");
    }
  }
}
