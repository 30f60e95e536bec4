package depot.cluster.backup;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Runs the [BackupJob]s that are due without being asked for. One thread calls [#runIfDue].
final class BackupSchedule {
  private static final Logger log = LoggerFactory.getLogger(BackupSchedule.class);

  /// A job may pin every partition, so one that keeps failing is tried ever more rarely, down to
  /// once in so many rounds.
  private static final int MAX_ROUNDS_PER_JOB = 32;

  /// Finds the job of one kind that is due.
  interface Duty {
    Optional<BackupJob> due() throws IOException;

    /// Hears that the job which it found last has succeeded.
    default void onDone() {}
  }

  interface Runner {
    TaskState runToEnd(BackupJob job) throws InterruptedException;
  }

  /// @param rounds for how many rounds in a row the job has been due, and has not succeeded
  private record Failure(Optional<BackupJob> job, int rounds, String reason) {}

  private final List<Duty> duties;
  private final Runner runner;
  private final Map<Duty, Failure> failures = new ConcurrentHashMap<>();

  /// @param duties the failure of one holds no other back
  BackupSchedule(List<Duty> duties, Runner runner) {
    this.duties = duties;
    this.runner = runner;
  }

  /// Why the last round failed, if it did.
  Optional<String> problem() {
    return duties.stream()
        .map(failures::get)
        .filter(Objects::nonNull)
        .map(Failure::reason)
        .distinct()
        .reduce((a, b) -> a + "; " + b);
  }

  /// For a round in which another node keeps the schedule.
  void standBy() {
    failures.clear();
  }

  void runIfDue() throws InterruptedException {
    Optional<String> before = problem();
    for (Duty duty : duties) {
      run(duty)
          .ifPresentOrElse(failure -> failures.put(duty, failure), () -> failures.remove(duty));
    }
    if (!problem().equals(before)) {
      problem().ifPresent(reason -> log.warn("The scheduled backups have stopped: {}", reason));
    }
  }

  private Optional<Failure> run(Duty duty) throws InterruptedException {
    Optional<BackupJob> due;
    try {
      due = duty.due();
    } catch (IOException | BackupRefusedException e) {
      return Optional.of(new Failure(Optional.empty(), 0, PolledTasks.reasonOf(e)));
    }
    if (due.isEmpty()) {
      return Optional.empty();
    }
    Failure last = failures.get(duty);
    int rounds = last != null && last.job().equals(due) ? last.rounds() + 1 : 1;
    if (last != null && Integer.bitCount(rounds) > 1 && rounds % MAX_ROUNDS_PER_JOB != 0) {
      return Optional.of(new Failure(due, rounds, last.reason()));
    }
    TaskState end = runner.runToEnd(due.get());
    if (end.phase() != TaskState.Phase.DONE) {
      return Optional.of(new Failure(due, rounds, end.detail()));
    }
    duty.onDone();
    return Optional.empty();
  }
}
