package depot.store;

/// What became of a retraction, a part of one, or an erasure.
public sealed interface RemovalResult {
  /// This call or an earlier one made the removal; or a dry run counted what it would take.
  ///
  /// @param version that of the removal; for a dry run, the current one
  /// @param repeated whether it was made before this call
  record Removed(long version, long drops, boolean repeated) implements RemovalResult {}

  /// A shard below shard 0 has used up the erasure's id, and has taken nothing.
  record OverLimit() implements RemovalResult {}

  /// The batch that is to be retracted has not been saved.
  record NoSuchBatch() implements RemovalResult {}

  /// The batch or the erasure that made this version has the same id and other content.
  record Conflict(long version) implements RemovalResult {}

  /// The part is kept, but takes nothing until the others come.
  record Incomplete() implements RemovalResult {}
}
