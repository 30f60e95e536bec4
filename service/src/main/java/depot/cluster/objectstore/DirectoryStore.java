package depot.cluster.objectstore;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/// Objects as files, in a directory that every node has mounted. It never makes that directory, so
/// a missing mount is not taken for an empty store.
public record DirectoryStore(Path root) implements ObjectStore {
  @Override
  public void put(String key, byte[] bytes) throws IOException {
    Path file = resolve(key);
    Path folder = Objects.requireNonNull(file.getParent());
    if (!Files.isDirectory(folder)) {
      Files.createDirectories(
          folder,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      DurableFiles.sync(root);
    }
    Path draft = Files.write(resolve(key + ".draft"), bytes);
    DurableFiles.sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(folder);
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(resolve(key)));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /// Drafts are listed too, so that those of a dead writer are deleted like its objects.
  @Override
  public SortedMap<String, Long> list(String folder) throws IOException {
    var sizes = new TreeMap<String, Long>();
    for (Path file : DurableFiles.list(resolve(folder))) {
      try {
        sizes.put(folder + "/" + DurableFiles.name(file), Files.size(file));
      } catch (NoSuchFileException _) {
        // It has been deleted since the directory was read.
      }
    }
    return sizes;
  }

  @Override
  public void delete(String key) throws IOException {
    Path file = resolve(key);
    if (Files.deleteIfExists(file)) {
      DurableFiles.sync(Objects.requireNonNull(file.getParent()));
    }
  }

  private Path resolve(String key) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException(
          "the backup store %s is not a directory; mount or make it".formatted(root));
    }
    return root.resolve(key);
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
