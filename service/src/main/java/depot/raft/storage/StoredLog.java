package depot.raft.storage;

import depot.store.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.common.primitives.ImmutableLongArray;

/// A replica's log while Ratis is not running it: the entries that continue its checkpoint without
/// a gap. Whatever else is in the directory is left over from a crash or from damage.
///
/// No file is changed in place. One thread changes the log, and any may call [#contains].
public final class StoredLog {
  /// The valid entries of one file.
  ///
  /// @param intact whether the file is closed and holds exactly these entries
  /// @param changes the memberships among them
  /// @param lastCommand the index of the last command among them, or -1
  /// @param digests of each entry, in order
  private record ValidFile(
      LogFile file,
      LogPosition last,
      boolean intact,
      List<GroupMembers> changes,
      long lastCommand,
      ImmutableLongArray digests) {
    static ValidFile of(LogFile file, List<LogEntryProto> entries) {
      LogPosition last = LogPosition.of(entries.getLast());
      return new ValidFile(
          file,
          last,
          file.last() == last.index() && file.path().toFile().length() == LogFile.bytesFor(entries),
          entries.stream()
              .filter(LogEntryProto::hasConfigurationEntry)
              .map(entry -> GroupMembers.of(entry.getIndex(), entry.getConfigurationEntry()))
              .toList(),
          entries.stream()
              .filter(LogEntryProto::hasStateMachineLogEntry)
              .mapToLong(LogEntryProto::getIndex)
              .max()
              .orElse(-1),
          ImmutableLongArray.copyOf(entries.stream().mapToLong(EntryDigests::of)));
    }

    boolean contains(LogPosition position) {
      return last.term() == position.term()
          && file.first() <= position.index()
          && position.index() <= last.index();
    }
  }

  private final Path directory;
  private final LogPosition checkpoint;
  private final List<ValidFile> validFiles = new CopyOnWriteArrayList<>();
  private final LogPosition written;

  /// Reads every file and changes none. A file that can't be read counts as corrupt.
  public StoredLog(Path directory, LogPosition checkpoint) throws IOException {
    this.directory = directory;
    this.checkpoint = checkpoint;
    LogPosition known = LogPosition.NONE;
    long unreadableUpTo = -1;
    for (LogFile file : LogFile.all(directory)) {
      LogFile.Content content = file.read();
      List<LogEntryProto> entries = content.entries();
      long end = content.corrupt() ? file.last() : file.first() + entries.size() - 1;
      if (entries.isEmpty()) {
        unreadableUpTo = Math.max(unreadableUpTo, end);
        continue;
      }
      // Terms never fall, so this file's also bounds those of the unreadable files before it.
      unreadableUpTo = unreadableUpTo <= end ? -1 : unreadableUpTo;
      if (end > checkpoint.index()) {
        known = known.max(new LogPosition(entries.getFirst().getTerm(), end));
      }
      addIfContiguous(ValidFile.of(file, entries));
    }
    if (firstIndex() != checkpoint.index() + 1 && !contains(checkpoint)) {
      validFiles.clear();
    }
    boolean termUnknown = unreadableUpTo > last().index();
    written = termUnknown ? new LogPosition(LogPosition.UNKNOWN.term(), unreadableUpTo) : known;
  }

  private void addIfContiguous(ValidFile next) {
    long first = next.file.first();
    boolean covered = first <= checkpoint.index() + 1;
    // A gap that the checkpoint covers is harmless: trimming the log can leave one.
    if (covered && !validFiles.isEmpty() && last().index() + 1 < first) {
      validFiles.clear();
    }
    // A file where the term falls was deleted, and a power loss brought it back.
    boolean outdated =
        (!validFiles.isEmpty() && next.last.term() < last().term())
            || (first > checkpoint.index() && next.last.term() < checkpoint.term());
    if (!outdated && (validFiles.isEmpty() ? covered : first == last().index() + 1)) {
      validFiles.add(next);
    }
  }

  /// An upper bound on where the log ended before any damage, judging by the files as they were
  /// first read. The term or the index may be that of [LogPosition#UNKNOWN].
  LogPosition written() {
    return written.max(last());
  }

  /// Whether entries were lost that had been written in full.
  public boolean corrupt() {
    return last().precedes(written);
  }

  public long firstIndex() {
    return validFiles.isEmpty() ? checkpoint.index() + 1 : validFiles.getFirst().file.first();
  }

  public LogPosition last() {
    return validFiles.isEmpty() ? checkpoint : validFiles.getLast().last;
  }

  public boolean contains(LogPosition position) {
    return validFiles.stream().anyMatch(valid -> valid.contains(position));
  }

  /// The changes of members after the checkpoint, in order.
  public List<GroupMembers> members() {
    return validFiles.stream()
        .flatMap(valid -> valid.changes.stream())
        .filter(change -> change.index() > checkpoint.index())
        .toList();
  }

  void addDigests(long lastIndex, EntryDigests into) {
    for (ValidFile valid : validFiles) {
      long first = valid.file.first();
      for (int i = 0; i < valid.digests.length() && first + i <= lastIndex; i++) {
        into.add(first + i, valid.digests.get(i));
      }
    }
  }

  /// A file's entries are all of one term.
  void addTerms(long lastIndex, TermHistory into) {
    for (ValidFile valid : validFiles) {
      if (valid.file.first() <= lastIndex) {
        into.add(new LogPosition(valid.last.term(), valid.file.first()));
        into.add(new LogPosition(valid.last.term(), Math.min(lastIndex, valid.last.index())));
      }
    }
  }

  /// The index of the last command, or -1.
  long lastCommand() {
    return validFiles.stream().mapToLong(ValidFile::lastCommand).max().orElse(-1);
  }

  /// Removes the files that the checkpoint covers from this log, so that they count as leftovers.
  void forgetBeforeCheckpoint() {
    validFiles.removeIf(valid -> valid.last.index() < checkpoint.index());
  }

  /// Needs no free space on the disk.
  void setLeftoversAside() throws IOException {
    Set<LogFile> kept = validFiles.stream().map(ValidFile::file).collect(Collectors.toSet());
    for (LogFile file : LogFile.all(directory).reversed()) {
      if (!kept.contains(file)) {
        ReplacedFiles.move(file.path());
      }
    }
    DurableFiles.sync(directory);
  }

  /// Leaves only closed, synced files that hold exactly this log.
  public void normalize() throws IOException {
    setLeftoversAside();
    for (int i = 0; i < validFiles.size(); i++) {
      ValidFile valid = validFiles.get(i);
      if (!valid.intact) {
        validFiles.set(i, rewrite(valid, valid.last.index()));
      }
    }
  }

  /// Writes the entries into a new file. To sync the old one would not do: after a failed sync,
  /// Linux serves the lost pages from its cache and reports the next sync as a success.
  private ValidFile rewrite(ValidFile valid, long lastIndex) throws IOException {
    LogFile old = valid.file;
    LogFile.Content content = old.read();
    int count = (int) (lastIndex - old.first() + 1);
    if (content.entries().size() < count) {
      throw new IOException("%s no longer holds entry %d".formatted(old.path(), lastIndex));
    }
    List<LogEntryProto> kept = content.entries().subList(0, count);
    LogFile fresh = LogFile.write(directory, kept);
    DurableFiles.sync(directory);
    if (content.corrupt() || content.entries().size() > count) {
      ReplacedFiles.move(old.path());
    } else if (!fresh.equals(old)) {
      Files.delete(old.path());
    }
    DurableFiles.sync(directory);
    return ValidFile.of(fresh, kept);
  }

  /// Does what a Raft follower does with entries whose predecessor it holds: skips those that it
  /// has, and lets the others replace whatever follows.
  public void merge(List<LogEntryProto> entries) throws IOException {
    List<LogEntryProto> fresh =
        entries.stream().dropWhile(e -> contains(LogPosition.of(e))).toList();
    if (fresh.isEmpty()) {
      return;
    }
    long first = fresh.getFirst().getIndex();
    if (first <= checkpoint.index() || first > last().index() + 1) {
      throw new IOException(
          "entry %d does not fit a log from %s to %s".formatted(first, checkpoint, last()));
    }
    truncateFrom(first);
    LogFile file = LogFile.write(directory, fresh);
    DurableFiles.sync(directory);
    validFiles.add(ValidFile.of(file, fresh));
  }

  public void truncateFrom(long index) throws IOException {
    while (!validFiles.isEmpty() && last().index() >= index) {
      ValidFile valid = validFiles.getLast();
      if (valid.file.first() >= index) {
        ReplacedFiles.move(valid.file.path());
        validFiles.removeLast();
        DurableFiles.sync(directory);
      } else {
        validFiles.set(validFiles.size() - 1, rewrite(valid, index - 1));
      }
    }
  }
}
