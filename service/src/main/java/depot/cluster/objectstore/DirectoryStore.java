package depot.cluster.objectstore;

import depot.runtime.Threads;
import depot.store.DurableFiles;
import depot.store.UncachedFile;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/// Objects as files, in a directory that every node has mounted. It never makes that directory, so
/// a missing mount is not taken for an empty store.
public final class DirectoryStore implements ObjectStore {
  private final Path root;
  private final ExecutorService threads = Threads.cachedPool("backup-directory");

  public DirectoryStore(Path root) {
    this.root = root;
  }

  @Override
  public void put(String key, byte[] bytes) throws IOException {
    Path file = root.resolve(key);
    Path folder = Objects.requireNonNull(file.getParent());
    var _ =
        call(() -> {
          if (!Files.isDirectory(folder)) {
            Files.createDirectories(
                folder,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            DurableFiles.sync(root);
          }
          Path draft = Files.write(root.resolve(key + ".draft"), bytes);
          DurableFiles.sync(draft);
          Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
          DurableFiles.sync(folder);
          return file;
        });
  }

  @Override
  public Optional<byte[]> get(String key) throws IOException {
    return call(() -> {
      try {
        return Optional.of(UncachedFile.readAllBytes(root.resolve(key)));
      } catch (NoSuchFileException _) {
        return Optional.empty();
      }
    });
  }

  /// Drafts are listed too, so that those of a dead writer are deleted like its objects.
  @Override
  public SortedMap<String, Long> list(String folder) throws IOException {
    return call(() -> {
      var sizes = new TreeMap<String, Long>();
      for (Path file : DurableFiles.list(root.resolve(folder))) {
        try {
          sizes.put(folder + "/" + DurableFiles.name(file), Files.size(file));
        } catch (NoSuchFileException _) {
          // It has been deleted since the directory was read.
        }
      }
      return sizes;
    });
  }

  @Override
  public void delete(String key) throws IOException {
    Path file = root.resolve(key);
    var _ =
        call(() -> {
          if (Files.deleteIfExists(file)) {
            DurableFiles.sync(Objects.requireNonNull(file.getParent()));
          }
          return file;
        });
  }

  /// A mount whose server has gone blocks its callers for ever, so another thread takes that risk.
  private <R> R call(Callable<R> action) throws IOException {
    Future<R> result =
        threads.submit(() -> {
          if (!Files.isDirectory(root)) {
            throw new IOException("it is not a directory; mount or make it");
          }
          return action.call();
        });
    try {
      return result.get(CALL_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      // The message of a FileSystemException is often a path alone.
      throw new IOException(
          "the backup store %s has failed: %s"
              .formatted(root, cause instanceof FileSystemException ? cause : cause.getMessage()),
          cause);
    } catch (TimeoutException _) {
      throw new IOException("the backup store %s does not answer".formatted(root));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
