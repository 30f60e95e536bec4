package depot.cluster.catalog;

import depot.cluster.rpc.JsonCodec;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// The maps that this node has given up though they had groups which the catalog has forgotten.
/// Each may be the only evidence of a loss, so it is kept, also on disk, until that is recorded.
public final class MapForks {
  private static final Logger log = LoggerFactory.getLogger(MapForks.class);

  /// @param outranking the catalog's map that took its place
  public record Fork(CatalogMap forgotten, CatalogMap outranking) {}

  record StoredFork(CatalogMap.Update forgotten, CatalogMap.Update outranking) {}

  record Stored(List<StoredFork> forks) {}

  private final Path file;
  private final CopyOnWriteArrayList<Fork> pending = new CopyOnWriteArrayList<>();
  private List<Fork> saved = List.of();

  MapForks(Path file) {
    this.file = file;
  }

  /// Takes from the disk those of that map's cluster.
  void load(CatalogMap current) {
    try {
      saved =
          JsonCodec.decode(Files.readAllBytes(file), Stored.class).forks().stream()
              .map(it -> new Fork(CatalogMap.of(it.forgotten()), CatalogMap.of(it.outranking())))
              .toList();
      saved.stream()
          .filter(it -> it.forgotten().identity().equals(current.identity()))
          .forEach(pending::add);
    } catch (NoSuchFileException _) {
      // The usual case.
    } catch (IOException | IllegalArgumentException e) {
      log.warn("{} is unreadable, so a lost partition may go unreported: {}", file, e.toString());
    }
  }

  /// Call it before the later map can be saved.
  void note(CatalogMap earlier, CatalogMap later) {
    if (!later.groupsForgottenSince(earlier).isEmpty()) {
      pending.add(new Fork(earlier, later));
    }
  }

  /// Oldest first.
  public List<Fork> pending() {
    return List.copyOf(pending);
  }

  /// Call it once the catalog has recorded what was lost.
  public void dismiss(Fork fork) {
    pending.remove(fork);
  }

  /// Call it from one thread at a time.
  void save() throws IOException {
    List<Fork> now = pending();
    if (now.equals(saved)) {
      return;
    } else if (now.isEmpty()) {
      Files.deleteIfExists(file);
    } else {
      List<StoredFork> forks =
          now.stream()
              .map(it -> new StoredFork(it.forgotten().since(0), it.outranking().since(0)))
              .toList();
      DurableFiles.replace(file, JsonCodec.encodeChecked(new Stored(forks)));
    }
    DurableFiles.sync(file.toAbsolutePath().resolveSibling(""));
    saved = now;
  }
}
