package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.cluster.objectstore.ObjectStore;
import depot.cluster.rpc.JsonCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/// The store's list of backups. What it does not lead to is no backup.
///
/// @param owner the identity of the one cluster that may change the store
/// @param backups the oldest first
/// @param finishedJobs the latest, the oldest first. Kept from format level 6
/// @param restoredPlanId from which the last cluster to take the store over went on. Likewise
/// @param damagedFiles the keys of those that failed when they were last read. From format level 7
record BackupIndex(
    String owner,
    List<Entry> backups,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<List<FinishedJob>> finishedJobs,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<Long> restoredPlanId,
    @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<List<String>> damagedFiles) {
  static final BackupIndex EMPTY = new BackupIndex("", List.of());

  private static final int MAX_FINISHED_JOBS = 1_000;

  /// @param key see [Backups.Request#keyIn]
  /// @param backup the one that it took or restored
  record FinishedJob(String key, BackupSummary backup) {}

  BackupIndex(String owner, List<Entry> backups) {
    this(owner, backups, Optional.empty(), Optional.empty(), Optional.empty());
  }

  /// @param contents its [BackupContents]
  record Entry(BackupSummary summary, StoredFile contents) {
    BackupContents read(ObjectStore store) throws IOException {
      return JsonCodec.decodeStored(contents.read(store), BackupContents.class);
    }

    /// Empty if its contents are missing or damaged.
    Optional<BackupContents> readIfSound(ObjectStore store) throws IOException {
      try {
        return Optional.of(read(store));
      } catch (BackupRefusedException _) {
        return Optional.empty();
      }
    }
  }

  /// The highest id so far, or 0. A backup goes only when one with a higher id comes.
  long lastId() {
    return backups.stream().mapToLong(it -> it.summary().id()).max().orElse(0);
  }

  /// The number of the latest [Claim] that added or changed a backup, or 0. It never falls.
  long lastChange() {
    return backups.stream().mapToLong(it -> Claim.numberOf(it.contents())).max().orElse(0);
  }

  Optional<BackupSummary> resultOf(String jobKey) {
    return finishedJobs.stream()
        .flatMap(List::stream)
        .filter(job -> job.key().equals(jobKey))
        .map(FinishedJob::backup)
        .findAny();
  }

  BackupIndex with(FinishedJob job) {
    var jobs = new ArrayList<>(finishedJobs.orElse(List.of()));
    jobs.add(job);
    jobs.subList(0, Math.max(0, jobs.size() - MAX_FINISHED_JOBS)).clear();
    return new BackupIndex(owner, backups, Optional.of(jobs), restoredPlanId, damagedFiles);
  }

  boolean isWritableBy(String cluster) {
    return backups.isEmpty() || owner.equals(cluster);
  }

  /// Otherwise a cluster that was founded anew would expire the lost one's backups with empty ones.
  BackupIndex requireWritableBy(String cluster) {
    if (!isWritableBy(cluster)) {
      throw new BackupRefusedException(
          "the backup store has the backups of another cluster, %s. If that one is lost, run 'depot backups restore --take-over'; otherwise give this one a store of its own"
              .formatted(owner));
    }
    return this;
  }

  Optional<Entry> newest() {
    return backups.reversed().stream().findFirst();
  }
}
