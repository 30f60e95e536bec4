package depot.cluster.backup;

import java.time.Duration;

/// The waits of backups and restores. No answer depends on them.
final class BackupTiming {
  /// Between the schedule's looks at the store.
  static final Duration CHECK_DELAY = Duration.ofSeconds(10);

  /// A poll is held for this long in the hope of its task's end.
  static final Duration LONG_POLL = Duration.ofSeconds(1);

  /// Generous, since a successor sends the files again.
  static final Duration POLL_TIMEOUT = LONG_POLL.plusSeconds(5);

  /// A transfer that is not polled for this long stops.
  static final Duration ABANDON_AFTER = Duration.ofSeconds(20);

  /// The result of a task is kept for this long after its last poll.
  static final Duration RESULT_LIFETIME = Duration.ofMinutes(2);

  /// Between rounds of attempts on a partition's replicas, which together outlast a restart.
  static final Duration RETRY_PAUSE = Duration.ofSeconds(2);

  static final int TRANSFER_ROUNDS = 5;

  private BackupTiming() {}
}
