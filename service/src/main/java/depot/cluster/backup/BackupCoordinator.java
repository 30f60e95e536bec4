package depot.cluster.backup;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs a node's [BackupJob]s, one at a time.
final class BackupCoordinator {
  private static final Logger log = LoggerFactory.getLogger(BackupCoordinator.class);
  private static final int MAX_ATTEMPTS = 3;

  private final BackupSources cluster;
  private final RollbackCheck rollbacks;
  private final BackupSettings settings;

  private final PolledTasks jobs = new PolledTasks("backup-job", 1);

  BackupCoordinator(BackupSources cluster, RollbackCheck rollbacks, BackupSettings settings) {
    this.rollbacks = rollbacks;
    this.cluster = cluster;
    this.settings = settings;
  }

  RollbackCheck rollbacks() {
    return rollbacks;
  }

  /// For a client. Only the request that starts the job needs the right revision.
  TaskState poll(Backups.Request request) throws InterruptedException {
    return poll(request, true);
  }

  /// For the schedule.
  TaskState runToEnd(BackupJob job) throws InterruptedException {
    var request = new Backups.Request(UUID.randomUUID().toString(), job, Optional.empty());
    TaskState state;
    do {
      state = poll(request, false);
    } while (state.phase() == TaskState.Phase.RUNNING);
    return state;
  }

  private TaskState poll(Backups.Request request, boolean forClient) throws InterruptedException {
    return jobs.poll(
        request.keyIn(cluster.identity()),
        task -> {
          for (int attempt = 1; ; attempt++) {
            try {
              TaskState end = run(request, forClient, task);
              advanceMark();
              return end;
            } catch (IOException failure) {
              log.warn(
                  "Attempt {} at {} failed: {}",
                  attempt,
                  request.job(),
                  PolledTasks.reasonOf(failure));
              // Its client may have gone to another node, whose job a new claim would stop.
              if (attempt == MAX_ATTEMPTS || !task.awaitNextPoll()) {
                throw failure;
              }
            }
          }
        });
  }

  /// The job is done all the same if this fails, and the schedule tries again.
  private void advanceMark() {
    try {
      var _ = rollbacks.run();
    } catch (IOException | BackupRefusedException failure) {
      log.debug("The catalog has not recorded the store's last change: {}", failure.getMessage());
    }
  }

  private TaskState run(Backups.Request request, boolean forClient, PolledTasks.Task task)
      throws IOException, InterruptedException {
    task.requireCaller();
    task.report("reading the store");
    String key = request.keyIn(cluster.identity());
    BackupIndex index = Claim.readIndex(cluster.store());
    if (isLate(request, index)) {
      return TaskState.stale(index.lastId());
    }
    return switch (request.job()) {
      case BackupJob.Take _ -> take(request, forClient, task);
      case BackupJob.Purge _ -> {
        TaskState end = take(request, forClient, task);
        if (end.phase() == TaskState.Phase.DONE) {
          task.report("deleting old versions");
          Claim.deleteOldVersions(cluster.store());
        }
        yield end;
      }
      case BackupJob.StoreRemovals(List<Integer> partitions) -> {
        // A silent partition holds no other back: a removal replaces no batch that was lost.
        var _ = rollbacks.run();
        StoredBackups backups = cluster.claimStore(cluster.identity());
        new StoreUpdate(cluster, backups, task).storeRemovals(Set.copyOf(partitions));
        if (forClient) {
          backups.requireRemovalsIn(it -> partitions.isEmpty() || partitions.contains(it));
        }
        yield TaskState.DONE;
      }
      case BackupJob.Restore(long id, boolean takeOver) -> {
        Optional<BackupSummary> earlier = index.resultOf(key);
        yield earlier.isPresent()
            ? TaskState.done(earlier.get())
            : new ClusterRestore(cluster, index, id, task).run(takeOver, key);
      }
    };
  }

  private boolean isLate(Backups.Request request, BackupIndex index) {
    return request.revision().filter(it -> it != index.lastId()).isPresent()
        && index.resultOf(request.keyIn(cluster.identity())).isEmpty();
  }

  private TaskState take(Backups.Request request, boolean forClient, PolledTasks.Task task)
      throws IOException {
    Instant now = cluster.now().truncatedTo(ChronoUnit.SECONDS);
    String key = request.keyIn(cluster.identity());
    // A new backup would hide a loss that only the newest shows.
    if (!rollbacks.run()) {
      throw new IOException("a partition or the catalog is unavailable; see 'depot status'");
    }
    StoredBackups backups = cluster.claimStore(cluster.identity());
    // This node may have been paused since it began the job.
    task.requireCaller();
    if (isLate(request, backups.index())) {
      return TaskState.stale(backups.index().lastId());
    }
    Optional<BackupSummary> earlier = backups.index().resultOf(key);
    if (earlier.isPresent()) {
      // Its first run may have ended before it had deleted the old files.
      backups.commit(cluster.identity(), Optional.empty());
      return TaskState.done(earlier.get());
    }
    var update = new StoreUpdate(cluster, backups, task);
    BackupSummary backup = update.take(request.job(), settings.kept(), now);
    update.commit(Optional.of(new BackupIndex.FinishedJob(key, backup)).filter(_ -> forClient));
    log.info(
        "Backup {} has {} drops and {} plans; {} bytes were sent",
        backup.id(),
        backup.drops(),
        backup.plans(),
        backup.sentBytes());
    return TaskState.done(backup);
  }
}
