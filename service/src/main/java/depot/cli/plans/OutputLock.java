package depot.cli.plans;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;

/// Keeps two commands from mixing their plans' files in one directory. The lock is the operating
/// system's, so a command that is killed holds up no other.
record OutputLock(Path file, FileChannel channel) implements AutoCloseable {
  static final String NAME = ".plan.lock";

  /// @throws IOException if another command has it
  static OutputLock take(Path directory) throws IOException {
    Path file = Files.createDirectories(directory).resolve(NAME);
    FileChannel channel = FileChannel.open(file, CREATE, WRITE, NOFOLLOW_LINKS);
    // A file that is not empty has been deleted by its last holder, and so excludes nobody.
    if (isHeld(channel) || channel.size() > 0) {
      channel.close();
      throw new IOException(
          "another command is writing a plan to %s, so this one was not written"
              .formatted(directory));
    }
    return new OutputLock(file, channel);
  }

  private static boolean isHeld(FileChannel channel) {
    try {
      return channel.tryLock() == null;
    } catch (OverlappingFileLockException _) {
      return true;
    } catch (IOException _) {
      // Some network file systems have no locks.
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(file);
      markDeleted();
    }
  }

  private void markDeleted() {
    try {
      channel.write(ByteBuffer.allocate(1));
    } catch (IOException _) {
      // The plan is written by now, and may have filled the disk. That is no failure.
    }
  }
}
