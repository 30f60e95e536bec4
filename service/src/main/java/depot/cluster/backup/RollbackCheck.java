package depot.cluster.backup;

import depot.cluster.catalog.BackupStoreMark;
import depot.cluster.catalog.MapChange;
import depot.cluster.partition.Marks;
import depot.plan.ShardId;
import depot.runtime.Timing;
import depot.shard.ShardTree;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/// Compares the partitions with whatever the newest backup has gained beyond the catalog's
/// [BackupStoreMark], and then advances that. On three machines the catalog's records go back with
/// the partitions' disks, and only the store can show the loss.
///
/// The mark goes back with them too. So each stored version is compared once in each history of the
/// catalog, and a loss that has been accepted is not found again. But a node whose disk has stayed
/// spreads its map, with the later mark. So each process also compares what the mark covers, as far
/// as the catalog's own records allow.
final class RollbackCheck implements BackupSchedule.Duty {
  /// @param claim to which the mark advances once the versions have been compared
  /// @param partitions of the backup that has those
  private record Unseen(long claim, Marks versions, int partitions) {}

  private interface VersionFilter {
    Marks among(Marks versions) throws IOException;
  }

  private final BackupSources cluster;

  /// By this process.
  private volatile long comparedClaim = -1;

  RollbackCheck(BackupSources cluster) {
    this.cluster = cluster;
  }

  /// It never asks for a job.
  @Override
  public Optional<BackupJob> due() throws IOException {
    var _ = run();
    return Optional.empty();
  }

  /// Returns false if a partition or the catalog did not answer.
  boolean run() throws IOException {
    Optional<Unseen> unseen = unseen(cluster.records()::neverGivenUp);
    if (unseen.isEmpty()) {
      return true;
    } else if (!compare(unseen.get())) {
      return false;
    }
    comparedClaim = unseen.get().claim();
    var mark = new BackupStoreMark(cluster.store().toString(), unseen.get().claim());
    return commit(new MapChange.RecordBackupStore(mark));
  }

  /// The stored versions that have yet to be compared. It waits for no partition, unless the map
  /// has lost some, which no cut would show.
  Marks uncompared() throws IOException {
    Marks versions =
        unseen(cluster.records()::unrecordedAmong).map(Unseen::versions).orElse(Marks.NONE);
    if (!versions.partitions().tailSet(cluster.topology().map().partitions()).isEmpty()) {
      var _ = run();
    }
    return versions;
  }

  /// By the newest backup that can be read. The mark stays before a newer one, which may be put
  /// back.
  ///
  /// @param doubted picks from the versions that the mark covers
  private Optional<Unseen> unseen(VersionFilter doubted) throws IOException {
    BackupIndex index = cluster.ownIndex();
    long compared = Math.min(cluster.seenClaim().orElse(-1L), comparedClaim);
    long claim = index.lastChange();
    for (BackupIndex.Entry backup : index.backups().reversed()) {
      if (claim <= compared) {
        break;
      }
      Optional<BackupContents> contents = backup.readIfSound(cluster.store());
      if (contents.isPresent()) {
        // This also brings the mark in this node's map up to date.
        cluster.requireMember();
        Optional<Long> seen = cluster.seenClaim();
        List<StoredPartition> stored = contents.get().partitions();
        boolean adopted = backup.equals(index.backups().getLast());
        Marks all = ownVersionsIn(stored, 0, adopted);
        var versions =
            new HashSet<>(
                (seen.isPresent() ? doubted.among(all) : cluster.records().neverGivenUp(all))
                    .list());
        seen.ifPresent(mark -> versions.addAll(ownVersionsIn(stored, mark, adopted).list()));
        return Optional.of(
            new Unseen(
                Math.max(claim, Claim.numberOf(backup.contents())),
                new Marks(List.copyOf(versions)),
                backup.summary().partitions()));
      }
      claim = Math.min(claim, Claim.numberOf(backup.contents()) - 1);
    }
    return claim <= compared ? Optional.empty() : Optional.of(new Unseen(claim, Marks.NONE, 0));
  }

  private boolean compare(Unseen unseen) throws IOException {
    boolean compared = cluster.records().recordLossesAmong(unseen.versions());
    // Partitions that the map has lost are added again, even while others are silent.
    return (unseen
                .versions()
                .partitions()
                .tailSet(cluster.topology().map().plannedPartitions())
                .isEmpty()
            || commit(new MapChange.PlanPartitions(unseen.partitions())))
        && compared;
  }

  /// @param adopted whether this cluster descends from what others wrote there too. A take-over
  ///   makes the restored backup the newest
  private Marks ownVersionsIn(List<StoredPartition> stored, long afterClaim, boolean adopted) {
    var marks = new ArrayList<Marks.Mark>();
    for (int partition = 0; partition < stored.size(); partition++) {
      comparableShards(partition, stored.get(partition))
          .forEach((shard, image) -> {
            if ((adopted || image.cluster().equals(cluster.identity()))
                && Claim.numberOf(image.manifest()) > afterClaim
                && image.version() > 0) {
              marks.add(image.markOf(shard));
            }
          });
    }
    return new Marks(marks);
  }

  /// The root, and the children of the splits that the catalog has too. Any other is of another
  /// history, whose loss shows in the parent: its seal is a version.
  private Map<ShardId, StoredPartition> comparableShards(int partition, StoredPartition stored) {
    Map<Integer, ShardTree.Split> then = stored.tree().splitByParent();
    Map<Integer, ShardTree.Split> now = cluster.topology().map().tree(partition).splitByParent();
    var shards = new TreeMap<ShardId, StoredPartition>();
    stored
        .shards()
        .forEach((number, image) -> {
          int parent = ShardTree.parentOf(number);
          if (number == ShardTree.ROOT || Objects.equals(then.get(parent), now.get(parent))) {
            shards.put(new ShardId(partition, number), image);
          }
        });
    return shards;
  }

  private boolean commit(MapChange change) {
    return cluster.catalog().confirmAndRefresh(change, Timing.CLIENT_COMMIT);
  }
}
