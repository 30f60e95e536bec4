package depot.store;

/// What became of a batch, or of a part of one.
public sealed interface SaveResult {
  /// The batch is in the partition, whether this call or an earlier one saved it.
  ///
  /// @param drops those of the batch alone
  record Saved(long version, int drops) implements SaveResult {}

  /// The batch that made this version has the same id and other content, of so many drops.
  record Conflict(long version, int drops) implements SaveResult {}

  /// The batch that made this version has another id, which [collides][OffsetSpan#collide] with
  /// this one. Nothing changed.
  record Overlap(Digest id, long version, int drops) implements SaveResult {}

  /// The part is kept, but counts for nothing until the others come.
  record Incomplete() implements SaveResult {}

  /// A batch was saved under this id, and a purge has since forgotten its rows. Nothing changed.
  record Forgotten(long version, int drops) implements SaveResult {}
}
