package depot.raft.ratis;

import java.util.concurrent.atomic.AtomicLong;

/// Bounds the commands that a group's leader has taken and not yet applied.
final class PendingCommandLimit {
  private static final long MAX_GROUP_BYTES = 8 << 20;

  /// With a zone away, each of a thousand partitions has a command in the catalog.
  private static final int MAX_GROUP_COMMANDS = 2048;

  /// Reads and other small commands are exempt from the limits on bytes, so large batches cannot
  /// block them.
  private static final int SMALL_COMMAND_BYTES = 1 << 10;

  private final AtomicLong nodeBytesLeft;
  private long bytes;
  private int commands;

  /// @param nodeBytesLeft shared by all the node's groups
  PendingCommandLimit(AtomicLong nodeBytesLeft) {
    this.nodeBytesLeft = nodeBytesLeft;
  }

  synchronized boolean tryAcquire(int size) {
    boolean fits = bytes + size <= MAX_GROUP_BYTES && size <= nodeBytesLeft.get();
    if (commands == MAX_GROUP_COMMANDS || (size > SMALL_COMMAND_BYTES && !fits)) {
      return false;
    }
    change(1, size);
    return true;
  }

  synchronized void release(int size) {
    change(-1, -size);
  }

  private void change(int count, int size) {
    commands += count;
    bytes += size;
    nodeBytesLeft.addAndGet(-size);
  }
}
