package depot.server;

import depot.cluster.catalog.Codec;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/// A node's hold on the directory of its state: one process at a time, and always the same node.
final class NodeDirectory implements AutoCloseable {
  record Owner(String cluster, String node) {}

  private final FileChannel lock;

  /// @throws IllegalArgumentException if the directory is in use, or is another node's
  NodeDirectory(Path directory, Owner owner) throws IOException {
    Files.createDirectories(directory);
    lock =
        FileChannel.open(
            directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (lock.tryLock() == null) {
        throw new IllegalArgumentException("another process is using " + directory);
      }
      claim(directory.resolve("owner"), owner);
    } catch (IOException | IllegalArgumentException e) {
      lock.close();
      throw e;
    }
  }

  private static void claim(Path file, Owner owner) throws IOException {
    Optional<Owner> recorded = read(file);
    if (recorded.isEmpty()) {
      Files.write(file, Codec.encodeChecked(owner));
    } else if (!recorded.get().equals(owner)) {
      throw new IllegalArgumentException(
          "%s belongs to node %s of cluster %s, not to %s of %s"
              .formatted(
                  file.getParent(),
                  recorded.get().node(),
                  recorded.get().cluster(),
                  owner.node(),
                  owner.cluster()));
    }
  }

  /// The record guards against a slip of the operator's. Damage to it must not keep a node down.
  private static Optional<Owner> read(Path file) throws IOException {
    try {
      return Optional.of(Codec.decode(Files.readAllBytes(file), Owner.class));
    } catch (NoSuchFileException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
