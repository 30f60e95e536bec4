package depot.formats;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Set;

/// A file that is written under a temporary name. Unless it has been moved, it is deleted on
/// closing, or by [#abandonAll].
public record DraftFile(Path path) implements AutoCloseable {
  private static final Set<Path> OPENED = new HashSet<>();
  private static boolean abandoned;

  /// Creates the file, empty. Of several processes that try, only one succeeds.
  ///
  /// @throws java.nio.file.FileAlreadyExistsException if it exists; it is then not ours to close
  public static DraftFile createNew(Path path) throws IOException {
    synchronized (OPENED) {
      requireNotAbandoned();
      OPENED.add(Files.createFile(path));
      return new DraftFile(path);
    }
  }

  /// Has [#abandonAll] delete this file too, though it was not opened here.
  public void adopt() {
    synchronized (OPENED) {
      OPENED.add(path);
    }
  }

  private static void requireNotAbandoned() throws InterruptedIOException {
    if (abandoned) {
      throw new InterruptedIOException("the program is ending");
    }
  }

  public OutputFile open() throws IOException {
    synchronized (OPENED) {
      requireNotAbandoned();
      OPENED.add(path);
      return new OutputFile(path);
    }
  }

  /// Call it before the move, or a power cut may leave the new name with no content.
  public Path synced() throws IOException {
    try (var channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
      channel.force(false);
    }
    return path;
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(path);
    synchronized (OPENED) {
      OPENED.remove(path);
    }
  }

  /// Deletes every draft of this process, and refuses new ones. It is for a shutdown hook, beside
  /// which the other threads run on.
  public static void abandonAll() {
    synchronized (OPENED) {
      abandoned = true;
      for (Path path : OPENED) {
        var _ = path.toFile().delete();
      }
    }
  }
}
