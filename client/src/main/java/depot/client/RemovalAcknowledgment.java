package depot.client;

/// A cluster's answer to a retraction, an erasure or an expiry.
///
/// @param version that of the removal, or the current one after a dry run. It is 0 for a batch of a
///   load that was never saved
/// @param removed how many drops went, or would go
/// @param remaining for an erasure that was made before, the drops that are now in its area
/// @param removedBefore for a dry run, what the same erasure or expiry has taken already
/// @param needsExpect for a dry run, whether the removal is refused unless its count is given
/// @param shard whose version it is: that of a retracted batch, or else 0
/// @param held for a dry run [with a limit][RemovalClient#atMost], all the drops of the partition
public record RemovalAcknowledgment(
    int partition,
    long version,
    long removed,
    long remaining,
    long removedBefore,
    boolean needsExpect,
    int shard,
    long held) {
  /// It is no member of the body, which is the same for every repeat.
  public static final String REMAINING_HEADER = "Depot-Remaining";

  public RemovalAcknowledgment(int partition, long version, long removed) {
    this(partition, version, removed, 0, 0, false, 0, 0);
  }
}
