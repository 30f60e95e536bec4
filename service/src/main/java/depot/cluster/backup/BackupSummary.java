package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/// What is listed of a backup.
///
/// @param takenAt it has every batch and plan that was acknowledged before then
/// @param bytes of all that a restore reads
/// @param sentBytes the part that was not in the store when it was taken
/// @param defects kept from format level 6
public record BackupSummary(
    long id,
    Instant takenAt,
    String space,
    int partitions,
    long drops,
    int plans,
    long bytes,
    long sentBytes,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<BackupDefects> defects) {
  /// See [ImageAudit].
  BackupSummary withSpoilt(Set<Integer> spoilt) {
    if (spoilt.isEmpty()) {
      return this;
    }
    var lacking = new TreeSet<>(spoilt);
    defects.ifPresent(known -> lacking.addAll(known.lacksRemovalsIn()));
    return with(new BackupDefects(true, List.copyOf(lacking)));
  }

  BackupSummary with(BackupDefects found) {
    return new BackupSummary(
        id,
        takenAt,
        space,
        partitions,
        drops,
        plans,
        bytes,
        sentBytes,
        Optional.of(found).filter(it -> !it.equals(BackupDefects.NONE)));
  }
}
