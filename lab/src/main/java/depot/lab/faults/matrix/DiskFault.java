package depot.lab.faults.matrix;

import depot.lab.faults.rig.NodeDisk;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/// What a disk does to one file. The first four affect the middle of its content.
enum DiskFault {
  FLIPPED_BIT,
  TRUNCATION,
  DELETION,
  /// A bad sector: EIO from a read and SIGBUS from a mapping, until the sector is written again.
  FAILED_READ,
  /// One sync returns EIO. Its pages stay in the cache, marked clean, and never reach the disk.
  FAILED_SYNC;

  void damage(NodeDisk disk, Path file) throws IOException {
    switch (this) {
      case FLIPPED_BIT -> disk.flipBit(file, NodeDisk.usedBytes(file) / 2, 0);
      case TRUNCATION -> {
        try (var channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(NodeDisk.usedBytes(file) / 2);
        }
      }
      case DELETION -> DurableFiles.deleteTree(file);
      case FAILED_READ -> disk.addBadSector(file, NodeDisk.usedBytes(file) / 2);
      case FAILED_SYNC -> throw new IllegalStateException("a failed sync is armed, not applied");
    }
  }
}
