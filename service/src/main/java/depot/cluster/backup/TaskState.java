package depot.cluster.backup;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Optional;

/// How a polled task stands.
///
/// @param detail what it is doing, why it has failed, or a warning once it is done
/// @param backup the result of a job that takes or restores one
/// @param image the result of a transfer that has stored one
record TaskState(
    Phase phase, String detail, Optional<BackupSummary> backup, Optional<StoredPartition> image) {
  static final TaskState DONE = of(Phase.DONE, "");

  enum Phase {
    @JsonProperty("running")
    RUNNING,
    @JsonProperty("done")
    DONE,
    /// It may succeed later, or on another node.
    @JsonProperty("failed")
    FAILED,
    @JsonProperty("refused")
    REFUSED,
    /// The job expects another revision than the one in the detail.
    @JsonProperty("stale")
    STALE,
    /// The node has no backup store.
    @JsonProperty("no-store")
    NO_STORE
  }

  static TaskState of(Phase phase, String detail) {
    return new TaskState(phase, detail, Optional.empty(), Optional.empty());
  }

  static TaskState done(BackupSummary backup) {
    return new TaskState(Phase.DONE, "", Optional.of(backup), Optional.empty());
  }

  static TaskState done(StoredPartition image) {
    return new TaskState(Phase.DONE, "", Optional.empty(), Optional.of(image));
  }

  static TaskState stale(long revision) {
    return of(Phase.STALE, Long.toString(revision));
  }

  static TaskState noStore() {
    return of(Phase.NO_STORE, "it was started without --backup-store");
  }
}
