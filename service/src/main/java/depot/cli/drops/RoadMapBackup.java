package depot.cli.drops;

import depot.cli.common.Terminal;
import depot.client.ClusterConnection;
import depot.client.ClusterException;
import depot.client.RoadMapClient;
import depot.cluster.backup.RoadMapRestore;
import depot.formats.DraftFile;
import depot.formats.RoadMapBlocks;
import depot.formats.RoadMapListing;
import depot.plan.ByRoad;
import depot.store.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/// The road maps in a backup. One of a cluster without maps has no such directory.
///
/// ```
/// roads/maps.json   each map's hash, names and the SHA-256 of its file
/// roads/HASH.roads
/// ```
record RoadMapBackup(Path directory) {
  /// It outlasts an election in the catalog.
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

  record Entry(String hash, List<String> names, String sha256) {
    Entry {
      if (!RoadMapBlocks.isHash(hash)) {
        throw new IllegalArgumentException("a road map's hash has 64 hexadecimal digits");
      }
      names.forEach(ByRoad::requireReference);
    }
  }

  static RoadMapBackup in(Path backup) {
    return new RoadMapBackup(backup.resolve("roads"));
  }

  /// The drops must be saved even while the catalog is down or a map is lost, so it only warns of
  /// that, and returns false.
  boolean save(ClusterConnection connection, Terminal terminal) throws IOException {
    var client = new RoadMapClient(connection);
    List<RoadMapListing> maps;
    try {
      maps = client.list(LIST_TIMEOUT);
    } catch (ClusterException refusal) {
      // An earlier release has no such route, and no maps.
      if (refusal.status() != 404) {
        terminal.warn(
            "the backup lacks any road maps that the cluster has: " + refusal.getMessage());
      }
      return refusal.status() == 404;
    }
    var entries = new ArrayList<Entry>();
    for (RoadMapListing map : maps) {
      try {
        entries.add(copy(client, map));
      } catch (ClusterException refusal) {
        terminal.warn(
            "the backup lacks the road map %s: %s".formatted(map.hash(), refusal.getMessage()));
      }
    }
    if (!maps.isEmpty()) {
      DurableFiles.replace(index(), JsonMapper.shared().writeValueAsBytes(entries));
      DurableFiles.sync(directory);
    }
    return entries.size() == maps.size();
  }

  private Entry copy(RoadMapClient client, RoadMapListing map) throws IOException {
    DurableFiles.createDirectories(directory);
    try (var draft = new DraftFile(directory.resolve(".draft"))) {
      try (InputStream in = client.open(map.hash());
          OutputStream out = draft.open()) {
        in.transferTo(out);
      }
      DurableFiles.sync(draft.path());
      var entry = new Entry(map.hash(), map.names(), BackupManifest.sha256(draft.path()));
      Files.move(draft.path(), fileOf(entry));
      return entry;
    }
  }

  /// @param sha256 that [#sha256] gave; null too in a backup of release 0.2.0, which may have maps
  /// @throws IllegalArgumentException if a file is missing or damaged
  List<Entry> readIntact(@Nullable String sha256) throws IOException {
    if (sha256 != null && !sha256.equals(sha256())) {
      throw new IllegalArgumentException(
          index()
              + " is missing or has changed, so nothing was restored. Copy the backup with its folder of road maps");
    } else if (!Files.exists(directory)) {
      return List.of();
    }
    List<Entry> entries;
    try {
      entries = List.of(JsonMapper.shared().readValue(Files.readAllBytes(index()), Entry[].class));
    } catch (JacksonException e) {
      throw new IllegalArgumentException(index() + " is damaged; nothing was restored", e);
    }
    for (Entry entry : entries) {
      if (!BackupManifest.sha256(fileOf(entry)).equals(entry.sha256)) {
        throw new IllegalArgumentException(fileOf(entry) + " is damaged; nothing was restored");
      }
    }
    return entries;
  }

  void restore(List<Entry> entries, ClusterConnection connection, Terminal terminal)
      throws IOException {
    var client = new RoadMapClient(connection);
    for (Entry entry : entries) {
      RoadMapRestore.restore(
              entry.hash, entry.names, client.list(), name -> client.add(fileOf(entry), name))
          .forEach(terminal::warn);
      terminal.result("Restored the road map " + entry.hash);
    }
  }

  /// Of the list of maps; null if there is none.
  @Nullable String sha256() throws IOException {
    return Files.exists(index()) ? BackupManifest.sha256(index()) : null;
  }

  private Path index() {
    return directory.resolve("maps.json");
  }

  private Path fileOf(Entry entry) {
    return directory.resolve(entry.hash + ".roads");
  }
}
