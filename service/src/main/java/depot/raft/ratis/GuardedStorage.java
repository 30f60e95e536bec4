package depot.raft.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.util.AtomicFileOutputStream;
import org.jspecify.annotations.Nullable;

/// Ratis's storage, with a stored term that never falls, and one vote in each term.
///
/// The thread of an election stores its term without the group's lock. It may do so beside a vote
/// for another candidate, through the same temporary file, or long after it. It may even outlive
/// its run of the replica, and find the next one using that file. So may the thread that writes the
/// log, which cuts and deletes files by their names: Ratis waits only three seconds for it.
final class GuardedStorage implements RaftStorage, RaftStorageMetadataFile {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private final RaftStorage storage;
  private final Path termFile;
  private volatile boolean closed;

  /// Null until the first write. Ratis remembers only what it read at the start.
  private volatile @Nullable RaftStorageMetadata written;

  /// The thread that last named a file of the log.
  private volatile @Nullable Thread logWriter;

  GuardedStorage(RaftStorage storage, Path termFile) {
    this.storage = storage;
    this.termFile = termFile;
  }

  /// @throws IOException if the term's vote is spent, so that the second one is never sent
  @Override
  public synchronized void persist(RaftStorageMetadata next) throws IOException {
    if (closed) {
      throw new IOException("%s comes from a run that has ended".formatted(next));
    }
    RaftStorageMetadata stored = getMetadata();
    if (next.getTerm() > stored.getTerm()
        || (next.getTerm() == stored.getTerm() && !hasVote(stored))) {
      write(next);
    } else if (next.getTerm() == stored.getTerm() && hasVote(next) && !next.equals(stored)) {
      throw new IOException("%s is a second vote, after %s".formatted(next, stored));
    }
  }

  /// Ratis would rename its draft into place even if writing it has failed, as on a full disk.
  private void write(RaftStorageMetadata next) throws IOException {
    var properties = new Properties();
    properties.setProperty("term", Long.toString(next.getTerm()));
    properties.setProperty("votedFor", next.getVotedFor().toString());
    var text = new StringWriter();
    properties.store(text, "");
    var draft = new AtomicFileOutputStream(termFile.toFile());
    try {
      draft.write(text.toString().getBytes(UTF_8));
      draft.close();
    } finally {
      draft.abort();
    }
    written = next;
  }

  private static boolean hasVote(RaftStorageMetadata metadata) {
    return !metadata.getVotedFor().toString().isEmpty();
  }

  @Override
  public RaftStorageMetadata getMetadata() throws IOException {
    RaftStorageMetadata latest = written;
    return latest != null ? latest : storage.getMetadataFile().getMetadata();
  }

  @Override
  public RaftStorageMetadataFile getMetadataFile() {
    return this;
  }

  @Override
  public void initialize() throws IOException {
    storage.initialize();
  }

  /// @throws IllegalStateException once the run has ended
  @Override
  public RaftStorageDirectory getStorageDir() {
    logWriter = Thread.currentThread();
    if (closed) {
      throw new IllegalStateException("the files now belong to a later run");
    }
    return storage.getStorageDir();
  }

  @Override
  public CorruptionPolicy getLogCorruptionPolicy() {
    return storage.getLogCorruptionPolicy();
  }

  /// Ratis may never get as far as [#close]. Never blocks.
  void endRun() {
    closed = true;
  }

  /// Waits for a write that began before the run ended. A thread that has a file's name in hand
  /// uses it before it waits for any lock.
  synchronized void awaitWrites() throws InterruptedException {
    Thread writer = logWriter;
    while (writer != null && writer.getState() == Thread.State.RUNNABLE) {
      wait(POLL_INTERVAL.toMillis());
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    storage.close();
  }
}
