package depot.cluster.replication;

import depot.store.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/// Syncs the log's directory whenever Ratis has begun a new file, and not for every append.
final class LogNames {
  private final Path directory;
  private Path openFile;
  private String identity = "";

  LogNames(Path directory) {
    this.directory = directory;
    this.openFile = directory;
  }

  void sync() throws IOException {
    if (identity.isEmpty() || !identity.equals(identify(openFile))) {
      Disk.sync(directory);
      Optional<LogFile> open = LogFile.all(directory).stream().filter(LogFile::open).findAny();
      openFile = open.map(LogFile::path).orElse(directory);
      identity = open.isPresent() ? identify(openFile) : "";
    }
  }

  /// The name alone won't do: after a truncation, a new file can take it.
  private static String identify(Path file) throws IOException {
    try {
      var attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return attributes.fileKey() + " " + attributes.creationTime();
    } catch (NoSuchFileException e) {
      return "";
    }
  }
}
