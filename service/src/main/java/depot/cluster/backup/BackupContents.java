package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.archive.ArchiveBackup;
import depot.cluster.catalog.PartitionGrowth.EarlierCount;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/// All the files of one backup.
///
/// @param formatLevel of the cluster that wrote them
/// @param partitions every one, in order
/// @param plans the oldest first
/// @param partitionCounts at which those were published. From format level 7
record BackupContents(
    int formatLevel,
    List<StoredPartition> partitions,
    List<StoredPlan> plans,
    ArchiveBackup.Ids ids,
    List<StoredRoadMap> roadMaps,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<List<EarlierCount>> partitionCounts) {
  record StoredPlan(ArchiveBackup.Entry entry, StoredFile body) {}

  Stream<StoredFile> files() {
    return Stream.concat(
        partitions.stream().flatMap(StoredPartition::files),
        Stream.concat(
            plans.stream().map(StoredPlan::body), roadMaps.stream().map(StoredRoadMap::file)));
  }

  BackupSummary summary(long id, Instant takenAt, String space, long sentBytes) {
    return new BackupSummary(
        id,
        takenAt,
        space,
        partitions.size(),
        partitions.stream().mapToLong(StoredPartition::allDrops).sum(),
        plans.size(),
        files().mapToLong(StoredFile::bytes).sum(),
        sentBytes,
        Optional.empty());
  }

  /// A backup from before format level 7 says only that no plan had more partitions than it has.
  List<EarlierCount> countsOfPlans() {
    return partitionCounts.orElse(List.of(new EarlierCount(partitions.size(), ids.newestPlan())));
  }

  /// Empty if it is older than the partition.
  Optional<StoredPartition> partition(int number) {
    return number < partitions.size() ? Optional.of(partitions.get(number)) : Optional.empty();
  }

  /// @param later in place of its own, or straight after them
  BackupContents with(Map<Integer, StoredPartition> later, int level) {
    var replaced = new ArrayList<>(partitions);
    new TreeMap<>(later)
        .forEach((partition, image) -> {
          if (partition < replaced.size()) {
            replaced.set(partition, image);
          } else {
            replaced.add(partition, image);
          }
        });
    return replaced.equals(partitions)
        ? this
        : new BackupContents(
            Math.max(level, formatLevel), replaced, plans, ids, roadMaps, partitionCounts);
  }
}
