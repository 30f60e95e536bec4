package depot.cluster.backup;

import depot.cluster.partition.Marks;
import depot.store.ImageManifest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/// Finds the removals that the newest backup lacks, as after one over HTTP, or a command that was
/// interrupted. Any that it has is in the others too, or they are listed as lacking it.
final class UnstoredRemovals implements BackupSchedule.Duty {
  /// A partition as the newest backup has it, and its latest removal in the cluster.
  ///
  /// @param retractedLoads in the cluster. A retraction that finds no row makes no version
  private record Gap(Marks.Mark stored, long lastRemoval, long retractedLoads) {}

  private final BackupSources cluster;
  private final SortedMap<Integer, Gap> found = new ConcurrentSkipListMap<>();

  /// Those that a job has been through. One that remains is no reason for another job.
  private final Map<Integer, Gap> handled = new ConcurrentHashMap<>();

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
          var start = new Marks.Mark(partition, 0, 0);
          Marks.Mark stored =
              contents
                  .flatMap(it -> it.partition(partition))
                  .map(it -> it.markOf(partition))
                  .orElse(start);
          var gap =
              new Gap(
                  stored,
                  cluster.transfers().lastRemoval(partition),
                  cluster.transfers().retractedLoads(partition));
          if (!gap.equals(handled.get(partition))
              && (gap.lastRemoval() > stored.version()
                  || (gap.lastRemoval() > 0 && cluster.transfers().hasPartedFrom(stored))
                  || (gap.retractedLoads() > 0
                      && gap.retractedLoads() != retractedLoadsIn(contents, partition)))) {
            found.put(partition, gap);
          }
        });
    return found.isEmpty()
        ? Optional.empty()
        : Optional.of(new BackupJob.StoreRemovals(List.copyOf(found.keySet())));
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
