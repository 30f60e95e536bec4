package depot.plan;

import depot.shard.ShardTree;
import java.util.List;

/// One shard of a partition. The name means the same in every cluster and backup.
public record ShardId(int partition, int number) implements Comparable<ShardId> {
  /// The last of the thirteenth level below the root, which has 8,192 shards.
  public static final int MAX_NUMBER = (1 << 14) - 2;

  /// More than a cluster has partitions, and decimal, so that a code can be read.
  private static final int CODES_PER_SHARD = 100_000;

  public ShardId {
    if (number < 0
        || number > MAX_NUMBER
        || (number > 0 && (partition < 0 || partition >= CODES_PER_SHARD))) {
      throw new IllegalArgumentException(
          "partition %s cannot have a shard %s".formatted(partition, number));
    }
  }

  /// Shard 0, for what it keeps however many shards there are, such as the partition's loads.
  public static ShardId root(int partition) {
    return new ShardId(partition, 0);
  }

  /// The inverse of [#code].
  public static ShardId ofCode(int code) {
    return code < 0 ? root(code) : new ShardId(code % CODES_PER_SHARD, code / CODES_PER_SHARD);
  }

  /// The number of its Raft group, and its name in logs, checkpoints and calls between nodes. A
  /// root's is that of its partition, and 300007 is shard 3 of partition 7.
  public int code() {
    return number * CODES_PER_SHARD + partition;
  }

  public boolean isRoot() {
    return number == ShardTree.ROOT;
  }

  /// Of any shard but the root.
  public ShardId parent() {
    return new ShardId(partition, ShardTree.parentOf(number));
  }

  public boolean mayHaveChildren() {
    return ShardTree.firstChildOf(number) < MAX_NUMBER;
  }

  public List<ShardId> children() {
    return ShardTree.childrenOf(number).stream().map(it -> new ShardId(partition, it)).toList();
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
