package depot.lab.simulation;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;

/// A node's directory, which holds real files, and its copies of the groups' logs, which are only
/// numbers. Whatever was written survives a kill: the disk matrix covers unsynced writes.
final class SimulatedDisk {
  /// A replica's share of a [SimulatedGroup]'s log.
  static final class LogCopy {
    final SimulatedGroup group;

    /// How many entries it has synced.
    int held;

    /// How many entries its checkpoint includes.
    int checkpointed;

    private LogCopy(SimulatedGroup group) {
      this.group = group;
      group.copies.add(this);
    }

    private LogCopy duplicate() {
      var copy = new LogCopy(group);
      copy.held = held;
      copy.checkpointed = checkpointed;
      return copy;
    }
  }

  private final Path directory;
  private final SortedMap<String, LogCopy> logs = new TreeMap<>();

  SimulatedDisk(Path directory) {
    this.directory = directory;
  }

  Path directory() {
    return directory;
  }

  /// By the group's name.
  SortedMap<String, LogCopy> logs() {
    return logs;
  }

  LogCopy logOf(SimulatedGroup group) {
    return logs.computeIfAbsent(group.name, _ -> new LogCopy(group));
  }

  Path checkpointsOf(String group) {
    return directory.resolve("checkpoints").resolve(group);
  }

  Path checkpoint(String group, int index) {
    return checkpointsOf(group).resolve(Integer.toString(index));
  }

  void erase() throws IOException {
    DurableFiles.deleteTree(directory);
    logs.clear();
  }

  /// Makes this disk a copy of another.
  void copyFrom(SimulatedDisk source) throws IOException {
    erase();
    source.logs.forEach((group, log) -> logs.put(group, log.duplicate()));
    if (Files.exists(source.directory)) {
      try (var files = Files.walk(source.directory)) {
        for (Path file : files.toList()) {
          Files.copy(file, directory.resolve(source.directory.relativize(file)));
        }
      }
    }
  }
}
