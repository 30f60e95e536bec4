package depot.cluster.archive;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import depot.cluster.partition.DiskSpaceGuard;
import depot.store.DurableFiles;
import depot.store.UncachedFile;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The plan bodies on this node's disk, each in a file named by its key.
///
/// A file counts as a copy only while [#holds] says so: this process has written and synced it, or
/// read it back against its key, and it has not changed since. A damaged file is never deleted. It
/// stops counting until [#put] renames a sound one over it.
final class PlanBodyStore {
  private static final Logger log = LoggerFactory.getLogger(PlanBodyStore.class);
  private static final String TEMPORARY_PREFIX = "draft";

  /// The JDK copies a heap buffer to native memory of the same size, and keeps that for the thread.
  private static final int CHUNK_BYTES = 256 << 10;

  /// With a round every 5 s, this reads back 2 GiB in about 11 minutes.
  private static final long SCRUB_BYTES_PER_ROUND = 16 << 20;

  /// A file's size and modification time when it was last verified.
  private record FileStamp(long bytes, FileTime modified) {}

  private final Path directory;
  private final LongSupplier roomBytes;
  private final Map<String, FileStamp> verified = new ConcurrentHashMap<>();
  private final Set<String> damaged = ConcurrentHashMap.newKeySet();

  /// For each body that the chain does not list here, the id of the newest plan when that was first
  /// noticed.
  private final Map<String, Long> unlistedSince = new HashMap<>();

  /// The keys retained since the last sweep. The next sweep's list may be older than that.
  private final Set<String> retained = new HashSet<>();

  /// When each body was last sent here, whether or not it could be stored. The chain may list it on
  /// this node at any moment after that.
  private final Map<String, Long> expectedAtNanos = new ConcurrentHashMap<>();

  private volatile boolean scannedOnce;
  private String lastScrubbed = "";

  PlanBodyStore(Path directory) {
    this(directory, () -> DiskSpaceGuard.roomForPlans(directory));
  }

  PlanBodyStore(Path directory, LongSupplier roomBytes) {
    this.directory = directory.toAbsolutePath();
    this.roomBytes = roomBytes;
    try {
      for (Path file : DurableFiles.list(directory)) {
        if (DurableFiles.name(file).startsWith(TEMPORARY_PREFIX)) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      log.warn("cannot delete the unfinished files in {}: {}", directory, e.toString());
    }
  }

  /// Returns the body's key once it would survive a loss of power.
  String put(PlanBody body) throws IOException {
    // A body that is refused is not expected: no planner lists it here.
    if (body.bytes().length > roomBytes.getAsLong()) {
      throw new IOException(
          "a plan of %s bytes would take the room that the disk keeps for its logs"
              .formatted(body.bytes().length));
    }
    String key = body.key();
    try {
      write(body, key);
      return key;
    } finally {
      expect(key);
    }
  }

  private void write(PlanBody body, String key) throws IOException {
    createDirectory();
    Path temporary = Files.createTempFile(directory, TEMPORARY_PREFIX, "");
    try {
      try (var file = FileChannel.open(temporary, WRITE)) {
        byte[] bytes = body.bytes();
        for (int at = 0; at < bytes.length; ) {
          at += file.write(ByteBuffer.wrap(bytes, at, Math.min(CHUNK_BYTES, bytes.length - at)));
        }
        file.force(true);
      }
      install(temporary, key);
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  /// Until the first scan, the directory may be one that a killed process made and never synced.
  private synchronized void createDirectory() throws IOException {
    if (!scannedOnce || verified.isEmpty() || !Files.isDirectory(directory)) {
      Files.createDirectories(directory);
      DurableFiles.sync(directory.resolve(".."));
    }
  }

  /// If the directory's sync fails, the file is left marked as damaged, and so is written again.
  private synchronized void install(Path temporary, String key) throws IOException {
    unlistedSince.remove(key);
    if (!holds(key)) {
      damaged.add(key);
      FileStamp stamp = stamp(temporary);
      Files.move(temporary, directory.resolve(key), ATOMIC_MOVE);
      DurableFiles.sync(directory);
      verified.put(key, stamp);
      damaged.remove(key);
    }
  }

  /// Returns only bytes that match the key. A mismatch or a failed read marks the file as damaged.
  Optional<PlanBody> get(String key, PlanBody.Extent extent) {
    return read(key, extent, false);
  }

  private Optional<PlanBody> read(String key, PlanBody.Extent extent, boolean uncached) {
    Path file = directory.resolve(PlanBody.requireKey(key));
    String damage = "it fails its checksum";
    try (InputStream in =
        uncached
            ? new ByteArrayInputStream(UncachedFile.readAllBytes(file))
            : Files.newInputStream(file)) {
      long size = Files.size(file);
      byte[] prefix = in.readNBytes(PlanBody.PREFIX_BYTES);
      int length =
          extent == PlanBody.Extent.FRONT ? PlanBody.frontLength(prefix, size) : (int) size;
      var body = new PlanBody(Arrays.copyOf(prefix, length));
      for (int at = prefix.length; at < length; at += CHUNK_BYTES) {
        in.readNBytes(body.bytes(), at, Math.min(CHUNK_BYTES, length - at));
      }
      if (body.matches(key, extent)) {
        return Optional.of(body);
      }
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      damage = e.toString();
    }
    if (damaged.add(key)) {
      log.warn("{} is damaged, and will be copied again from another node: {}", file, damage);
    }
    return Optional.empty();
  }

  /// Whether a sound copy is on the disk now, as far as can be told without reading it.
  boolean holds(String key) {
    try {
      return !damaged.contains(key) && stamp(directory.resolve(key)).equals(verified.get(key));
    } catch (IOException missing) {
      return false;
    }
  }

  /// Notes that the chain may list a body on this node, unknown to the last round of repair.
  void expect(String key) {
    expectedAtNanos.put(key, System.nanoTime());
  }

  /// How many of the expected bodies have no sound copy here.
  long countExpectedButLacking() {
    return expectedAtNanos.keySet().stream().filter(key -> !holds(key)).count();
  }

  /// The chain has been read. It has settled the bodies that it lists here, and the others that had
  /// arrived before, except for sound ones that may yet be published.
  void settleExpected(Set<String> listed, long askedAtNanos) {
    expectedAtNanos.keySet().removeAll(listed);
    expectedAtNanos
        .entrySet()
        .removeIf(body ->
            askedAtNanos - body.getValue()
                > (holds(body.getKey()) ? PlanChain.MAX_CUT_AGE.toNanos() : 0));
  }

  Set<String> soundKeys() {
    return verified.keySet().stream().filter(this::holds).collect(Collectors.toSet());
  }

  /// Whether the files that were here at the start have been read, so that [#soundKeys] is
  /// complete.
  boolean scannedOnce() {
    return scannedOnce;
  }

  /// Whether this node has never had a body, or has deleted them all.
  boolean unused() {
    return scannedOnce && verified.isEmpty() && damaged.isEmpty() && expectedAtNanos.isEmpty();
  }

  /// Reads every file that is new to this process or has changed, and the next few of the others.
  /// Call it from one thread.
  void scrub() throws IOException {
    SortedSet<String> present = files();
    long bytes = 0;
    String after = lastScrubbed + " ";
    for (String key :
        Stream.concat(present.tailSet(after).stream(), present.headSet(after).stream()).toList()) {
      if (bytes < SCRUB_BYTES_PER_ROUND && holds(key)) {
        lastScrubbed = key;
        bytes += read(key, PlanBody.Extent.WHOLE, true).map(body -> body.bytes().length).orElse(0);
      }
    }
    verifyChanged();
    scannedOnce = true;
  }

  /// Reads only the files that are new to this process or have changed. Call it from the same
  /// thread as [#scrub].
  void verifyChanged() throws IOException {
    List<String> unknown =
        files().stream().filter(key -> !holds(key) && !damaged.contains(key)).toList();
    if (!unknown.isEmpty()) {
      syncInherited(unknown);
      unknown.forEach(this::verify);
    }
  }

  /// A killed process may have renamed these files and not synced their names.
  private void syncInherited(List<String> keys) {
    try {
      createDirectory();
      DurableFiles.sync(directory);
    } catch (IOException e) {
      log.warn("cannot sync {}, so its plans will be written again: {}", directory, e.toString());
      damaged.addAll(keys);
    }
  }

  private void verify(String key) {
    try {
      FileStamp stamp = stamp(directory.resolve(key));
      get(key, PlanBody.Extent.WHOLE).ifPresent(_ -> verified.put(key, stamp));
    } catch (IOException unreadable) {
      damaged.add(key);
    }
  }

  /// The keys that have a file, sound or not.
  SortedSet<String> files() throws IOException {
    return DurableFiles.list(directory).stream()
        .map(DurableFiles::name)
        .filter(PlanBody::isKey)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /// Restarts a body's grace period before deletion, because it is about to be listed on this node.
  synchronized void retain(String key) {
    unlistedSince.remove(key);
    retained.add(key);
  }

  /// Deletes the bodies that have stayed unlisted for too long ever to be published.
  ///
  /// @param present the keys that were here before the chain was asked
  synchronized void sweep(Set<String> present, Set<String> listed, long newestId)
      throws IOException {
    unlistedSince.keySet().removeIf(key -> listed.contains(key) || !present.contains(key));
    for (String key : present) {
      if (!listed.contains(key)
          && !retained.contains(key)
          && newestId - unlistedSince.computeIfAbsent(key, _ -> newestId) > PlanChain.MAX_LAG) {
        delete(key);
      }
    }
    retained.clear();
  }

  /// Deletes a body that is not listed, and never will be.
  synchronized void delete(String key) throws IOException {
    expectedAtNanos.remove(key);
    Files.deleteIfExists(directory.resolve(key));
    verified.remove(key);
    damaged.remove(key);
  }

  private static FileStamp stamp(Path file) throws IOException {
    var attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return new FileStamp(attributes.size(), attributes.lastModifiedTime());
  }
}
