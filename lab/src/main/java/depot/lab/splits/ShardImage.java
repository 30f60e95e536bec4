package depot.lab.splits;

import depot.shard.CutRules;
import depot.shard.ShardState;

/// A shard at one version. Sets of batches are bit masks, and all batches belong to one load.
///
/// @param live the batches whose drops have not been removed
/// @param loadIsComplete shard 0's cache of the sum of the shares
record ShardImage(
    ShardState state, int receipts, int live, boolean loadIsComplete, long version, long digest) {
  static final ShardImage EMPTY = new ShardImage(ShardState.OPENED, 0, 0, false, 0, 0);

  boolean has(int batch) {
    return (receipts & batch) != 0;
  }

  ShardImage next(ShardState after) {
    return next(after, receipts, live);
  }

  ShardImage next(ShardState after, int receiptsAfter, int liveAfter) {
    long change = 31L * (31L * after.hashCode() + receiptsAfter) + liveAfter + 1;
    long sum = Long.rotateLeft((digest + change) * 0xD1342543DE82EF95L, 29);
    return new ShardImage(after, receiptsAfter, liveAfter, loadIsComplete, version + 1, sum);
  }

  /// The same version.
  ShardImage with(ShardState other, boolean complete) {
    return new ShardImage(other, receipts, live, complete, version, digest);
  }

  CutRules.Pin pin() {
    return new CutRules.Pin(version, state);
  }
}
