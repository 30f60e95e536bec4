package depot.cluster.tls;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/// Writes files atomically, with their final permissions from the start.
public enum PrivateFiles {
  SECRET("rw-------"),
  PUBLIC("rw-r--r--");

  private final String mode;

  PrivateFiles(String mode) {
    this.mode = mode;
  }

  /// @throws java.nio.file.FileAlreadyExistsException rather than overwrite, even in a race
  public void create(Path file, String text) throws IOException {
    Path temporary = writeTemporary(file, text);
    try {
      Files.createLink(file, temporary);
    } finally {
      Files.delete(temporary);
    }
    DurableFiles.sync(temporary.resolveSibling(""));
  }

  void replace(Path file, String text) throws IOException {
    Files.move(writeTemporary(file, text), file, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(file.toAbsolutePath().resolveSibling(""));
  }

  private Path writeTemporary(Path file, String text) throws IOException {
    Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    var permissions = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
    Path temporary = Files.createTempFile(directory, ".", ".draft", permissions);
    return Files.writeString(temporary, text, ISO_8859_1, WRITE, SYNC);
  }
}
