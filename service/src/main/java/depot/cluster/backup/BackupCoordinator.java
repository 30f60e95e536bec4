package depot.cluster.backup;

import depot.cluster.partition.Marks;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs a node's [BackupJob]s, one at a time, and those that are due without being asked for.
final class BackupCoordinator {
  private static final Logger log = LoggerFactory.getLogger(BackupCoordinator.class);
  private static final int MAX_ATTEMPTS = 3;

  /// Each job pins every partition, so one that keeps failing is tried ever more rarely, down to
  /// once in so many rounds.
  private static final int MAX_ROUNDS_PER_JOB = 32;

  private final BackupSources cluster;
  private final BackupSettings settings;
  private final InstantSource clock;
  private final PolledTasks jobs = new PolledTasks("backup-job", 1);

  /// Why the schedule's last round failed, if it did.
  private volatile Optional<String> problem = Optional.empty();

  /// For how many rounds in a row a job has been due, and has not succeeded.
  private int dueRounds;

  BackupCoordinator(BackupSources cluster, BackupSettings settings, InstantSource clock) {
    this.cluster = cluster;
    this.settings = settings;
    this.clock = clock;
  }

  TaskState poll(Backups.Request request) throws InterruptedException {
    return jobs.poll(
        request,
        task -> {
          for (int attempt = 1; ; attempt++) {
            try {
              return run(request.job(), task);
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

  private TaskState run(BackupJob job, PolledTasks.Task task)
      throws IOException, InterruptedException {
    task.requireCaller();
    task.report("reading the store");
    return switch (job) {
      case BackupJob.Take(boolean full) -> take(full, settings.kept(), task);
      case BackupJob.Purge() -> take(false, 1, task);
      case BackupJob.StoreRemovals(List<Integer> partitions) -> {
        new StoreUpdate(cluster, cluster.identity(), task).storeRemovals(Set.copyOf(partitions));
        yield TaskState.DONE;
      }
      case BackupJob.Restore(long id, boolean takeOver) ->
          TaskState.done(new ClusterRestore(cluster, id, task).run(takeOver));
    };
  }

  private TaskState take(boolean full, int kept, PolledTasks.Task task) throws IOException {
    Instant now = clock.instant().truncatedTo(ChronoUnit.SECONDS);
    BackupSummary backup = new StoreUpdate(cluster, cluster.identity(), task).take(full, kept, now);
    log.info(
        "Backup {} has {} drops and {} plans; {} bytes were sent",
        backup.id(),
        backup.drops(),
        backup.plans(),
        backup.sentBytes());
    return TaskState.done(backup);
  }

  Optional<String> problem() {
    return problem;
  }

  /// For a round in which another node keeps the schedule.
  void standBy() {
    problem = Optional.empty();
  }

  /// Takes a backup if the newest is too old. Otherwise it stores any removal that the backups
  /// lack, as after one over HTTP, or a command that was interrupted. One thread calls it.
  void runIfDue() throws InterruptedException {
    Optional<String> failure = Optional.empty();
    try {
      Optional<BackupJob> due = due();
      dueRounds = due.isEmpty() || problem.isEmpty() ? 1 : dueRounds + 1;
      if (Integer.bitCount(dueRounds) > 1 && dueRounds % MAX_ROUNDS_PER_JOB != 0) {
        return;
      } else if (due.isPresent()) {
        var request = new Backups.Request(UUID.randomUUID().toString(), due.get());
        TaskState state;
        do {
          state = poll(request);
        } while (state.phase() == TaskState.Phase.RUNNING);
        failure =
            Optional.of(state)
                .filter(it -> it.phase() != TaskState.Phase.DONE)
                .map(TaskState::detail);
      }
    } catch (IOException | BackupRefusedException e) {
      failure = Optional.of(PolledTasks.reasonOf(e));
    }
    if (failure.isPresent() && !failure.equals(problem)) {
      log.warn("The scheduled backups have stopped: {}", failure.get());
    }
    problem = failure;
  }

  private Optional<BackupJob> due() throws IOException {
    Optional<BackupIndex.Entry> newest =
        Claim.readIndex(cluster.store()).requireWritableBy(cluster.identity()).newest();
    if (cluster.records().isRestoring()) {
      return Optional.empty();
    }
    // A backup from the future shows that a clock has been wrong.
    if (settings.interval().isPositive()
        && (newest.isEmpty()
            ? cluster.records().hasAnyVersion()
            : Duration.between(newest.get().summary().takenAt(), clock.instant())
                    .abs()
                    .compareTo(settings.interval())
                >= 0)) {
      return Optional.of(new BackupJob.Take(false));
    }
    if (newest.isEmpty()) {
      return Optional.empty();
    }
    BackupContents stored = newest.get().read(cluster.store());
    var behind = new ConcurrentSkipListSet<Integer>();
    InParallel.forEachBelow(
        cluster.topology().map().partitions(),
        partition ->
            cluster
                .transfers()
                .lastRemoval(new Marks.Mark(partition, 0, 0))
                .filter(last -> last > stored.versionOf(partition))
                .ifPresent(_ -> behind.add(partition)));
    return behind.isEmpty()
        ? Optional.empty()
        : Optional.of(new BackupJob.StoreRemovals(List.copyOf(behind)));
  }
}
