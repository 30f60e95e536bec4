package depot.cluster.backup;

import depot.cluster.partition.Marks;
import depot.plan.ShardId;
import depot.store.ImageManifest;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/// Finds the removals that the newest backup lacks, as after one over HTTP, or a command that was
/// interrupted. Any that it has is in the others too, or they are listed as lacking it.
final class UnstoredRemovals implements BackupSchedule.Duty {
  /// A shard as the newest backup has it, and its latest removal in the cluster.
  ///
  /// @param retractedLoads in the cluster. A retraction that finds no row makes no version
  private record Gap(Marks.Mark stored, long lastRemoval, long retractedLoads) {}

  private final BackupSources cluster;
  private final SortedMap<ShardId, Gap> found = new ConcurrentSkipListMap<>();

  /// Those that a job has been through. One that remains is no reason for another job.
  private final Map<ShardId, Gap> handled = new ConcurrentHashMap<>();

  /// By partition, the manifest that was read last, and how many retracted loads it has.
  private final Map<Integer, Map.Entry<StoredFile, Integer>> counted = new ConcurrentHashMap<>();

  UnstoredRemovals(BackupSources cluster) {
    this.cluster = cluster;
  }

  @Override
  public Optional<BackupJob> due() throws IOException {
    found.clear();
    Optional<BackupIndex.Entry> newest = cluster.ownIndex().newest();
    if (newest.isEmpty() || cluster.records().isRestoring()) {
      return Optional.empty();
    }
    // Damage must not keep a removal from the other backups.
    Optional<BackupContents> contents = newest.get().readIfSound(cluster.store());
    InParallel.forEachBelow(
        cluster.topology().map().partitions(),
        partition -> {
          Map<Integer, StoredPartition> stored =
              contents
                  .flatMap(it -> it.partition(partition))
                  .map(StoredPartition::shards)
                  .orElseGet(TreeMap::new);
          for (ShardId shard : cluster.topology().map().shards(partition)) {
            Marks.Mark mark =
                Optional.ofNullable(stored.get(shard.number()))
                    .map(it -> it.markOf(shard))
                    .orElse(new Marks.Mark(shard, 0, 0));
            var gap =
                new Gap(
                    mark,
                    cluster.transfers().lastRemoval(shard),
                    shard.isRoot() ? cluster.transfers().retractedLoads(partition) : 0);
            if (!gap.equals(handled.get(shard))
                && (gap.lastRemoval() > mark.version()
                    || (gap.lastRemoval() > 0 && cluster.transfers().hasPartedFrom(mark))
                    || (gap.retractedLoads() > 0
                        && gap.retractedLoads() != retractedLoadsIn(contents, partition)))) {
              found.put(shard, gap);
            }
          }
        });
    return found.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new BackupJob.StoreRemovals(
                found.keySet().stream().map(ShardId::partition).distinct().toList()));
  }

  /// 0 if the partition is absent or damaged.
  private int retractedLoadsIn(Optional<BackupContents> backup, int partition) throws IOException {
    StoredFile manifest =
        backup.flatMap(it -> it.partition(partition)).map(StoredPartition::manifest).orElse(null);
    Map.Entry<StoredFile, Integer> known = counted.get(partition);
    if (manifest == null) {
      return 0;
    } else if (known != null && known.getKey().equals(manifest)) {
      return known.getValue();
    }
    try {
      int count = new ImageManifest(manifest.read(cluster.store())).retractedLoads().size();
      counted.put(partition, Map.entry(manifest, count));
      return count;
    } catch (BackupRefusedException _) {
      return 0;
    }
  }

  @Override
  public void onDone() {
    handled.putAll(found);
  }
}
