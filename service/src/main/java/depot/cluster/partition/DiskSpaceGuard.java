package depot.cluster.partition;

import depot.cluster.catalog.DiskLevel;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/// How much more a node may write. It keeps a reserve, so that when batches are refused the logs,
/// pins and checkpoints still go on, and so do plans.
public final class DiskSpaceGuard implements LongSupplier {
  /// A node is given more replicas only while it has room for as many as it may copy at once.
  private static final int ROOM_FOR_REPLICAS = 4;

  private final LongSupplier usableBytes;
  private final long reserveBytes;

  /// Never falls, so that a node does not take back a replica that has just filled its disk.
  private long largestReplicaBytes;

  private DiskLevel level = DiskLevel.AMPLE;

  DiskSpaceGuard(LongSupplier usableBytes, long reserveBytes) {
    this.usableBytes = usableBytes;
    this.reserveBytes = reserveBytes;
  }

  static DiskSpaceGuard of(Path directory) {
    File file = directory.toFile();
    return new DiskSpaceGuard(file::getUsableSpace, DiskLevel.reserveOf(file.getTotalSpace()));
  }

  /// The bytes that plans may still take on a directory's disk. They get half of the reserve, since
  /// a log that cannot be written stops its replica.
  ///
  /// @param directory need not exist yet
  public static long roomForPlans(Path directory) {
    Path existing = directory.toAbsolutePath();
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    DiskSpaceGuard disk = of(existing);
    return disk.getAsLong() + disk.reserveBytes / 2;
  }

  /// In bytes; negative once part of the reserve is in use.
  @Override
  public long getAsLong() {
    return usableBytes.getAsLong() - reserveBytes;
  }

  /// A disk is full one reserve before batches are refused, which leaves time to hand over. To rise
  /// a level takes half a reserve more than to stay there, so that merges do not change it back and
  /// forth.
  ///
  /// @param replicaBytes of this node's largest replica
  synchronized DiskLevel level(long replicaBytes) {
    largestReplicaBytes = Math.max(largestReplicaBytes, replicaBytes);
    long free = getAsLong();
    DiskLevel now = levelAt(free);
    if (now.compareTo(level) >= 0) {
      level = now;
    } else if (levelAt(free - reserveBytes / 2).compareTo(level) < 0) {
      level = levelAt(free - reserveBytes / 2);
    }
    return level;
  }

  private DiskLevel levelAt(long free) {
    if (free < reserveBytes) {
      return DiskLevel.FULL;
    }
    return free < 2 * reserveBytes + ROOM_FOR_REPLICAS * largestReplicaBytes
        ? DiskLevel.LOW
        : DiskLevel.AMPLE;
  }
}
