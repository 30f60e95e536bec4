package depot.raft.ratis;

import java.io.IOException;
import java.time.Duration;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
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
  private volatile boolean closed;

  /// The thread that last named a file of the log.
  private volatile @Nullable Thread logWriter;

  GuardedStorage(RaftStorage storage) {
    this.storage = storage;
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
      storage.getMetadataFile().persist(next);
    } else if (next.getTerm() == stored.getTerm() && hasVote(next) && !next.equals(stored)) {
      throw new IOException("%s is a second vote, after %s".formatted(next, stored));
    }
  }

  private static boolean hasVote(RaftStorageMetadata metadata) {
    return !metadata.getVotedFor().toString().isEmpty();
  }

  @Override
  public RaftStorageMetadata getMetadata() throws IOException {
    return storage.getMetadataFile().getMetadata();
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
