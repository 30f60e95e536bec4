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
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/// Checks the files of a running replica against what it holds in memory. Ratis reads them only
/// when it starts, so damage would otherwise count as a good copy until then.
public final class DiskCheck {
  /// Ratis renames, truncates and replaces its files meanwhile, so one failure proves nothing.
  private static final int ATTEMPTS = 4;

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  private interface Step<T> {
    T run() throws IOException;
  }

  private final RatisStateMachineAdapter applier;
  private final RaftLog log;
  private final ReplicaDirectory home;

  DiskCheck(RatisStateMachineAdapter applier, RaftLog log) {
    this.applier = applier;
    this.log = log;
    this.home = applier.home();
  }

  /// Checks that every file is there, and reads only the metadata.
  public void checkNames() throws IOException, InterruptedException {
    retried(this::checkMetadata);
    retried(this::checkCheckpointNames);
    checkLog(LogFile::last);
  }

  /// @param pace is told the size of each read, and may hold the check up
  public void checkLogContents(IntConsumer pace) throws IOException, InterruptedException {
    checkLog(file -> {
      int entries = file.read().entries().size();
      pace.accept((int) file.path().toFile().length());
      return file.first() + entries - 1;
    });
  }

  public void checkCheckpointContents(IntConsumer pace) throws IOException, InterruptedException {
    for (CheckpointManifest.Item item : retried(this::checkCheckpointNames).items()) {
      // A long check outlasts many checkpoints, which link the same large files.
      Checkpoint current = applier.checkpoint();
      try {
        if (current.manifest().items().contains(item)) {
          item.verify(current.file(item), pace);
        }
      } catch (NoSuchFileException e) {
        if (current.equals(applier.checkpoint())) {
          throw e;
        }
      }
    }
  }

  private CheckpointManifest checkCheckpointNames() throws IOException {
    return applier.checkpoint().verify(0);
  }

  private RaftStorageMetadata checkMetadata() throws IOException {
    RaftStorageMetadata expected = log.loadMetadata();
    List<String> lines = Files.readAllLines(home.termFile(), ISO_8859_1);
    // Ratis writes a properties file, which escapes the colons in an id.
    if (!lines.contains("term=" + expected.getTerm())
        || lines.stream()
            .noneMatch(it -> it.replace("\\", "").equals("votedFor=" + expected.getVotedFor()))) {
      throw new IOException(home.termFile() + " does not hold " + expected);
    }
    if (!LogEntryProto.parseFrom(Files.readAllBytes(home.membersFile())).hasConfigurationEntry()) {
      throw new IOException(home.membersFile() + " holds no list of members");
    }
    return expected;
  }

  /// @param lastHeld the index of the last entry that a file holds
  private void checkLog(ToLongFunction<LogFile> lastHeld) throws IOException, InterruptedException {
    long end = log.getFlushIndex();
    for (long checked = LogPosition.GENESIS.index(); checked < end; ) {
      long next = checked + 1;
      checked = retried(() -> checkLogFrom(next, lastHeld));
    }
  }

  /// @return the index up to which the files hold every synced entry that has not been trimmed
  private long checkLogFrom(long wanted, ToLongFunction<LogFile> lastHeld) throws IOException {
    long next = Math.max(wanted, log.getStartIndex());
    long synced = log.getFlushIndex();
    if (log.getStartIndex() < 0 || next > synced) {
      return Long.MAX_VALUE;
    }
    long held = next - 1;
    for (LogFile file : LogFile.all(home.log())) {
      if (file.first() <= held + 1 && held < file.last() && held < synced) {
        held = Math.max(held, lastHeld.applyAsLong(file));
      }
    }
    if (held < next) {
      throw new IOException("entry %d is corrupt or missing in %s".formatted(next, home.log()));
    }
    return held;
  }

  private static <T> T retried(Step<T> step) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return step.run();
      } catch (IOException e) {
        if (attempt == ATTEMPTS) {
          throw e;
        }
        Thread.sleep(RETRY_DELAY);
      }
    }
  }
}
