package depot.raft.ratis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import depot.raft.storage.Checkpoint;
import depot.raft.storage.CheckpointManifest;
import depot.raft.storage.LogFile;
import depot.raft.storage.LogPosition;
import depot.raft.storage.ReplicaDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ToLongFunction;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/// Checks the files of a running replica against what it holds in memory. Ratis reads them only
/// when it starts, so damage would otherwise count as a good copy until then.
public final class DiskCheck {
  /// Ratis renames, truncates and replaces its files meanwhile, so one failure proves nothing.
  private static final int MAX_ATTEMPTS = 4;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private interface Step<T> {
    T run() throws IOException;
  }

  private final RatisStateMachineAdapter adapter;
  private final RaftLog log;
  private final ReplicaDirectory replicaDir;

  DiskCheck(RatisStateMachineAdapter adapter, RaftLog log) {
    this.adapter = adapter;
    this.log = log;
    this.replicaDir = adapter.replicaDir();
  }

  /// Checks that every file is there, and reads only the metadata.
  public void checkFilesExist() throws IOException, InterruptedException {
    withRetries(this::checkMetadata);
    withRetries(this::checkCheckpointFilesExist);
    checkLog(LogFile::last);
  }

  /// @param throttle is called with the size of each read, and may block
  public void checkLogContents(IntConsumer throttle) throws IOException, InterruptedException {
    checkLog(file -> {
      long entries = file.read().entries().stream().takeWhile(this::isInLog).count();
      throttle.accept((int) file.path().toFile().length());
      return file.first() + entries - 1;
    });
  }

  /// A file may be whole, and yet hold entries of another term than the log in memory has.
  private boolean isInLog(LogEntryProto entry) {
    return log.contains(TermIndex.valueOf(entry)) || entry.getIndex() < log.getStartIndex();
  }

  public void checkCheckpointContents(IntConsumer throttle)
      throws IOException, InterruptedException {
    for (CheckpointManifest.Item item : withRetries(this::checkCheckpointFilesExist).items()) {
      // A long check outlasts many checkpoints, which link the same large files.
      Checkpoint current = adapter.checkpoint();
      try {
        if (current.manifest().items().contains(item)) {
          item.verify(current.file(item), throttle);
        }
      } catch (NoSuchFileException e) {
        if (current.equals(adapter.checkpoint())) {
          throw e;
        }
      }
    }
  }

  private CheckpointManifest checkCheckpointFilesExist() throws IOException {
    return adapter.checkpoint().verify(0);
  }

  private RaftStorageMetadata checkMetadata() throws IOException {
    RaftStorageMetadata expected = log.loadMetadata();
    List<String> lines = Files.readAllLines(replicaDir.termFile(), ISO_8859_1);
    // Ratis writes a properties file, which escapes the colons in an id.
    if (!lines.contains("term=" + expected.getTerm())
        || lines.stream()
            .noneMatch(it -> it.replace("\\", "").equals("votedFor=" + expected.getVotedFor()))) {
      throw new IOException(replicaDir.termFile() + " does not hold " + expected);
    }
    if (!LogEntryProto.parseFrom(Files.readAllBytes(replicaDir.membersFile()))
        .hasConfigurationEntry()) {
      throw new IOException(replicaDir.membersFile() + " holds no list of members");
    }
    return expected;
  }

  /// @param lastHeld the index of the last entry that a file holds
  private void checkLog(ToLongFunction<LogFile> lastHeld) throws IOException, InterruptedException {
    long end = log.getFlushIndex();
    for (long checked = LogPosition.GENESIS.index(); checked < end; ) {
      long next = checked + 1;
      checked = withRetries(() -> checkLogFrom(next, lastHeld));
    }
  }

  /// @return the index up to which the files hold every synced entry that has not been trimmed
  private long checkLogFrom(long wanted, ToLongFunction<LogFile> lastHeld) throws IOException {
    long next = Math.max(wanted, log.getStartIndex());
    long synced = log.getFlushIndex();
    if (adapter.isTruncating() || log.getStartIndex() < 0 || next > synced) {
      return Long.MAX_VALUE;
    }
    long held = next - 1;
    for (LogFile file : LogFile.all(replicaDir.log())) {
      if (file.first() <= held + 1 && held < file.last() && held < synced) {
        held = Math.max(held, lastHeld.applyAsLong(file));
      }
    }
    if (held < next) {
      throw new IOException(
          "entry %d is corrupt or missing in %s".formatted(next, replicaDir.log()));
    }
    return held;
  }

  private static <T> T withRetries(Step<T> step) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return step.run();
      } catch (IOException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
