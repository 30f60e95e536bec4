package depot.lab.fuzz;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/// A directory for a parser that reads files, gone when it is closed.
public record ScratchDirectory(Path root) implements AutoCloseable {
  public static ScratchDirectory open() throws IOException {
    return new ScratchDirectory(Files.createTempDirectory("fuzz"));
  }

  public Path directory(String name) throws IOException {
    return Files.createDirectory(root.resolve(name));
  }

  public Path write(String name, byte[] bytes) throws IOException {
    return Files.write(root.resolve(name), bytes);
  }

  @Override
  public void close() throws IOException {
    DurableFiles.deleteTree(root);
  }
}
