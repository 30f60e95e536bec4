package depot.raft.storage;

import depot.raft.StateMachine;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/// Reads the state on the disk of a replica that is not running, and changes none of its files.
public final class LogReplay {
  private LogReplay() {}

  /// See [depot.raft.Replica#replayInto].
  public static long into(
      StateMachine scratch, ReplicaDirectory replicaDir, BooleanSupplier started)
      throws IOException {
    var stored = new StoredReplica(replicaDir);
    if (!stored.hasValidCheckpoint()) {
      throw new IOException(replicaDir.group() + " has no valid checkpoint");
    }
    scratch.restore(stored.checkpoint().orElseThrow().files());
    long last = stored.checkpointPosition().index();
    for (LogFile file : LogFile.all(replicaDir.log())) {
      for (var entry : file.read().entries()) {
        if (started.getAsBoolean()) {
          throw new IOException(replicaDir.group() + " has started meanwhile");
        }
        if (entry.getIndex() == last + 1 && stored.log().contains(LogPosition.of(entry))) {
          byte[] command = entry.getStateMachineLogEntry().getLogData().toByteArray();
          if (command.length > 0) {
            var _ = scratch.apply(command);
          }
          last++;
        }
      }
    }
    return last;
  }
}
