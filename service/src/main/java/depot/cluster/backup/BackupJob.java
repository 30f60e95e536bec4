package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;

/// Work on the backup store. Each kind is safe to repeat.
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
public sealed interface BackupJob {
  /// Takes a backup.
  ///
  /// @param full sends every file, whether or not the store has it
  @JsonTypeName("backup")
  record Take(boolean full) implements BackupJob {}

  /// Takes a backup, and deletes all the others. It is the last step of a purge.
  @JsonTypeName("purge")
  record Purge() implements BackupJob {}

  /// Gives every backup the removals that some partitions have acknowledged.
  ///
  /// @param partitions none for all
  @JsonTypeName("removals")
  record StoreRemovals(List<Integer> partitions) implements BackupJob {
    public StoreRemovals {
      partitions = List.copyOf(partitions);
    }
  }

  /// Restores a backup into this cluster, or goes on with that.
  ///
  /// @param takeOver makes this cluster the store's owner at the end
  @JsonTypeName("restore")
  record Restore(long backup, boolean takeOver) implements BackupJob {}
}
