package depot.cluster.catalog;

import depot.shard.ShardTree;
import java.time.Duration;
import java.util.Optional;

/// Submits commands to the catalog's log, from any node. Reads are commands too, so they are never
/// stale.
public interface Catalog {
  /// The longest command. In base 64 it still fits an entry of the log.
  int MAX_TABLE_COMMAND_BYTES = 750 << 10;

  /// Finds the catalog's leader, commits a command to the named [CatalogTable] and returns its
  /// reply; or empty if none came in time, and then the command may yet apply. It is retried within
  /// the timeout and so may apply more than once: make it idempotent.
  Optional<byte[]> submit(String table, byte[] command, Duration timeout);

  /// Reads the clock of a member that believes it leads, without a commit; empty if none answers in
  /// time. That member may have been deposed, and then [LeaderTime#since] relates its time to no
  /// later entry's.
  Optional<LeaderTime> leaderTime(Duration timeout);

  /// Gives a partition these splits, and returns whether this node's map now has them all open.
  default boolean openSplits(int partition, ShardTree tree, Duration timeout)
      throws InterruptedException {
    return false;
  }
}
