package depot.client;

/// The acknowledgment of a batch: it is synced on two machines, and in every plan from now on.
///
/// @param version the version that this batch made, of its shard
/// @param drops those of the batch alone
/// @param shard the one that has it: 0 until the partition splits
public record BatchAcknowledgment(int partition, long version, long drops, int shard) {
  public BatchAcknowledgment(int partition, long version, long drops) {
    this(partition, version, drops, 0);
  }
}
