package depot.store;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/// File operations that survive a power cut. A new name is safe only once its directory is synced.
public final class DurableFiles {
  private DurableFiles() {}

  public static void sync(Path fileOrDirectory) throws IOException {
    try (var channel = FileChannel.open(fileOrDirectory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /// Makes every deletion in and below a directory durable. Others may be deleting meanwhile.
  public static void syncDirectories(Path root) throws IOException {
    if (Files.isDirectory(root)) {
      for (Path entry : list(root)) {
        syncDirectories(entry);
      }
      try {
        sync(root);
      } catch (NoSuchFileException _) {
        // Its parent is synced later.
      }
    }
  }

  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(parent(directory));
      Files.createDirectories(directory);
      sync(parent(directory));
    }
  }

  /// Makes the directory, if there is none, for its owner alone and so that it survives a power
  /// cut.
  public static void createPrivately(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    createDirectories(parent);
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    sync(parent);
  }

  /// Leaves either the old content or the new. The caller syncs the directory.
  public static void replace(Path file, byte[] content) throws IOException {
    Path draft = file.resolveSibling(".depot-draft");
    // One whose sync failed, or that has a bad sector, is not reused.
    Files.deleteIfExists(draft);
    Files.write(draft, content);
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /// Sorted by name; empty if there is no such directory.
  public static List<Path> list(Path directory) throws IOException {
    try (var entries = Files.list(directory)) {
      return entries.sorted().toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /// Deletes a file, or a directory with all that it holds, if it exists. Follows no link.
  public static void deleteTree(Path root) throws IOException {
    if (Files.isDirectory(root, LinkOption.NOFOLLOW_LINKS)) {
      for (Path entry : list(root)) {
        deleteTree(entry);
      }
    }
    Files.deleteIfExists(root);
  }

  public static String name(Path path) {
    return String.valueOf(path.getFileName());
  }

  private static Path parent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
