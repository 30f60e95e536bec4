package depot.cluster.backup;

import java.util.List;

/// What the latest job found wrong with a backup.
///
/// @param damaged whether one of its files is missing or fails its checksum, or they do not add up
/// @param lacksRemovalsIn the partitions in which it may have drops that the cluster has removed
public record BackupDefects(boolean damaged, List<Integer> lacksRemovalsIn) {
  static final BackupDefects NONE = new BackupDefects(false, List.of());

  public BackupDefects {
    lacksRemovalsIn = List.copyOf(lacksRemovalsIn);
  }
}
