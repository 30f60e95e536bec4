package depot.cluster.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import depot.store.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The bodies on this node's disk, each in a file named by its key.
final class Shelf {
  private static final Logger log = LoggerFactory.getLogger(Shelf.class);

  /// The JDK copies a heap buffer to native memory of the same size, and keeps that for the thread.
  private static final int CHUNK_BYTES = 256 << 10;

  private final Path directory;

  /// For each body that the chain does not list here, the newest plan when that was first noticed.
  private final Map<String, Long> unlistedSince = new HashMap<>();

  Shelf(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory.toAbsolutePath());
    Disk.sync(this.directory.resolve(".."));
    for (String name : names()) {
      if (!Body.isKey(name)) {
        Files.delete(directory.resolve(name));
      }
    }
  }

  /// Returns once the body would survive a loss of power.
  String put(Body body) throws IOException {
    String key = body.key();
    Path draft = Files.createTempFile(directory, "draft", "");
    try {
      try (var file = FileChannel.open(draft, WRITE)) {
        byte[] bytes = body.bytes();
        for (int at = 0; at < bytes.length; ) {
          at += file.write(ByteBuffer.wrap(bytes, at, Math.min(CHUNK_BYTES, bytes.length - at)));
        }
        file.force(true);
      }
      synchronized (this) {
        Files.move(draft, directory.resolve(key), ATOMIC_MOVE);
        unlistedSince.remove(key);
      }
      Disk.sync(directory);
      return key;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /// A damaged body is deleted, so that the other holders see that it is missing and replace it.
  Optional<Body> get(String key, Body.Extent extent) throws IOException {
    Path file = directory.resolve(Body.requireKey(key));
    try (InputStream in = Files.newInputStream(file)) {
      long size = Files.size(file);
      byte[] prefix = in.readNBytes(Body.PREFIX_BYTES);
      int length = extent == Body.Extent.FRONT ? Body.frontLength(prefix, size) : (int) size;
      var body = new Body(Arrays.copyOf(prefix, length));
      for (int at = prefix.length; at < length; at += CHUNK_BYTES) {
        in.readNBytes(body.bytes(), at, Math.min(CHUNK_BYTES, length - at));
      }
      if (body.matches(key, extent)) {
        return Optional.of(body);
      }
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
    log.warn("{} fails its checksum, and is deleted", file);
    Files.deleteIfExists(file);
    return Optional.empty();
  }

  SortedSet<String> keys() throws IOException {
    var keys = new TreeSet<>(names());
    keys.removeIf(name -> !Body.isKey(name));
    return keys;
  }

  /// Deletes the bodies that have stayed unlisted for too long ever to be published.
  ///
  /// @param present the keys that were here before the chain was asked
  synchronized void sweep(Set<String> present, Set<String> listed, long newestId)
      throws IOException {
    unlistedSince.keySet().removeIf(key -> listed.contains(key) || !present.contains(key));
    for (String key : present) {
      if (!listed.contains(key)
          && newestId - unlistedSince.computeIfAbsent(key, _ -> newestId) > PlanChain.LONGEST_LAG) {
        Files.deleteIfExists(directory.resolve(key));
      }
    }
  }

  private List<String> names() throws IOException {
    return Disk.list(directory).stream().map(Disk::name).toList();
  }
}
