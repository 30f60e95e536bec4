package depot.cluster.backup;

import depot.cluster.objectstore.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/// Finds the files that a late write has put back after a job deleted them. They may hold removed
/// drops. It only asks for a job, since every job's commit deletes them, under a [Claim]. For one
/// thread.
final class StrayFiles implements BackupSchedule.Duty {
  /// S3 takes no request that was signed more than 15 minutes ago.
  private static final long ROUNDS_AFTER_A_CHANGE =
      Duration.ofMinutes(16).dividedBy(BackupTiming.CHECK_DELAY);

  /// A look lists every file.
  static final int ROUNDS_PER_LOOK = 3;

  interface Index {
    BackupIndex read() throws IOException;
  }

  private final ObjectStore store;
  private final Index index;
  private long lastChange;
  private long roundsLeft;

  /// By the last look. A job that is still deleting has some too, so one look is not enough.
  private Set<String> seen = Set.of();

  /// Those for which a job has been asked. A bucket with versioning keeps them even then.
  private final Set<String> swept = new HashSet<>();

  StrayFiles(ObjectStore store, Index index) {
    this.store = store;
    this.index = index;
  }

  @Override
  public Optional<BackupJob> due() throws IOException {
    BackupIndex now = index.read();
    if (now.lastChange() != lastChange) {
      lastChange = now.lastChange();
      roundsLeft = ROUNDS_AFTER_A_CHANGE;
    }
    boolean looks = !seen.isEmpty() || (roundsLeft > 0 && --roundsLeft % ROUNDS_PER_LOOK == 0);
    if (!looks) {
      return Optional.empty();
    }
    Set<String> before = seen;
    seen = straysBeside(now);
    if (seen.stream().anyMatch(before::contains)) {
      swept.addAll(seen);
      return Optional.of(new BackupJob.StoreRemovals(List.of(0)));
    } else if (!swept.isEmpty()) {
      Set<String> keys = Set.copyOf(swept);
      swept.clear();
      store.deleteOldVersions(Claim.DATA, keys::contains);
    }
    return Optional.empty();
  }

  /// None while a backup's contents cannot be read, since it may hold any file.
  private Set<String> straysBeside(BackupIndex now) throws IOException {
    var strays = new HashSet<>(store.list(Claim.DATA).keySet());
    strays.removeIf(key -> Claim.numberOf(key) == 0 || Claim.numberOf(key) > lastChange);
    for (BackupIndex.Entry backup : now.backups()) {
      Optional<BackupContents> contents = backup.readIfSound(store);
      if (contents.isEmpty()) {
        return Set.of();
      }
      backup.contents().keys().forEach(strays::remove);
      contents.get().files().flatMap(StoredFile::keys).forEach(strays::remove);
    }
    return strays;
  }
}
