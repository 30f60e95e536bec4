package depot.lab.fuzz;

import depot.store.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/// A directory for a parser that reads files, gone when it is closed.
public record Scratch(Path root) implements AutoCloseable {
  public static Scratch open() throws IOException {
    return new Scratch(Files.createTempDirectory("fuzz"));
  }

  public Path directory(String name) throws IOException {
    return Files.createDirectory(root.resolve(name));
  }

  public Path write(String name, byte[] bytes) throws IOException {
    return Files.write(root.resolve(name), bytes);
  }

  @Override
  public void close() throws IOException {
    Disk.deleteTree(root);
  }
}
