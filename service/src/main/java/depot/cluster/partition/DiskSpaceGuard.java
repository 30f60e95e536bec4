package depot.cluster.partition;

import java.io.File;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/// How much more a node may write. It keeps a reserve, so that when batches are refused the logs,
/// pins and checkpoints still go on, and so do plans.
final class DiskSpaceGuard implements LongSupplier {
  private static final long MAX_RESERVE_BYTES = 1L << 30;

  private final File directory;
  private final long reserveBytes;

  DiskSpaceGuard(Path directory) {
    this.directory = directory.toFile();
    this.reserveBytes = Math.min(MAX_RESERVE_BYTES, this.directory.getTotalSpace() / 10);
  }

  /// In bytes; negative once part of the reserve is in use.
  @Override
  public long getAsLong() {
    return directory.getUsableSpace() - reserveBytes;
  }
}
