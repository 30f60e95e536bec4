package depot.raft.storage;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/// Runs before each sync of the log. It syncs the directory whenever Ratis has begun a new file,
/// and fails if the open file has been deleted or cut short: Ratis would go on acknowledging
/// entries that no restart could read.
public final class LogDirectorySync {
  /// @param identity the name alone won't do: after a truncation, a new file can take it
  private record OpenFile(Path path, String identity, long bytes) {
    static Optional<OpenFile> at(Path path) throws IOException {
      try {
        var attributes = Files.readAttributes(path, BasicFileAttributes.class);
        String identity = attributes.fileKey() + " " + attributes.creationTime();
        return Optional.of(new OpenFile(path, identity, attributes.size()));
      } catch (NoSuchFileException e) {
        return Optional.empty();
      }
    }
  }

  private final Path directory;
  private @Nullable OpenFile known;

  public LogDirectorySync(Path directory) {
    this.directory = directory;
  }

  public void sync() throws IOException {
    OpenFile before = known;
    Optional<OpenFile> now = before == null ? Optional.empty() : OpenFile.at(before.path);
    if (before == null || now.isEmpty() || !now.get().identity.equals(before.identity)) {
      DurableFiles.sync(directory);
      Optional<LogFile> open = LogFile.all(directory).stream().filter(LogFile::open).findAny();
      now = open.isPresent() ? OpenFile.at(open.get().path()) : Optional.empty();
    } else if (now.get().bytes < before.bytes) {
      throw new IOException(before.path + " has been cut short");
    }
    known = now.orElseThrow(() -> new IOException("the open file in " + directory + " is gone"));
  }
}
