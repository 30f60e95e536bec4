package depot.cluster.backup;

import depot.cluster.partition.Marks;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/// Compares the partitions with the newest backup, once in each process. On three machines the
/// catalog's records go back with the partitions' disks, and only the store can show the loss.
final class RollbackCheck implements BackupSchedule.Duty {
  private final BackupSources cluster;
  private boolean compared;

  RollbackCheck(BackupSources cluster) {
    this.cluster = cluster;
  }

  /// It never asks for a job.
  @Override
  public Optional<BackupJob> due() throws IOException {
    if (!compared) {
      Optional<BackupIndex.Entry> newest = cluster.newestBackup();
      compared =
          newest.isEmpty() || cluster.records().recordLossesAmong(ownVersionsIn(newest.get()));
    }
    return Optional.empty();
  }

  /// After a take-over, the newest backup may be of another cluster's history.
  private Marks ownVersionsIn(BackupIndex.Entry backup) throws IOException {
    List<StoredPartition> stored = backup.read(cluster.store()).partitions();
    return new Marks(
        IntStream.range(0, stored.size())
            .filter(partition -> stored.get(partition).cluster().equals(cluster.identity()))
            .filter(partition -> partition < cluster.topology().map().partitions())
            .mapToObj(partition -> stored.get(partition).markOf(partition))
            .toList());
  }
}
