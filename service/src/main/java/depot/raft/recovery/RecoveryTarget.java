package depot.raft.recovery;

import depot.raft.storage.LogPosition;

/// The term and the log entry that a replica must reach before it runs.
///
/// @param term it may have voted in any term up to this
/// @param entry it may have acknowledged any entry up to this
public record RecoveryTarget(long term, LogPosition entry) {
  RecoveryTarget max(RecoveryTarget other) {
    return new RecoveryTarget(Math.max(term, other.term), entry.max(other.entry));
  }
}
