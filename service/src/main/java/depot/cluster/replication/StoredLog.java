package depot.cluster.replication;

import depot.store.Disk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/// A replica's log while Ratis is not running it: the entries that continue its checkpoint without
/// a gap. Whatever else is in the directory is left over from a crash or from damage.
final class StoredLog {
  /// The good entries of one file.
  ///
  /// @param changes the memberships among them
  private record Run(LogFile file, Position last, long bytes, List<Membership> changes) {
    static Run of(LogFile file, List<LogEntryProto> entries) {
      List<Membership> changes =
          entries.stream()
              .filter(LogEntryProto::hasConfigurationEntry)
              .map(entry -> Membership.of(entry.getIndex(), entry.getConfigurationEntry()))
              .toList();
      return new Run(file, Position.of(entries.getLast()), LogFile.bytesFor(entries), changes);
    }

    boolean contains(Position position) {
      return last.term() == position.term()
          && file.first() <= position.index()
          && position.index() <= last.index();
    }
  }

  private final Path directory;
  private final Position checkpoint;
  private final List<Run> runs = new ArrayList<>();
  private boolean corrupt;

  /// Reads every file and changes none.
  StoredLog(Path directory, Position checkpoint) throws IOException {
    this.directory = directory;
    this.checkpoint = checkpoint;
    for (LogFile file : LogFile.all(directory)) {
      if (file.first() <= checkpoint.index() + 1 && !follows(file)) {
        dropRunsBefore(file);
      }
      if (runs.isEmpty() ? file.first() <= checkpoint.index() + 1 : follows(file)) {
        admit(file);
      } else {
        corrupt |= file.first() > last().index() + 1;
      }
    }
    boolean continues =
        !runs.isEmpty()
            && (runs.getFirst().file.first() == checkpoint.index() + 1
                || runs.stream().anyMatch(run -> run.contains(checkpoint)));
    if (!continues) {
      runs.clear();
    }
  }

  private boolean follows(LogFile file) {
    return !runs.isEmpty() && file.first() == runs.getLast().last.index() + 1;
  }

  /// A gap that the checkpoint covers is harmless: trimming the log can leave one.
  private void dropRunsBefore(LogFile file) {
    if (!runs.isEmpty() && runs.getLast().last.index() < file.first()) {
      runs.clear();
      corrupt = false;
    }
  }

  private void admit(LogFile file) throws IOException {
    LogFile.Content content = file.read();
    corrupt |= content.corrupt();
    if (!content.entries().isEmpty() && !outdated(Position.of(content.entries().getFirst()))) {
      runs.add(Run.of(file, content.entries()));
    }
  }

  /// Terms never fall along a log. A file where they do was deleted, and a power loss brought it
  /// back.
  private boolean outdated(Position first) {
    return (!runs.isEmpty() && first.term() < runs.getLast().last.term())
        || (first.index() > checkpoint.index() && first.term() < checkpoint.term());
  }

  /// Whether entries were lost that had been written in full.
  boolean corrupt() {
    return corrupt;
  }

  Position last() {
    return runs.isEmpty() ? checkpoint : runs.getLast().last;
  }

  Optional<Membership> members() {
    return runs.stream().flatMap(run -> run.changes.stream()).reduce((_, later) -> later);
  }

  /// Makes leftovers of the files that the checkpoint covers.
  void forgetBeforeCheckpoint() {
    runs.removeIf(run -> run.last.index() < checkpoint.index());
  }

  /// Removes the leftovers, and syncs what a killed process wrote but may not have synced. It needs
  /// no room on the disk.
  void tidy() throws IOException {
    Set<LogFile> kept = runs.stream().map(Run::file).collect(Collectors.toSet());
    for (LogFile file : LogFile.all(directory).reversed()) {
      if (!kept.contains(file)) {
        Files.delete(file.path());
      }
    }
    for (int i = 0; i < runs.size(); i++) {
      runs.set(i, close(runs.get(i)));
    }
    Disk.sync(directory);
  }

  private Run close(Run run) throws IOException {
    LogFile closed = LogFile.closed(directory, run.file.first(), run.last.index());
    if (!closed.equals(run.file) || Files.size(closed.path()) != run.bytes) {
      try (var channel = FileChannel.open(run.file.path(), StandardOpenOption.WRITE)) {
        channel.truncate(run.bytes).force(true);
      }
      Files.move(run.file.path(), closed.path(), StandardCopyOption.ATOMIC_MOVE);
    }
    return new Run(closed, run.last, run.bytes, run.changes);
  }

  /// Does what a Raft follower does with entries whose predecessor it holds: skips those that it
  /// has, and lets the others replace whatever follows.
  void merge(List<LogEntryProto> entries) throws IOException {
    List<LogEntryProto> fresh = entries.stream().dropWhile(e -> contains(Position.of(e))).toList();
    if (!fresh.isEmpty()) {
      truncateFrom(fresh.getFirst().getIndex());
      runs.add(Run.of(LogFile.write(directory, fresh), fresh));
      Disk.sync(directory);
    }
  }

  private boolean contains(Position position) {
    return runs.stream().anyMatch(run -> run.contains(position));
  }

  private void truncateFrom(long index) throws IOException {
    while (!runs.isEmpty() && runs.getLast().last.index() >= index) {
      LogFile file = runs.removeLast().file;
      if (file.first() >= index) {
        Files.delete(file.path());
      } else {
        List<LogEntryProto> kept = file.read().entries().subList(0, (int) (index - file.first()));
        runs.add(close(Run.of(file, kept)));
      }
      Disk.sync(directory);
    }
  }
}
