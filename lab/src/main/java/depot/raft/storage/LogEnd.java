package depot.raft.storage;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/// How far a replica's files reach, read from outside while its node may be running.
public final class LogEnd {
  private LogEnd() {}

  /// The last index in the log or the checkpoint under a group's directory; -1 if there is none.
  ///
  /// @throws IOException also if the node renames a file meanwhile
  public static long index(Path group) throws IOException {
    long last = -1;
    for (Path entry : DurableFiles.list(group)) {
      if (Files.isDirectory(entry.resolve("current"))) {
        for (LogFile file : LogFile.all(entry.resolve("current")).reversed()) {
          List<?> entries = file.read().entries();
          if (!entries.isEmpty()) {
            last = Math.max(last, file.first() + entries.size() - 1);
            break;
          }
        }
      }
    }
    return Math.max(last, Checkpoint.latest(group).map(it -> it.position().index()).orElse(-1L));
  }
}
