package depot.raft.transport;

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
import java.util.HexFormat;
import java.util.List;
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
  public record Saved(SortedMap<String, ProcessStart> starts, String digest) {}

  private final Path directory;
  private final UUID cluster;
  private final StartTable table;
  private final ExecutorService writer = Threads.serial("saving-starts");
  private final AtomicBoolean retrying = new AtomicBoolean();

  /// The write that has not begun, and so will include every change until now.
  private Optional<CompletableFuture<?>> queued = Optional.empty();

  /// Only the writer uses it.
  private boolean failing;

  public StartTableFile(Path directory, UUID cluster, StartTable table) {
    this.directory = directory;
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
      saved.starts().forEach(table::load);
    } catch (NoSuchFileException _) {
      LOG.debug("no starts are recorded in {}", directory);
    } catch (IOException e) {
      LOG.warn("{} is unreadable, and will be written again: {}", file, e.toString());
    }
  }

  private String digest(SortedMap<String, ProcessStart> starts) {
    byte[] json = ReplicationJson.encode(List.of(cluster, starts));
    return HexFormat.of().formatHex(CheckpointManifest.digestOf(json));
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
      DurableFiles.replace(file, ReplicationJson.encode(new Saved(starts, digest(starts))));
      DurableFiles.sync(directory);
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
