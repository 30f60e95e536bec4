package depot.cluster.backup;

import depot.cluster.archive.ArchiveBackup;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/// All the files of one backup.
///
/// @param formatLevel of the cluster that wrote them
/// @param partitions every one, in order
/// @param plans the oldest first
record BackupContents(
    int formatLevel,
    List<StoredPartition> partitions,
    List<StoredPlan> plans,
    ArchiveBackup.Ids ids,
    List<StoredRoadMap> roadMaps) {
  record StoredPlan(ArchiveBackup.Entry entry, StoredFile body) {}

  Stream<StoredFile> files() {
    return Stream.concat(
        partitions.stream().flatMap(partition -> partition.filesByName().values().stream()),
        Stream.concat(
            plans.stream().map(StoredPlan::body), roadMaps.stream().map(StoredRoadMap::file)));
  }

  BackupSummary summary(long id, Instant takenAt, String space, long sentBytes) {
    return new BackupSummary(
        id,
        takenAt,
        space,
        partitions.size(),
        partitions.stream().mapToLong(StoredPartition::drops).sum(),
        plans.size(),
        files().mapToLong(StoredFile::bytes).sum(),
        sentBytes);
  }

  /// With each of these later images that has a removal which it lacks. That goes for partitions
  /// added since, too: their batches would otherwise count when they are sent again.
  BackupContents withRemovalsOf(Map<Integer, StoredPartition> later, int level) {
    var needed = new TreeMap<>(later);
    needed.entrySet().removeIf(it -> it.getValue().lastRemoval() <= lastRemovalIn(it.getKey()));
    for (int added = partitions.size(); needed.higherKey(added) != null; added++) {
      needed.put(added, Objects.requireNonNull(later.get(added)));
    }
    return with(needed, level);
  }

  /// 0 if it lacks that partition.
  long versionOf(int partition) {
    return partition < partitions.size() ? partitions.get(partition).version() : 0;
  }

  /// 0 if it has none, or lacks that partition.
  private long lastRemovalIn(int partition) {
    return partition < partitions.size() ? partitions.get(partition).lastRemoval() : 0;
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
        : new BackupContents(Math.max(level, formatLevel), replaced, plans, ids, roadMaps);
  }
}
