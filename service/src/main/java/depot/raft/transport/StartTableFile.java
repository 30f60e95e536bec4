package depot.raft.transport;

import com.fasterxml.jackson.annotation.JsonInclude;
import depot.raft.ProcessStart;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.ReplicationJson;
import depot.runtime.Threads;
import depot.runtime.Timing;
import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/// Keeps a [StartTable] across restarts. It is written in the background, and waited for only
/// briefly, since a node with a full or hung disk must still answer. A node that has lost it learns
/// the starts again from its peers.
public final class StartTableFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StartTableFile.class);

  /// No group has a dot in its name.
  private static final String NAME = "starts.json";

  /// @param digest of the cluster's identity and the starts
  /// @param place where it was written. It only orders a start's predecessors, so it needs no
  ///   digest. Earlier releases ignore it
  public record Saved(
      SortedMap<String, ProcessStart> starts,
      String digest,
      @JsonInclude(JsonInclude.Include.NON_ABSENT) Optional<String> place) {}

  private final Path directory;
  private final String address;
  private final UUID cluster;
  private final StartTable table;
  private final ExecutorService writer = Threads.serial("saving-starts");
  private final AtomicBoolean retrying = new AtomicBoolean();

  /// The write that has not begun, and so will include every change until now.
  private Optional<CompletableFuture<?>> queued = Optional.empty();

  private volatile Map<String, ProcessStart> synced = Map.of();

  /// Only the writer uses it.
  private boolean failing;

  public StartTableFile(Path directory, String address, UUID cluster, StartTable table) {
    this.directory = directory;
    this.address = address;
    this.cluster = cluster;
    this.table = table;
    load();
    table.saveWith(this::saveSoon);
    // Its own number matters only to peers.
    if (table.all().size() > 1) {
      var _ = saveSoon();
    }
  }

  private void load() {
    Path file = directory.resolve(NAME);
    try {
      Saved saved = ReplicationJson.decode(Files.readAllBytes(file), Saved.class);
      if (!saved.digest().equals(digest(saved.starts()))) {
        throw new IOException("it is damaged, or from another cluster");
      }
      boolean inSamePlace = saved.place().equals(place());
      saved.starts().forEach((node, start) -> table.load(node, start, inSamePlace));
    } catch (NoSuchFileException _) {
      LOG.debug("no starts are recorded in {}", directory);
    } catch (IOException e) {
      LOG.warn("{} is unreadable, and will be written again: {}", file, e.toString());
    }
  }

  /// A copy of the disk has another address or another inode, unless it is of the whole machine.
  private Optional<String> place() {
    try {
      return Optional.of(
          address + " " + Files.readAttributes(directory, BasicFileAttributes.class).fileKey());
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  private String digest(SortedMap<String, ProcessStart> starts) {
    byte[] json = ReplicationJson.encode(List.of(cluster, starts));
    return HexFormat.of().formatHex(CheckpointManifest.digestOf(json));
  }

  /// Waits briefly until every start that is known now is on the disk, and returns whether it is.
  public boolean awaitSynced() {
    Map<String, ProcessStart> known = table.all();
    table.saved().join();
    Map<String, ProcessStart> onDisk = synced;
    return known.entrySet().stream()
        .allMatch(start -> {
          ProcessStart saved = onDisk.get(start.getKey());
          return saved != null && saved.number() >= start.getValue().number();
        });
  }

  private synchronized CompletableFuture<?> saveSoon() {
    if (queued.isEmpty()) {
      try {
        queued =
            Optional.of(
                CompletableFuture.runAsync(this::save, writer)
                    .exceptionally(_ -> null)
                    .completeOnTimeout(
                        null,
                        Timing.Replicas.SAVE_STARTS_TIMEOUT.toMillis(),
                        TimeUnit.MILLISECONDS));
      } catch (RejectedExecutionException stopping) {
        return CompletableFuture.failedFuture(stopping);
      }
    }
    return queued.get();
  }

  private void save() {
    synchronized (this) {
      queued = Optional.empty();
    }
    SortedMap<String, ProcessStart> starts = table.all();
    Path file = directory.resolve(NAME);
    try {
      var saved = new Saved(starts, digest(starts), place());
      DurableFiles.replace(file, ReplicationJson.encode(saved));
      DurableFiles.sync(directory);
      synced = starts;
      failing = false;
    } catch (IOException | RuntimeException e) {
      if (!failing) {
        LOG.warn("{} cannot be written, and will be tried again: {}", file, e.toString());
      }
      failing = true;
      retryLater();
    }
  }

  private void retryLater() {
    if (!retrying.getAndSet(true)) {
      CompletableFuture.delayedExecutor(
              Timing.Replicas.RESTART_DELAY.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
          .execute(() -> {
            retrying.set(false);
            var _ = saveSoon();
          });
    }
  }

  @Override
  public void close() {
    writer.close();
  }
}
