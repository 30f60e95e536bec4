package depot.plan;

/// One shard of a partition. The name means the same in every cluster and backup, which that of its
/// Raft group need not.
///
/// No partition has a second shard yet. Code that relies on that says so by calling [#only] or
/// [#asPartition].
public record ShardId(int partition, int number) implements Comparable<ShardId> {
  public ShardId {
    if (number < 0) {
      throw new IllegalArgumentException(
          "partition %s cannot have a shard %s".formatted(partition, number));
    }
  }

  /// Shard 0, for what it keeps however many shards there are, such as the partition's loads.
  public static ShardId root(int partition) {
    return new ShardId(partition, 0);
  }

  /// The shard of a partition, for a caller that is right only while there is just one.
  public static ShardId only(int partition) {
    return root(partition);
  }

  /// The inverse of [#only], for a format or a caller that has no place for a shard's number.
  ///
  /// @throws IllegalStateException for any shard but the root, which would be mistaken for it
  public int asPartition() {
    if (number != 0) {
      throw new IllegalStateException(
          "shard %s cannot stand for all of partition %s".formatted(number, partition));
    }
    return partition;
  }

  @Override
  public int compareTo(ShardId other) {
    int order = Integer.compare(partition, other.partition);
    return order != 0 ? order : Integer.compare(number, other.number);
  }

  /// What follows the word "partition" in a message.
  @Override
  public String toString() {
    return number == 0 ? Integer.toString(partition) : partition + ", shard " + number;
  }
}
