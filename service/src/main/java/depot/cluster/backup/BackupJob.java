package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.List;
import java.util.Optional;

/// Work on the backup store. Each kind is safe to repeat.
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
public sealed interface BackupJob {
  /// Takes a backup.
  ///
  /// @param full sends every file, whether or not the store has it
  @JsonTypeName("backup")
  record Take(boolean full) implements BackupJob {}

  /// Takes a backup, and deletes all the others. It is the last step of a purge.
  ///
  /// @param risk true if it also deletes one that may be the only copy of some batches
  @JsonTypeName("purge")
  record Purge(
      @JsonProperty("acceptRisk") @JsonInclude(JsonInclude.Include.NON_ABSENT)
          Optional<Boolean> risk)
      implements BackupJob {
    public static Purge of(boolean acceptRisk) {
      return new Purge(Optional.of(acceptRisk).filter(it -> it));
    }

    boolean acceptsRisk() {
      return risk.orElse(false);
    }
  }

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
