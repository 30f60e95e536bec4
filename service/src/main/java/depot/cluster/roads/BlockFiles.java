package depot.cluster.roads;

import depot.formats.RoadMapBlocks;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// This node's blocks of road maps, each in a file that is named by its SHA-256. Safe for threads.
final class BlockFiles {
  private static final Logger log = LoggerFactory.getLogger(BlockFiles.class);

  private final Path directory;
  private final BooleanSupplier hasRoom;
  private final LongSupplier nanoClock;

  /// When each block was last stored or asked to be held, or else first seen by this process.
  private final Map<String, Long> wantedAtNanos = new HashMap<>();

  /// Those whose last read failed. They count as absent, but stay: the failure may pass.
  private final Set<String> unreadable = ConcurrentHashMap.newKeySet();

  BlockFiles(Path directory, BooleanSupplier hasRoom, LongSupplier nanoClock) {
    this.directory = directory;
    this.hasRoom = hasRoom;
    this.nanoClock = nanoClock;
  }

  /// Returns the block's id, once it is synced.
  String put(byte[] block) throws IOException {
    String id = RoadMapBlocks.idOf(block);
    synchronized (this) {
      wantedAtNanos.put(id, nanoClock.getAsLong());
      if (read(id).isEmpty()) {
        if (!hasRoom.getAsBoolean()) {
          throw new IOException("the disk is too full for a road map");
        }
        DurableFiles.createDirectories(directory);
        DurableFiles.replace(fileOf(id), block);
        unreadable.remove(id);
      }
      DurableFiles.sync(directory);
    }
    return id;
  }

  /// A damaged block is deleted, so that it is fetched again.
  Optional<byte[]> read(String id) throws IOException {
    try {
      byte[] block = Files.readAllBytes(fileOf(id));
      unreadable.remove(id);
      if (RoadMapBlocks.idOf(block).equals(id)) {
        return Optional.of(block);
      }
      log.warn("{} is damaged, and will be fetched again", fileOf(id));
      Files.deleteIfExists(fileOf(id));
    } catch (NoSuchFileException _) {
      // It is not here.
    } catch (IOException e) {
      log.warn("{} cannot be read, and will be fetched again: {}", fileOf(id), e.toString());
      unreadable.add(id);
    }
    return Optional.empty();
  }

  /// Whether the block is here. If so, it stays for as long as a new one would.
  synchronized boolean renew(String id) {
    boolean here = !unreadable.contains(id) && Files.exists(fileOf(id));
    if (here) {
      wantedAtNanos.put(id, nanoClock.getAsLong());
    }
    return here;
  }

  List<String> ids() throws IOException {
    return DurableFiles.list(directory).stream()
        .map(DurableFiles::name)
        .filter(RoadMapBlocks::isHash)
        .toList();
  }

  synchronized boolean isUnwantedSince(String id, long nanos) {
    return wantedAtNanos.computeIfAbsent(id, _ -> nanoClock.getAsLong()) - nanos < 0;
  }

  synchronized void deleteIfUnwantedSince(String id, long nanos) throws IOException {
    if (isUnwantedSince(id, nanos)) {
      Files.deleteIfExists(fileOf(id));
      wantedAtNanos.remove(id);
      unreadable.remove(id);
    }
  }

  private Path fileOf(String id) {
    if (!RoadMapBlocks.isHash(id)) {
      throw new IllegalArgumentException(
          "a block is named by its SHA-256, in 64 hexadecimal digits");
    }
    return directory.resolve(id);
  }
}
